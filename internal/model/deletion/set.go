package deletion

import (
	"bytes"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Set is the lines of several deletes. It is immutable, and nil is empty.
type Set []*Record

// Equal reports whether two sets have the same deletes, in the same order.
func (s Set) Equal(other Set) bool {
	return slices.EqualFunc(s, other, func(a, b *Record) bool { return a.id == b.id && a.horizon == b.horizon && a.Locked() == b.Locked() })
}

// Count returns how many deletes the set stands for.
func (s Set) Count() (count int) {
	for _, r := range s {
		count += r.Count()
	}
	return count
}

// Horizon returns the arrival before which the set removes whole batches of the default dataset, or 0 if it removes none.
func (s Set) Horizon() (horizon int64) {
	for _, r := range s {
		horizon = max(horizon, r.horizon)
	}
	return horizon
}

// Removes reports whether the set removes a batch whole.
func (s Set) Removes(b *line.Batch) bool {
	horizon := s.Horizon()
	return horizon > 0 && b.Dataset == 0 && b.Arrival < horizon
}

// During returns the records that may have lines in a batch, all of whose lines have first <= time <= last.
func (s Set) During(first, last int64) (touching Set) {
	for _, r := range s {
		if r.Touches(first, last) {
			touching = append(touching, r)
		}
	}
	return touching
}

// Indexes returns the listed lines of a batch, in ascending order. The set must be Open.
func (s Set) Indexes(batch line.BatchID) (indexes []uint32) {
	for _, r := range s {
		indexes = r.appendIndexes(indexes, batch)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// Listed is Indexes for a set that may have volumes.
func (s Set) Listed(batch line.BatchID) ([]uint32, error) {
	open, err := s.Open(func(r *Record) bool { return r.MayList(batch) })
	return open.Indexes(batch), err
}

// ListsAnyWith reports whether the set lists a batch whose ID has a prefix, and all of whose lines have first <= time <= last.
func (s Set) ListsAnyWith(prefix []byte, first, last int64) (bool, error) {
	var least line.BatchID
	copy(least[:], prefix)
	open, err := s.Open(func(r *Record) bool { return r.Touches(first, last) })
	return slices.ContainsFunc(open, func(r *Record) bool {
		at, _ := r.find(least)
		return at < len(r.offsets) && bytes.HasPrefix(r.data[r.offsets[at]:], prefix)
	}), err
}

// Of returns the listed lines of a batch, as Indexes does. It spares most batches the look-up.
func (s Set) Of(b *line.Batch) []uint32 { return s.During(b.MinTime, b.MaxTime).Indexes(b.ID) }
