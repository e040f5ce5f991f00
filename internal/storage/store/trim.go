package store

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// A segment goes as a whole once all its batches have expired. Until then it may have to be trimmed:
// rewritten without those that have, which leaves gaps among its positions.
//
//	positions   7       8          9       10      11
//	before      debug   payments   debug   debug   payments
//	after               payments                   payments      and then merged with its like
//
// So a small dataset that is kept long keeps none of a large one's bytes. A line is rewritten about once
// for each shorter retention beside it, and retentions within a fifth of each other count as one.

// overdueBefore returns the arrival before which a batch has outlived its retention by a fifth. The caller holds mu.
func (s *Store) overdueBefore(d line.Dataset) int64 {
	horizon := s.horizonOf(d)
	if horizon == noHorizon {
		return noHorizon
	}
	if retention, isFolded := s.foldedRetentions[d]; isFolded {
		return horizon - retention/overdueShare
	}
	if d != 0 {
		return horizon - s.slack[d]
	}
	return horizon - s.keptFor(d)/overdueShare
}

const overdueShare = 5

// SetFoldedRetentions gives the store those that it cannot tell from their horizons, as shardmap.Map.FoldedRetentions has them.
func (s *Store) SetFoldedRetentions(retentions map[line.Dataset]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.foldedRetentions = retentions
}

// noteSlack records a fifth of the retention for each dataset whose horizon has just risen. Only then does a horizon tell the
// retention: that of a removed dataset stands still, so its last batches would never be overdue by a later reckoning.
// A horizon that has not risen since Open has no slack. The caller holds mu.
func (s *Store) noteSlack(before line.Horizons) {
	if s.slack == nil {
		s.slack = map[line.Dataset]int64{}
	}
	for _, h := range s.horizons {
		if h.Arrival > before.Of(h.Dataset) {
			s.slack[h.Dataset] = s.keptFor(h.Dataset) / overdueShare
		}
	}
}

// nextToTrim returns the first file that has not expired, but may have a batch that is overdue, and whose rest fits in the space, or nil. The caller holds mu.
//
// A file of only the default dataset gets that far if it was merged under no retention, or a longer one, or has restored
// lines. Releases up to 0.3.1 did not record its first arrival, so only the earliest of their files is looked at.
func (s *Store) nextToTrim(v *view, space vfs.Space) *file {
	latest, sawDefault := s.latestHorizon(), false
	for i := 0; i < len(v.summaries) && latest > 0; i++ {
		if sawDefault && v.summaries[i].firstKnown >= latest {
			continue
		}
		for _, f := range v.group(i) {
			overdue := s.isOverdue(f.info) || s.outlastsItsLines(f.info)
			if f.info.Datasets == nil && f.info.MinArrival == 0 {
				overdue, sawDefault = !sawDefault && f.firstArrival.Load() < s.overdueBefore(0), true
			}
			if overdue && !s.expired(f) && !f.unwritable.Load() && s.hasRoomToTrim(f, space) {
				return f
			}
		}
	}
	return nil
}

// mayTrim reports whether some file is due, whatever the room. The caller holds mu.
func (s *Store) mayTrim() bool { return s.nextToTrim(s.view, vfs.Space{}) != nil }

// isOverdue reports whether a file that records its earliest arrivals has a batch that is overdue. The caller holds mu.
func (s *Store) isOverdue(info *segment.Info) bool {
	if info.MinArrival != 0 {
		return info.MinArrival < s.overdueBefore(0)
	}
	return slices.ContainsFunc(info.Datasets, func(share segment.Share) bool {
		return share.MinArrival < s.overdueBefore(share.Dataset) && (share.Dataset != line.Receipts || weightOf(share, info) >= leastReceiptsTrimmed)
	})
}

// leastReceiptsTrimmed is the part of a segment that expired receipts must take, for it to be rewritten on their account. Fewer go with
// its lines, and no retry finds them meanwhile. Otherwise every line that is kept for over a week would be written again, to free a few bytes in a thousand.
const leastReceiptsTrimmed = 1.0 / 32

// outlastsItsLines reports whether a file would have gone whole by now, but for its receipts. The caller holds mu.
func (s *Store) outlastsItsLines(info *segment.Info) bool {
	isKept := func(share segment.Share) bool {
		return share.Dataset != line.Receipts && share.MaxArrival >= s.horizonOf(share.Dataset)
	}
	return len(info.Datasets) > 1 && !slices.ContainsFunc(info.Datasets, isKept)
}

// trim drops the expired batches of one segment, if some are overdue and the disk has room. The caller holds mergeMu.
func (s *Store) trim() (worked bool, err error) {
	snap, err := s.Snapshot()
	if err != nil {
		return false, err
	}
	defer snap.Release()
	space := s.shared.space(s.dir)
	next := func() *file {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.usable() != nil {
			return nil
		}
		return s.nextToTrim(snap.view, space)
	}
	old := next()
	if old == nil {
		return false, nil // the next horizon asks again
	}
	r := &rewrite{store: s, old: old}
	entries, err := r.list(s.hasExpired)
	if err != nil {
		old.unwritable.Store(wouldRecur(err))
		return true, err
	}
	old.firstArrival.Store(entries[0].Arrival)
	if other := next(); other != old {
		return other != nil, nil
	}
	if err := r.writeRest(); err != nil {
		old.unwritable.Store(wouldRecur(err))
		return true, err
	}
	return true, r.commit()
}

// hasRoomToTrim lets a segment of several datasets use the reserve. On a full disk, nothing else may free its bytes.
// One that keeps only a small part may take half of whatever is free. The caller holds mu.
func (s *Store) hasRoomToTrim(f *file, space vfs.Space) bool {
	if f.info.Datasets == nil || space.TotalBytes == 0 {
		space.FreeBytes -= f.bytes
		return !isFull(space)
	}
	var all, kept float64
	for _, share := range f.info.Datasets {
		weight := float64(share.TextBytes + share.Lines)
		all += weight
		if share.MaxArrival >= s.horizonOf(share.Dataset) {
			kept += weight
		}
	}
	return space.FreeBytes-f.bytes >= reserveBytes(space)/2 || 2*kept <= all && 2*kept*float64(f.bytes) < all*float64(space.FreeBytes)
}
