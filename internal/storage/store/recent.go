package store

import "iter"

// RecentTimes gives the newest timestamp in each of the last batches, latest first, without I/O.
// It gives at most limit, and none of those that have left the active table.
func (n *Snapshot) RecentTimes(limit int) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		batches := n.active.batches
		for i := len(batches) - 1; i >= max(len(batches)-limit, 0); i-- {
			if !yield(batches[i].MaxTime) {
				return
			}
		}
	}
}
