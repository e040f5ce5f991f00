package store

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Eviction is the batches of one segment that are due to leave the store for the archive.
type Eviction struct {
	// Entries are in order of position.
	Entries []segment.Entry
	file    *file
}

// latestRange is the least and the greatest Latest of some batches.
type latestRange struct{ least, greatest int64 }

// latestRanges returns that of each of a file's datasets. The first call reads the file.
func (s *Store) latestRanges(f *file) (map[line.Dataset]latestRange, error) {
	if known := f.latest.Load(); known != nil {
		return *known, nil
	}
	entries, err := f.source.Entries(nil, f.info.First, f.info.Batches())
	if err != nil {
		return nil, s.readFailed(f, err)
	}
	ranges := map[line.Dataset]latestRange{}
	for _, e := range entries {
		r, seen := ranges[e.Dataset]
		if !seen {
			r.least = e.Latest()
		}
		ranges[e.Dataset] = latestRange{min(r.least, e.Latest()), max(r.greatest, e.Latest())}
	}
	f.latest.Store(&ranges)
	return ranges, nil
}

// Evictions visits those that are due at a time, in the segments up to a position, until visit returns an error.
//
// As with retention, a segment is due once all of its batches are past their hot periods, or one is past it by a fifth.
// Receipts stay, and hold nothing back. A memory table with such a batch is sealed, for a later call to find.
func (s *Store) Evictions(now int64, hot map[line.Dataset]time.Duration, through line.Pos, visit func(Eviction) error) error {
	n, err := s.Snapshot()
	if err != nil {
		return err
	}
	defer n.Release()
	past := func(d line.Dataset, latest int64) bool { return hot[d] > 0 && latest < now-int64(hot[d]) }
	overdue := func(d line.Dataset, latest int64) bool {
		return hot[d] > 0 && latest < now-int64(hot[d]+hot[d]/overdueShare)
	}

	if slices.ContainsFunc(n.active.batches, func(b *line.Batch) bool { return overdue(b.Dataset, b.Latest()) }) {
		s.freezeNow()
	}
	for _, f := range n.view.files {
		if f.info.Last > through {
			break
		}
		ranges, err := s.latestRanges(f)
		if err != nil {
			return err
		}
		allPast, anyOverdue := true, false
		for d, r := range ranges {
			allPast, anyOverdue = allPast && (d == line.Receipts || past(d, r.greatest)), anyOverdue || overdue(d, r.least)
		}
		if !allPast && !anyOverdue || f.info.ReceiptLines() == f.info.Lines {
			continue
		}
		entries, err := f.source.Entries(nil, f.info.First, f.info.Batches())
		if err != nil {
			return s.readFailed(f, err)
		}
		entries = slices.DeleteFunc(entries, func(e segment.Entry) bool { return !past(e.Dataset, e.Latest()) })
		if err := visit(Eviction{entries, f}); err != nil {
			return err
		}
	}
	return nil
}

// Evict removes an eviction's Entries, which the caller may have made fewer, and raises the boundary in the same commit.
// That must cover them, and their copies in the archive. It does nothing if the segment has been replaced, or there is no room to rewrite it.
func (s *Store) Evict(e Eviction, boundary *line.Boundary) (evicted bool, err error) {
	s.mergeMu.Lock()
	defer s.mergeMu.Unlock()
	n, err := s.Snapshot()
	if err != nil {
		return false, err
	}
	defer n.Release()
	if !slices.Contains(n.view.files, e.file) {
		return false, nil
	}
	type batchCopy struct {
		line.BatchRef
		arrival int64
	}
	leaving := map[batchCopy]bool{}
	for _, entry := range e.Entries {
		leaving[batchCopy{entry.BatchRef, entry.Arrival}] = true
	}
	r := &rewrite{store: s, old: e.file}
	if _, err := r.list(func(b *line.Batch) bool { return leaving[batchCopy{b.BatchRef, b.Arrival}] }); err != nil {
		return false, err
	}
	if r.keptLines > e.file.info.ReceiptLines() && !s.hasRoomFor(e.file.bytes) { // Receipts alone take little, and may use the reserve.
		return false, nil
	}
	if err := r.writeRest(); err != nil {
		return false, err
	}
	s.RaiseBoundary(boundary)
	return true, r.commit()
}
