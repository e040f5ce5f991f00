package gen

import "time"

// program is one service of the Mixed shape.
type program struct {
	service
	// share is its weight among the hosts.
	share int
	// routines has each one as often as its weight asks.
	routines []routine
	// routinesPerTask is a mean.
	routinesPerTask int
	// trouble is what a host repeats while something is wrong with it.
	trouble []routine
}

// routine is the lines that a program writes for one piece of work, in order.
type routine []*template

// task is a request under way, and what is left of its current routine. Its lines share a trace, a customer, an order and a thread.
type task struct {
	rest routine
	flow random
}

// mixedBatch is what the lines of one batch of the Mixed shape share.
type mixedBatch struct {
	host *host
	// at is the time of the current line.
	at time.Time
	// tasks run side by side, so their lines interleave.
	tasks [3]task
}

const (
	// For a troubleLength at a time, one host in troubledHosts spends a third of its work on one failure.
	troubleLength = 3 * time.Minute
	troubledHosts = 12
)

func newPrograms(seed uint64) (all []*program) {
	for _, spec := range serverSpecs {
		all = append(all, spec.compile())
	}
	for rank, name := range applicationNames {
		all = append(all, newApplication(seed, rank, name))
	}
	for i, p := range all {
		p.number = i
	}
	return all
}

// programOf follows the host's rank alone, so that every seed has the same mix.
func programOf(all []*program, rank int) *program {
	total := 0
	for _, p := range all {
		total += p.share
	}
	place := spread(rank, total)
	for _, p := range all {
		place -= p.share
		if place < 0 {
			return p
		}
	}
	panic("a place lies beyond the shares")
}

func (w *writer) writeMixedLine(at int64, h *host, storm bool) {
	w.mixed.host, w.mixed.at = h, time.Unix(0, at).UTC()
	current := &w.mixed.tasks[w.below(1+w.below(len(w.mixed.tasks)))]
	if len(current.rest) == 0 {
		if current.flow == 0 || w.below(h.program.routinesPerTask) == 0 {
			current.flow = w.flow
		}
		current.rest = w.drawRoutine(h, storm)
	}
	t := current.rest[0]
	current.rest, w.flow = current.rest[1:], current.flow
	w.storming = storm && t.level == "error"

	// The record begins first, since parts of the message may be fields too.
	w.beginRecord(at, "", t.level, h.program.name, h)
	start := len(w.text)
	w.render(t.message)
	w.Records[len(w.Records)-1].Message = w.since(start)
	w.renderFields(t.fields)
	w.endRecord()
}

func (w *writer) drawRoutine(h *host, storm bool) routine {
	p := h.program
	if storm && w.below(3) == 0 {
		r := newRandom(w.seed, 6<<60, uint64(h.rank))
		r = newRandom(r.next(), period(w.now, troubleLength, &r), 0)
		if r.below(troubledHosts) == 0 {
			return pick(&r, p.trouble)
		}
	}
	return p.routines[w.below(len(p.routines))]
}
