package gen

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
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
	// now is when the batch closes, whatever its host's clock says.
	now int64
	// pods are those of the batch's host that have written a line so far.
	pods   [maxPods]pod
	replay replay
	mixed  mixedBatch
	// firstField is where the last record's fields begin.
	firstField int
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
	storm := g.config.StormFrom.IsZero() || slot >= g.SlotAt(g.config.StormFrom)
	w.now = g.Due(sender, slot)
	if g.config.Shape == Real {
		w.replay = g.startReplay(h.source, slot, &w.random)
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
		switch g.config.Shape {
		case Container:
			w.writeContainerLine(at, h, storm)
		case Untidy:
			w.writeUntidyLine(at, h, storm)
		case Mixed:
			w.writeMixedLine(at, h, storm)
		case Real:
			w.writeRealLine(at, h)
		default:
			w.writeLine(at, h, h.service, storm, g.config.Shape)
		}
	}
}

// writeLine writes an ordinary line of a service.
func (w *writer) writeLine(at int64, h *host, svc *service, storm bool, shape Shape) {
	table := &svc.calm
	if storm {
		table = &svc.storm
	}
	t := table[w.below(len(table))]
	w.storming = t.storm
	start := len(w.text)
	w.render(t.message)
	w.extendMessage(shape)
	message := w.since(start)

	w.beginRecord(at, message, t.level, svc.name, h)
	w.renderFields(t.fields)
	w.extendFields(shape)
	w.endRecord()
}

// beginRecord adds a record with the fields that every line has.
func (w *writer) beginRecord(at int64, message, level, service string, h *host) {
	w.Records = append(w.Records, line.Record{Time: at, Message: message})
	w.firstField = len(w.fields)
	w.addField("level", level)
	w.addField("service", service)
	w.addField("host", h.name)
	w.addField("region", h.region)
}

// endRecord gives the last record every field added since it began. It may be called again after adding more.
func (w *writer) endRecord() {
	w.Records[len(w.Records)-1].Fields = w.fields[w.firstField:len(w.fields):len(w.fields)]
}

func (w *writer) renderFields(fields []fieldTemplate) {
	for _, f := range fields {
		start := len(w.text)
		w.render(f.value)
		w.addField(f.name, w.since(start))
	}
}
