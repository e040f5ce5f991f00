package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Expire lets the store delete the default dataset's batches that arrived before horizon, in Unix nanoseconds,
// and likewise those of the other datasets. They go in the background: with their whole segment, or else as trim.go says.
// A horizon of 0, or one lower than an earlier one, changes nothing.
func (s *Store) Expire(horizon int64, others ...line.Horizon) {
	s.mu.Lock()
	defer s.mu.Unlock()
	horizons, othersRose := s.horizons.Raise(others...)
	rose := horizon > max(s.horizon, 0)
	if !rose && !othersRose || s.view == nil {
		return
	}
	if rose {
		s.horizon = horizon
	}
	before := s.horizons
	s.horizons = horizons
	s.noteSlack(before)
	latest := s.latestHorizon()
	mayHaveExpired := func(sum *summary) bool { return sum.firstToExpire < latest }
	if s.activeIsOld() || slices.ContainsFunc(s.view.summaries, mayHaveExpired) {
		s.start(&s.sealing)
	}
	if s.mayTrim() {
		s.start(&s.merging)
	}
}

// Horizon returns the default dataset's latest horizon, or 0. One that was given
// to Expire before an Append is as durable as that batch.
func (s *Store) Horizon() int64 { return s.HorizonOf(0) }

// HorizonOf is Horizon for any dataset.
func (s *Store) HorizonOf(d line.Dataset) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.horizonOf(d), 0)
}

// Horizons returns those of the datasets other than the default one.
func (s *Store) Horizons() line.Horizons {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.horizons
}

// LatestHorizon returns the arrival from which no batch has expired or is cold, or 0.
func (s *Store) LatestHorizon() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.latestHorizon(), s.boundary.Latest())
}

// Horizon is LatestHorizon, for the snapshot's datasets.
func (n *Snapshot) Horizon() (latest int64) {
	if n.datasets == nil {
		return n.store.LatestHorizon()
	}
	for _, d := range n.datasets.Numbers() {
		latest = max(latest, n.store.HorizonOf(d), n.store.Boundary().Of(d))
	}
	return latest
}

// RetentionHorizon is Horizon, for expired batches alone.
func (n *Snapshot) RetentionHorizon() (latest int64) {
	n.store.mu.Lock()
	defer n.store.mu.Unlock()
	if n.datasets == nil {
		return max(n.store.latestHorizon(), 0)
	}
	for _, d := range n.datasets.Numbers() {
		latest = max(latest, n.store.horizonOf(d))
	}
	return latest
}

// hasExpired reports whether a batch arrived before its horizon.
func (s *Store) hasExpired(b *line.Batch) bool {
	horizon := s.HorizonOf(b.Dataset)
	return horizon > 0 && b.Arrival < horizon
}

// noHorizon is before every arrival.
const noHorizon = math.MinInt64

// horizonOf and the functions below it, up to expire, need mu held.
func (s *Store) horizonOf(d line.Dataset) int64 {
	if d == 0 {
		return s.horizon
	}
	return cmp.Or(s.horizons.Of(d), noHorizon)
}

func (s *Store) latestHorizon() int64 { return max(s.horizon, s.horizons.Latest()) }

// expired reports whether all of a file's batches have.
func (s *Store) expired(f *file) bool {
	for share := range f.info.Shares {
		if share.MaxArrival >= s.horizonOf(share.Dataset) {
			return false
		}
	}
	return true
}

// keptFor returns about how long a dataset's lines are kept.
func (s *Store) keptFor(d line.Dataset) int64 {
	horizon := s.horizonOf(d)
	if horizon == noHorizon {
		return math.MaxInt64
	}
	return max(s.newestArrival(), horizon) - horizon
}

// maxArrivalSpan keeps the arrivals in one segment within about an eighth of
// the time that any of its lines are kept, so that its oldest do not long outlive that.
func (s *Store) maxArrivalSpan(info *segment.Info) int64 {
	shortest := int64(math.MaxInt64)
	for share := range info.Shares {
		shortest = min(shortest, s.keptFor(share.Dataset))
	}
	if shortest == math.MaxInt64 {
		return shortest
	}
	return shortest / 8
}

func (s *Store) newestArrival() int64 {
	newest := max(s.horizon, s.active.source.Info().MaxArrival)
	if files := s.view.files; len(files) > 0 {
		newest = max(newest, files[len(files)-1].info.MaxArrival)
	}
	return newest
}

func (s *Store) activeIsOld() bool {
	info, oldest := s.active.source.Info(), s.active.minArrival
	for share := range info.Shares {
		if info.Datasets == nil {
			share.MinArrival = oldest
		}
		if share.MinArrival < s.horizonOf(share.Dataset) {
			return true
		}
	}
	return len(s.active.batches) > 0 && info.MaxArrival-oldest > s.maxArrivalSpan(info)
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
		s.freezeNow()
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

// freezeNow is freeze for a caller that holds no lock.
func (s *Store) freezeNow() {
	s.appendMu.Lock()
	defer s.appendMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usable() == nil {
		s.freeze()
	}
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
