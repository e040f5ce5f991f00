package replica

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A peer that was put back with its memory goes on in the same run, so one of its new marks may take the
// place of one that it lacks. Such a displaced mark is kept until the peer has answered a request that showed it.

// maxDisplaced marks are kept for each peer. They are the earliest, since any that the peer lacks come before its new ones.
const maxDisplaced = 32

// displaced are the marks of one peer that it has yet to be shown.
type displaced struct {
	marks shardmap.Marks
	// listed is how many of them have gone out in a listing, which may not have arrived.
	listed int
}

// keepIfDisplaced takes a mark of a peer, and the one that was known until then. Only the later of them is remembered.
// A mark that comes late keeps its batch: it may be an idle gateway's, and must not pass for a peer's.
func (r *Replica) keepIfDisplaced(m, old shardmap.Mark) {
	if m.Incarnation != old.Incarnation || m.Pos == old.Pos && m.Tag == old.Tag {
		return
	}
	if m.Pos > old.Pos {
		m = old
		m.Saved = shardmap.SavedBatch{}
	}
	d := r.displaced[m.Node]
	if m.Tag != 0 && len(d.marks) < maxDisplaced && !slices.Contains(d.marks, m) {
		d.marks = append(d.marks, m)
		r.displaced[m.Node] = d
	}
}

// withDisplaced returns marks, followed by all those that a transfer's first request must show its peer.
func (r *Replica) withDisplaced(t *transfer, marks shardmap.Marks) shardmap.Marks {
	t.shown = r.displaced[t.peer.id].marks
	return append(slices.Clip(marks), t.shown...)
}

// withUnlisted returns marks, followed by those displaced ones of a node's that no listing has had.
func (r *Replica) withUnlisted(node shardmap.NodeID, marks shardmap.Marks) shardmap.Marks {
	d, ok := r.displaced[node]
	if !ok {
		return marks
	}
	r.displaced[node] = displaced{d.marks, len(d.marks)}
	return append(slices.Clip(marks), d.marks[d.listed:]...)
}

// forgetShown is for a transfer whose peer has listed, and so has checked what it was shown.
func (r *Replica) forgetShown(t *transfer) {
	if len(t.shown) > 0 {
		left := slices.DeleteFunc(slices.Clone(r.displaced[t.peer.id].marks), func(m shardmap.Mark) bool { return slices.Contains(t.shown, m) })
		r.displaced[t.peer.id] = displaced{marks: left}
	}
}
