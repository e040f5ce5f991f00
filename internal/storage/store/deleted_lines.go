package store

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// deletedCount is a file's deleted lines, as of a set of deletes.
type deletedCount struct {
	lines map[line.Dataset]int64
	// deletes is the count of that set, and touching how many of them may list the file's lines.
	deletes, touching int
	horizon           int64
}

// DeletedLines returns how many of the lines in Holdings have been deleted. An erased line keeps its row until its batch expires.
// It reads each file once, and again after a delete that touches it. It stops reading after a short time, and goes on at the next call.
func (s *Store) DeletedLines() map[line.Dataset]int64 {
	const readFor = 100 * time.Millisecond
	snap, err := s.Snapshot()
	if err != nil {
		return nil
	}
	defer snap.Release()
	if snap.hidden == nil {
		return nil
	}
	sums, began := map[line.Dataset]int64{}, time.Now()
	for i := range snap.parts() {
		var lines map[line.Dataset]int64
		if p := snap.part(i); p.file != nil {
			lines = p.file.deletedLines(snap.hidden, time.Since(began) < readFor)
		} else {
			lines, _ = snap.hidden.CountDeleted(p.Source) // A memory table cannot be damaged.
		}
		for dataset, n := range lines {
			sums[dataset] += n
		}
	}
	return sums
}

// deletedLines gives the last count, however old, unless it may read.
func (f *file) deletedLines(hidden *segment.Hidden, mayRead bool) map[line.Dataset]int64 {
	last := f.deleted.Load()
	switch {
	case last != nil && (last.deletes == hidden.Count() || !mayRead):
		return last.lines
	case !mayRead:
		return nil
	}
	next := &deletedCount{deletes: hidden.Count(), touching: hidden.Touching(f.source), horizon: hidden.Set().Horizon()}
	if last != nil && last.touching == next.touching && last.horizon == next.horizon {
		next.lines = last.lines
	} else {
		next.lines, _ = hidden.CountDeleted(f.source) // The erasure and the scrub report damage.
	}
	f.deleted.Store(next)
	return next.lines
}
