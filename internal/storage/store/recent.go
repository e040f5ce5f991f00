package store

import "github.com/shardlight/shardlight/internal/model/line"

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

// noteRecent passes over a receipt, which says nothing of how lines come.
func (t *table) noteRecent(b *line.Batch, span float64) {
	if b.Dataset != line.Receipts {
		t.recent = append(t.recent[max(len(t.recent)+1-MaxRecentBatches, 0):], RecentBatch{Arrival: b.Arrival, MaxTime: b.MaxTime, Lines: b.Lines, Span: span})
	}
}

// RecentBatches describes the last batches that were appended or replayed, oldest first. The caller must not change them.
func (n *Snapshot) RecentBatches() []RecentBatch { return n.active.recent }
