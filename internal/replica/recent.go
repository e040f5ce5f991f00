package replica

import "github.com/shardlight/shardlight/internal/line"

// recent remembers the end of the log, so that both sides of a barrier can
// usually be done in memory, with no hand-off.
type recent struct {
	after line.Pos // refs[0] is at after+1
	refs  []line.BatchRef
	ids   map[line.BatchID]struct{}
}

// add records a new batch. A gap in positions starts the list again.
func (r *recent) add(pos line.Pos, ref line.BatchRef) {
	if r.ids == nil || pos != r.after+line.Pos(len(r.refs))+1 {
		*r = recent{after: pos - 1, ids: map[line.BatchID]struct{}{}}
	}
	if len(r.refs) == recentBatches {
		delete(r.ids, r.refs[0].ID)
		r.refs = r.refs[1:]
		r.after++
	}
	r.refs = append(r.refs, ref)
	r.ids[ref.ID] = struct{}{}
}

// between returns the batches in (after, through], if it has them all. The
// elements of the result never change.
func (r *recent) between(after, through line.Pos) ([]line.BatchRef, bool) {
	if after >= through {
		return nil, true
	}
	if after < r.after || through > r.after+line.Pos(len(r.refs)) {
		return nil, false
	}
	return r.refs[after-r.after : through-r.after], true
}

func (r *recent) has(id line.BatchID) bool {
	_, ok := r.ids[id]
	return ok
}

// strangers returns those of refs that are not recent.
func (r *recent) strangers(refs []line.BatchRef) (rest []line.BatchRef) {
	for _, ref := range refs {
		if !r.has(ref.ID) {
			rest = append(rest, ref)
		}
	}
	return rest
}
