package store

import (
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
)

// Expire lets the store delete batches that arrived before horizon, in Unix
// nanoseconds. They go a whole segment at a time, in the background. A horizon
// of 0, or one lower than an earlier one, changes nothing.
func (s *Store) Expire(horizon int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if horizon <= max(s.horizon, 0) || s.view == nil {
		return
	}
	s.horizon = horizon
	hasExpired := func(sum *summary) bool { return sum.firstToExpire < horizon }
	if s.activeIsOld() || slices.ContainsFunc(s.view.summaries, hasExpired) {
		s.start(&s.sealing)
	}
	if s.mayBeOverdue(s.view.files) {
		s.start(&s.merging)
	}
}

// Horizon returns the latest horizon given to Expire, or 0. One that was given
// before an Append is as durable as that batch.
func (s *Store) Horizon() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.horizon, 0)
}

// expired and the two functions below need mu held.
func (s *Store) expired(f *file) bool { return f.info.MaxArrival < s.horizon }

// maxArrivalSpan keeps the arrivals in one segment within about an eighth of
// the time that lines are kept, so that its oldest do not long outlive that.
func (s *Store) maxArrivalSpan() int64 {
	if s.horizon == math.MinInt64 {
		return math.MaxInt64
	}
	return (s.newestArrival() - s.horizon) / 8
}

func (s *Store) newestArrival() int64 {
	newest := max(s.horizon, s.active.source.Info().MaxArrival)
	if files := s.view.files; len(files) > 0 {
		newest = max(newest, files[len(files)-1].info.MaxArrival)
	}
	return newest
}

func (s *Store) activeIsOld() bool {
	oldest := s.active.minArrival
	return len(s.active.batches) > 0 &&
		(oldest < s.horizon || s.active.source.Info().MaxArrival-oldest > s.maxArrivalSpan())
}

// expire removes expired segments, and freezes a table that has grown old.
func (s *Store) expire() (worked bool, err error) {
	s.mu.Lock()
	if err := s.usable(); err != nil {
		s.mu.Unlock()
		return false, err
	}
	var gone []string
	kept := slices.DeleteFunc(slices.Clone(s.view.files), func(f *file) bool {
		if s.expired(f) {
			gone = append(gone, f.name())
		}
		return s.expired(f)
	})
	if len(gone) > 0 {
		s.setView(kept, s.view.frozen)
		s.pruneMask()
		s.obsolete, s.manifestDirty = append(s.obsolete, gone...), true
	}
	old := s.activeIsOld()
	s.mu.Unlock()

	if old {
		s.appendMu.Lock()
		s.mu.Lock()
		if s.usable() == nil {
			s.freeze()
		}
		s.mu.Unlock()
		s.appendMu.Unlock()
	}
	if len(gone) == 0 {
		return old, nil
	}
	s.shared.metrics.expiredSegments.Add(float64(len(gone)))
	_, err = s.Sync()
	if err != nil {
		// On a full disk this is what makes room for the commit. A segment that cannot
		// be marked stays, since after a crash every replica would take its absence for damage.
		for _, name := range gone {
			if s.markExpired(name) == nil {
				s.remove(name)
			}
		}
	}
	return true, err
}

// markExpired durably leaves an empty file for a segment that is to be deleted while
// the log still lists it. If there is no room for a new file, the segment becomes that file.
func (s *Store) markExpired(name string) error {
	fs, path := s.shared.fs, s.path(name+expiredSuffix)
	s.mu.Lock()
	s.obsolete = append(s.obsolete, name+expiredSuffix)
	s.mu.Unlock()
	marker, err := fs.Create(path)
	if errors.Is(err, syscall.ENOSPC) {
		err = fs.Rename(s.path(name), path)
		if err == nil {
			err = fs.SyncDir(s.dir)
		}
		if err == nil {
			marker, err = fs.Create(path)
		}
	}
	if err != nil {
		return err
	}
	_ = marker.Close() // only its name matters
	return fs.SyncDir(s.dir)
}

// withoutExpired returns the listed segments that have no marker among names. A
// marker is kept until an Open finds that the log no longer lists its segment.
func (s *Store) withoutExpired(listed []SegmentInfo, names []string) []SegmentInfo {
	for _, name := range names {
		if !strings.HasSuffix(name, expiredSuffix) {
			continue
		}
		if i := slices.IndexFunc(listed, func(e SegmentInfo) bool { return segmentName(e.Number)+expiredSuffix == name }); i >= 0 {
			listed = slices.Delete(listed, i, i+1)
		} else {
			s.obsolete = append(s.obsolete, name)
		}
	}
	return listed
}
