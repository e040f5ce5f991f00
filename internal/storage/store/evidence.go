package store

import (
	"errors"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/cold"
)

// HasTaken reports whether a delete lists a batch, or the snapshot has a copy that has not expired, hot or cold.
// It passes over the archive's lost and damaged segments, whose lines a sender may be making up for.
func (n *Snapshot) HasTaken(ref line.BatchRef) (bool, error) {
	if len(n.Deleted().Indexes(ref.ID)) > 0 {
		return true, nil
	}
	for {
		held, err := n.LookupAnywhere(ref)
		failure, inArchive := errors.AsType[*cold.Error](err)
		if !inArchive || failure.Segment == "" {
			return held.Pos != 0 && held.Arrival >= n.store.HorizonOf(held.Dataset), err
		}
		n.LeaveOut(failure)
	}
}

// DivertedTimes yields the first and last time of each of the store's own tables that has a diverted batch.
func (n *Snapshot) DivertedTimes(yield func(first, last int64) bool) {
	for i := range n.parts() {
		if info := n.part(i).Info(); info.Diverted > 0 && !yield(info.MinTime, info.MaxTime) {
			return
		}
	}
}
