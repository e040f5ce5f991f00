package gen

import (
	"time"

	"github.com/shardlight/shardlight/internal/line"
)

const (
	tracedShare = 0.6 // of lines, roughly
	maxLateness = time.Minute
)

// writer is the state of one batch in the making.
type writer struct {
	*Batch
	random
	seed uint64
	// flow seeds the trace ID and the order of the current line. Lines of any
	// hosts that draw the same flow in the same slot share both.
	flow     random
	storming bool // the current line belongs to the storm
}

// Append adds a sender's batch for a slot to b.
func (g *Generator) Append(b *Batch, sender int, slot int64) {
	w := writer{Batch: b, random: g.batchRandom(sender, slot), seed: g.config.Seed}
	n := g.drawLines(&w.random, sender, slot)
	if n == 0 {
		return
	}
	h := g.senders[sender].drawHost(&w.random)
	start := g.Due(sender, slot) - int64(g.config.Slot) - h.lag
	if g.config.Shape == Years {
		start -= int64(w.below(int(yearsSpread)))
	}
	table := &h.service.calm
	if g.config.StormFrom.IsZero() || slot >= g.SlotAt(g.config.StormFrom) {
		table = &h.service.storm
	}
	flows := uint64(newRandom(g.config.Seed, 1<<63, uint64(slot)))
	gap := int64(g.config.Slot) / int64(n)
	var at int64
	for i := range int64(n) {
		switch odds := w.below(1000); {
		case odds < 30 && i > 0: // a tie with the line before
		case odds >= 995:
			at = start - int64(w.below(int(maxLateness)))
		default:
			at = start + i*gap + int64(w.below(int(gap)))
		}
		at = h.service.truncate(at)
		w.flow = random(flows + uint64(w.below(g.flows))*0x9e3779b97f4a7c15)
		w.writeLine(at, h, table[w.below(len(table))], g.config.Shape)
	}
}

func (w *writer) writeLine(at int64, h *host, t *template, shape Shape) {
	w.storming = t.storm
	start := len(w.text)
	w.render(t.message)
	w.extendMessage(shape)
	message := w.since(start)

	first := len(w.fields)
	w.addField("level", t.level)
	w.addField("service", h.service.name)
	w.addField("host", h.name)
	w.addField("region", h.region)
	for _, f := range t.fields {
		start = len(w.text)
		w.render(f.value)
		w.addField(f.name, w.since(start))
	}
	w.extendFields(shape)
	w.Records = append(w.Records, line.Record{Time: at, Message: message, Fields: w.fields[first:len(w.fields):len(w.fields)]})
}
