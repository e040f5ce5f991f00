package replica

import "github.com/shardlight/shardlight/internal/line"

// lacking returns those of refs that the log does not hold. Jobs call it.
//
// Finding one batch reads the headers of its whole block, and peers have their
// batches in much the same order. So each find also notes the batches that
// follow, and a long list costs one pass over the log, not a block for each batch.
func lacking(log Log, refs []line.BatchRef) (missing []line.BatchRef, err error) {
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
		if ahead := min(len(refs)-i-1, mostAhead, budget); pos == 0 {
			missing = append(missing, ref)
		} else if ahead >= leastAhead {
			entries, _, err := log.Refs(pos, ahead)
			if err != nil {
				return nil, err
			}
			for _, e := range entries {
				held[e.BatchRef] = true
			}
			budget -= ahead
		}
	}
	return missing, nil
}
