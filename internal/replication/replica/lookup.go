package replica

import (
	"github.com/shardlight/shardlight/internal/model/line"
)

// wanted has the earliest arrival that a replica's copy of each of some batches may have. A peer's
// copy that arrived later replaces the replica's own, so all of them come to keep a batch for equally long.
type wanted map[line.BatchRef]int64

// want makes a transfer look for a copy of a batch that arrived from since on.
func (t *transfer) want(ref line.BatchRef, since int64) {
	if t.wanted == nil {
		t.wanted = wanted{}
	}
	t.missing, t.wanted[ref] = append(t.missing, ref), max(t.wanted[ref], since)
}

// lacking returns those of refs of which the log has no copy that is late enough. Jobs call it.
//
// Finding one batch reads the headers of its whole block, and peers have their
// batches in much the same order. So each find also notes the batches that
// follow, and a long list costs one pass over the log, not a block for each batch.
func lacking(log Log, refs []line.BatchRef, since wanted) (missing []line.BatchRef, err error) {
	const leastAhead, mostAhead = 8, 1024
	held := map[line.BatchRef]bool{}
	budget := 2 * len(refs) // in case the orders are unrelated
	for i, ref := range refs {
		if held[ref] {
			continue
		}
		found, err := log.Lookup(ref)
		if err != nil {
			return nil, err
		}
		if found.Pos == 0 || found.Arrival < since[ref] {
			missing = append(missing, ref)
			continue
		}
		ahead := min(len(refs)-i-1, mostAhead, budget)
		if ahead < leastAhead {
			continue
		}
		entries, _, err := log.Refs(found.Pos, ahead)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			held[e.BatchRef] = !e.Masked && e.Arrival >= since[e.BatchRef]
		}
		budget -= ahead
	}
	return missing, nil
}
