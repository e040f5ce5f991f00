package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// retriedLine is one line of a retried request, and all that is known of it.
type retriedLine struct {
	request      *retried
	name, colour string
	time         int64

	// copies are the forms in which it has reached any node, and first is the earliest of them.
	copies []lineCopy
	first  lineCopy
	// owedSince is when it was acknowledged, or never. A request with no key is a new one after a delete or a removal,
	// so the first sparedBy deletes do not excuse its absence, and nor does a dataset that was gone by the policy savedBy.
	owedSince         time.Duration
	sparedBy, savedBy int
	// listedBy is the first delete whose search found it, or nil.
	listedBy *deleted
}

type lineCopy struct {
	id      line.ID
	dataset line.Dataset
}

func (c lineCopy) String() string { return fmt.Sprint(c.id.String(), " in dataset ", c.dataset) }

func (w *world) retriedLineOf(message string) *retriedLine {
	name, _, _ := strings.Cut(message, " ")
	return w.retriedLines[name]
}

// anyPolicy reports whether the request has been sent under a policy that meets a condition.
func (w *world) anyPolicy(q *retried, meets func(policy) bool) bool {
	return slices.ContainsFunc(q.tries, func(t *try) bool { return slices.ContainsFunc(w.policiesOf(t), meets) })
}

// auditWrite sees each batch that reaches a node. A line that only ever has one ID cannot repeat, come back
// from a delete, or outlive its dataset. So this finds at once what a search would find only with luck.
func (w *world) auditWrite(to *node, m *msg.Write) {
	if m.Batch.Dataset == line.Receipts {
		w.noteReceipt(to, m)
		return
	}
	records, _ := segment.DecodeBatch(m.Batch.Payload) // It has just been encoded.
	for i, r := range records {
		l := w.retriedLineOf(r.Message)
		if l == nil {
			continue
		}
		q, seen := l.request, lineCopy{line.ID{Batch: m.Batch.ID, Index: uint32(i)}, m.Batch.Dataset}
		switch {
		case r.Message != l.name+" "+maskedText && !w.anyPolicy(q, func(p policy) bool { return !p.masks }):
			w.failf("receipts: %q reaches a node, though every try had the mask", r.Message)
		case slices.Contains(l.copies, seen):
			continue
		case !w.anyPolicy(q, func(p policy) bool { return p.fate(l) != dropped && line.DatasetNamed(p.fate(l)) == seen.dataset }):
			w.failf("receipts: %s is written to a dataset that no try chose", l.name)
		case len(l.copies) == 0:
			l.first = seen
			q.noteLinesBy(m.Unless.Rules)
			w.tookIf(slices.ContainsFunc(q.tries, func(t *try) bool { return t.saved }), droppedLinesMadeUp)
		case !q.keyed && !slices.ContainsFunc(l.copies, func(c lineCopy) bool { return !w.isRemoved(c.dataset) }):
			w.took(preciseAfterRemoval)
		case !w.mayRepeat(q):
			w.failf("receipts: %s is written as %v, and earlier as %v", l.name, seen, l.first)
		}
		l.copies = append(l.copies, seen)
	}
}

// mayBeAbsent reports whether an acknowledged line can have gone with a delete or with its dataset.
func (w *world) mayBeAbsent(l *retriedLine) bool {
	if slices.ContainsFunc(w.retriedDeletes[l.sparedBy:], func(takes func(*retriedLine) bool) bool { return takes(l) }) {
		return true
	}
	if len(l.copies) > 0 && l.request.keyed {
		return slices.ContainsFunc(l.copies, func(c lineCopy) bool { return w.isRemoved(c.dataset) })
	}
	return w.anyPolicy(l.request, func(p policy) bool {
		dataset := p.fate(l)
		return w.isRemoved(line.DatasetNamed(dataset)) && slices.ContainsFunc(w.policies[l.savedBy:], func(p policy) bool { return slices.Contains(p.datasets, dataset) })
	})
}

// keepAskingForRetried searches until the healing begins.
func (w *world) keepAskingForRetried() {
	if !w.healing {
		w.askForRetried(pick(w, w.gateways))
		w.after(w.between(0, 8*w.plan.searchGap), w.keepAskingForRetried)
	}
}

// askForRetried searches for every line but those of the other senders. So a receipt that showed would be among them.
func (w *world) askForRetried(g *gateway) {
	q, known := w.everything("search"), w.policyIn(g.run.layout)
	q.form.Set("q", "-request:*")
	q.judge = func(a *answer) { w.judgeRetried(a, w.policies[known], known == len(w.policies)-1) }
	w.ask(q, g, func(*question, string) {})
}

// judgeRetried judges an answer of a gateway that had a policy. Unless that is still the latest, the gateway may not know of every dataset.
func (w *world) judgeRetried(a *answer, known policy, isLatest bool) {
	records, summary := w.recordsOf(a)
	if summary == nil {
		return
	}
	w.judgeSummary(a, summary)
	shown := map[*retriedLine]bool{}
	for _, record := range records {
		var got api.Line
		err := json.Unmarshal(record, &got)
		switch l := w.retriedLineOf(got.Message); {
		case err != nil || l == nil || got.Time.UnixNano() != l.time:
			w.failf("promise 2: %v has a line that was not sent: %.200s", a, record)
		case shown[l] && len(l.copies) < 2: // auditWrite has judged any second copy.
			w.failf("promise 2: %v repeats %s", a, l.name)
		case l.listedBy != nil && got.ID == l.first.id.String() && a.began > l.listedBy.inForce && a.knownDeletes >= l.listedBy.number:
			w.failf("delete: %v has %s, which was deleted", a, l.name)
		case isLatest && w.isRemoved(line.DatasetNamed(got.Dataset)) && !slices.Contains(known.datasets, got.Dataset):
			w.failf("receipts: %v has %s in the removed dataset %q", a, l.name, got.Dataset)
		default:
			shown[l] = true
		}
	}
	if summary.Status != api.Complete || !isLatest {
		return
	}
	for _, q := range w.retried {
		for _, l := range q.lines {
			if l.owedSince < a.began && !shown[l] && !w.mayBeAbsent(l) {
				w.failf("promise 1: %v is complete, and lacks the %s line %s, which was acknowledged and written as %v", a, l.colour, l.name, l.copies)
			}
		}
	}
}
