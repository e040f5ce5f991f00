package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A proof trusts its peers, and evidence against one of them may come only later. So
// each tells the proof its history, against which the prover can then check that peer's
// marks by itself: when the peer is slow, out of reach, or no longer a member.

const (
	// maxRuns is how many of a replica's latest incarnations its history lists.
	maxRuns = 8
	// maxHistories leaves room for the present peers, and as many that have left.
	maxHistories = 2 * shardmap.Copies
)

// history is one membership of one node. It opens with the epoch in which the node joined,
// and the incarnation below which every mark is excused. Then comes the last state of each
// run, oldest first, in which an epoch of 0 is not known. A nil history covers nothing.
type history shardmap.Marks

// histories are in the order in which they were told.
type histories []shardmap.Marks

// ownHistory is as in msg.Listing.
func (r *Replica) ownHistory() shardmap.Marks {
	runs, floor := r.chain, r.repaired
	if len(runs) > maxRuns {
		runs = runs[len(runs)-maxRuns:]
		floor = max(floor, runs[0].incarnation)
	}
	told := shardmap.Marks{{Node: r.self, Incarnation: uint64(floor), Epoch: r.config.Since[r.self]}}
	for i, run := range runs {
		last := shardmap.Mark{Node: r.self, Incarnation: uint64(run.incarnation), Epoch: r.config.Epoch, Pos: r.vouched()}
		if i+1 < len(runs) {
			last.Epoch, last.Pos = runs[i+1].epoch, runs[i+1].start
		}
		if run.incarnation >= floor {
			told = append(told, last)
		}
	}
	return told
}

// latest returns the incarnation in which the history was told, or 0.
func (h history) latest() uint64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].Incarnation
}

// excuses reports whether a mark of the history's node is from before its last repair, or too old to be listed.
func (h history) excuses(m shardmap.Mark) bool {
	return len(h) > 0 && precedes(m.Incarnation, h[0].Incarnation)
}

// covers reports whether the history has a mark of its node, or excuses it.
func (h history) covers(m shardmap.Mark) bool {
	return h.excuses(m) || slices.ContainsFunc(h, func(run shardmap.Mark) bool {
		return run.Incarnation == m.Incarnation && m.Pos <= run.Pos && (run.Epoch == 0 || m.Epoch <= run.Epoch)
	})
}

// with returns the histories with one more, in place of any of the same membership.
func (hs histories) with(h history) histories {
	hs = slices.DeleteFunc(slices.Clone(hs), func(o shardmap.Marks) bool { return o[0].Node == h[0].Node && o[0].Epoch == h[0].Epoch })
	return append(hs[max(0, len(hs)+1-maxHistories):], shardmap.Marks(h))
}

// of returns the last history of a node's that began no later than an epoch, or nil.
func (hs histories) of(node shardmap.NodeID, epoch shardmap.Epoch) history {
	for _, h := range slices.Backward(hs) {
		if h[0].Node == node && h[0].Epoch <= epoch {
			return history(h)
		}
	}
	return nil
}
