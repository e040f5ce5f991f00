package store

// MaxRecentBatches is how many a store remembers.
const MaxRecentBatches = 32

// RecentBatch says when a batch's lines were written, and when they came.
type RecentBatch struct {
	// These are as in line.Batch.
	Arrival, MaxTime int64
	Lines            uint32
	// Span is about how many nanoseconds before MaxTime its lines begin, but for stragglers.
	Span float64
}

// RecentBatches describes the last batches that were appended or replayed, oldest first. The caller must not change them.
func (n *Snapshot) RecentBatches() []RecentBatch { return n.active.recent }
