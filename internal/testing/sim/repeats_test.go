package sim

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// seenReceipt is one plan of a request, as it has reached one shard.
type seenReceipt struct {
	id      line.BatchID
	payload string
	shard   line.ShardID
	holders []shardmap.NodeID
	// rules are those of the try that made the plan. saved means that such a try has gone on to write lines.
	rules settings.Revision
	saved bool
	// stranded means that a holder has been dropped, or lost its disk, before that.
	stranded bool
}

// noteReceipt finds a receipt's request by its time, which is that of one of the request's lines.
func (w *world) noteReceipt(to *node, m *msg.Write) {
	w.tookIf(m.Batch.Diverted, receiptDiverted)
	w.tookIf(int(m.Shard) >= w.plan.shards, receiptOnNewShard)
	at := slices.IndexFunc(w.retried, func(q *retried) bool {
		return slices.ContainsFunc(q.lines, func(l *retriedLine) bool { return l.time == m.Batch.MinTime })
	})
	if at < 0 {
		w.failf("receipts: %s is sent a receipt of no request", to.name)
		return
	}
	q := w.retried[at]
	seen := &seenReceipt{id: m.Batch.ID, payload: string(m.Batch.Payload), shard: m.Shard, rules: m.Unless.Rules}
	for _, r := range q.receipts {
		switch {
		case r.id != seen.id || r.payload != seen.payload:
		case r.shard == seen.shard:
			seen = r
		case seen.holders == nil:
			seen.rules, seen.saved = r.rules, r.saved
		}
	}
	if seen.holders == nil {
		q.receipts = append(q.receipts, seen)
	}
	seen.holders = append(seen.holders, to.id)
	seen.stranded = seen.stranded || !seen.saved && !shardIn(w.control.layout, m.Shard).IsMember(to.id)
}

// noteLinesBy hears that a try with some rules is the first to write one of a request's lines.
func (q *retried) noteLinesBy(rules settings.Revision) {
	for _, r := range q.receipts {
		r.saved = r.saved || r.rules == rules
	}
}

// strandReceipts hears that some nodes have left their shards, or lost their disks.
func (w *world) strandReceipts(hasLeft func(r *seenReceipt, holder shardmap.NodeID) bool) {
	for _, q := range w.retried {
		for _, r := range q.receipts {
			if !r.saved && slices.ContainsFunc(r.holders, func(holder shardmap.NodeID) bool { return hasLeft(r, holder) }) {
				w.took(receiptStranded)
				r.stranded = true
			}
		}
	}
}

// mayRepeat reports whether the manual allows a request's lines to be stored twice. That is so for a request with
// no key that crosses a delete, and in the one hole that the model of receipts leaves. Neither may lose a line.
func (w *world) mayRepeat(q *retried) bool {
	if !q.keyed && slices.ContainsFunc(q.tries, func(t *try) bool { return t.deletes < len(w.deletes) }) {
		w.took(preciseAfterDelete)
		return true
	}
	inHole := slices.ContainsFunc(q.receipts, func(r *seenReceipt) bool { return r.stranded && !r.saved })
	w.tookIf(inHole, "lines repeat, since a node left with a receipt that was not saved")
	return inHole
}
