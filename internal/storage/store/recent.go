package store

import "github.com/shardlight/shardlight/internal/model/line"

// RecentBatches returns the last batches in the log's order, without I/O. It gives at most
// limit, and none of those that have left the active table. The caller must not change them.
func (n *Snapshot) RecentBatches(limit int) []*line.Batch {
	return n.active.batches[max(len(n.active.batches)-limit, 0):]
}
