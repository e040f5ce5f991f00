package replica

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// lacking returns those of refs that the log does not hold, or holds only
// from before the horizon. It shows found the arrival of each copy that it reads. Jobs call it.
//
// Finding one batch reads the headers of its whole block, and peers have their
// batches in much the same order. So each find also notes the batches that
// follow, and a long list costs one pass over the log, not a block for each batch.
func lacking(log Log, refs []line.BatchRef, horizon int64, found func(line.BatchRef, int64)) (missing []line.BatchRef, err error) {
	const leastAhead, mostAhead = 8, 1024
	held := map[line.BatchRef]bool{}
	budget := 2 * len(refs) // in case the orders are unrelated
	for i, ref := range refs {
		if held[ref] {
			continue
		}
		pos, err := log.Find(ref)
		if err != nil {
			return nil, err
		}
		ahead := min(len(refs)-i-1, mostAhead, budget)
		if ahead < leastAhead {
			ahead = 0
		}
		if pos != 0 && ahead == 0 && horizon == 0 {
			continue
		}
		if pos != 0 {
			entries, _, err := log.Refs(pos-1, 1+ahead)
			if err != nil {
				return nil, err
			}
			for _, e := range entries {
				held[e.BatchRef] = e.Arrival >= horizon
				found(e.BatchRef, e.Arrival)
			}
			budget -= ahead
		}
		if !held[ref] {
			missing = append(missing, ref)
		}
	}
	return missing, nil
}

// arrivalAt returns the arrival of the batch at a position, or ErrBusy if it has just been deleted. Jobs call it.
func arrivalAt(log Log, pos line.Pos) (int64, error) {
	entries, _, err := log.Refs(pos-1, 1)
	if err != nil {
		return 0, err
	}
	if len(entries) == 0 || entries[0].Pos != pos {
		return 0, store.ErrBusy
	}
	return entries[0].Arrival, nil
}
