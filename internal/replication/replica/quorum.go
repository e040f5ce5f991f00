package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Quorum decides when one batch is saved on one shard: two members on different
// machines have confirmed it in the same epoch, and neither knows the other to have restarted
// since. The zero value is ready to use.
type Quorum struct {
	votes []vote
}

type vote struct {
	from shardmap.NodeID
	msg.Confirm
	// saved is set once a gateway knows that the batch was saved.
	saved shardmap.SavedBatch
	// askedAgain says that Stale has returned its sender.
	askedAgain bool
}

// Add records a confirmation, in place of any earlier one from that node, and
// reports whether the batch may now be acknowledged. It keeps c.Known.
func (q *Quorum) Add(from shardmap.NodeID, c *msg.Confirm) (saved bool) {
	if int(c.Slot) >= len(c.Known) {
		return false
	}
	v := vote{from: from, Confirm: *c}
	q.votes = slices.DeleteFunc(q.votes, func(o vote) bool { return o.from == from })
	saved = slices.ContainsFunc(q.votes, func(o vote) bool {
		return o.Epoch == v.Epoch && o.Slot != v.Slot && !o.Machine.Is(v.Machine) && !o.outdates(v) && !v.outdates(o)
	})
	if saved {
		q.votes = slices.DeleteFunc(q.votes, func(o vote) bool { return o.Epoch != v.Epoch })
	}
	q.votes = append(q.votes, v)
	return saved
}

// Stale returns the senders of the confirmations that others have outdated, once for each. Call it when Add returns false,
// and send those nodes the batch again. One of an earlier epoch still counts there, since the later may reach no second member.
func (q *Quorum) Stale() (resend []shardmap.NodeID) {
	var restarted []shardmap.NodeID
	for i := range q.votes {
		v := &q.votes[i]
		if !v.askedAgain && slices.ContainsFunc(q.votes, func(o vote) bool { return o.outdates(*v) }) {
			resend, v.askedAgain = append(resend, v.from), true
		}
		if slices.ContainsFunc(q.votes, func(o vote) bool { return o.outdates(*v) && o.Epoch == v.Epoch }) {
			restarted = append(restarted, v.from)
		}
	}
	q.votes = slices.DeleteFunc(q.votes, func(v vote) bool { return slices.Contains(restarted, v.from) })
	return resend
}

// naming returns the votes of a quorum that has just saved a batch. Each names the batch.
func (q *Quorum) naming(b *line.Batch) []vote {
	last := q.votes[len(q.votes)-1]
	saved := shardmap.SavedBatch{BatchRef: b.BatchRef, Until: last.Until, Dataset: shardmap.RoughDatasetOf(b.Dataset)}
	for _, v := range q.votes {
		saved.Until = min(saved.Until, v.Until)
	}
	votes := slices.Clone(q.votes)
	for i := range votes {
		votes[i].saved = saved
	}
	return votes
}

// mark is the state in which the confirmation left its sender.
func (v vote) mark() shardmap.Mark {
	return shardmap.Mark{Node: v.from, Incarnation: uint64(v.Known[v.Slot]), Epoch: v.Epoch, Pos: v.End, Tag: v.Tag, Arrived: v.Arrived, Dataset: v.Dataset, Saved: v.saved}
}

// outdates reports whether v shows o to come from an earlier epoch, or from a
// replica that has restarted since and may have lost the batch.
func (v vote) outdates(o vote) bool {
	if v.Epoch != o.Epoch {
		return v.Epoch > o.Epoch
	}
	return int(o.Slot) < len(v.Known) && v.Known[o.Slot] > o.Known[o.Slot]
}
