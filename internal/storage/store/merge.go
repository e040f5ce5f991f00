package store

import (
	"errors"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A merge rewrites its lines, so its output must be mergeGain times larger than
// its largest input, or fullGain times if the next segment would not fit as well.
// On a busy shard a line is then rewritten once, from a sealed table straight
// into a segment of nearly full size.
const (
	mergeGain = 12
	fullGain  = 3
	maxInputs = 2 * mergeGain
)

// mergeLimits say which neighbours may be merged.
type mergeLimits struct {
	// maxSpan returns the most that the arrivals of a file may differ from those that it is merged with.
	maxSpan func(*segment.Info) int64
	// acrossHoles is set where datasets expire at different times, so that what is left of them has holes between.
	acrossHoles bool
}

// mergeLimits and the use of its result need mu held.
func (s *Store) mergeLimits() mergeLimits {
	mixed := func(sum *summary) bool { return sum.mixed }
	return mergeLimits{s.maxArrivalSpan, len(s.horizons) > 0 || s.horizon > 0 && slices.ContainsFunc(s.view.summaries, mixed)}
}

// pickMerge returns the run of neighbours that is most worth merging, or nil.
func pickMerge(files []*file, limits mergeLimits) []*file {
	var best []*file
	var bestLines int64
	for i := range files {
		run, lines := worthMerging(files[i:], limits)
		// Prefer the run that removes a file for the fewest lines rewritten.
		if run != nil && (best == nil || lines*int64(len(best)-1) < bestLines*int64(len(run)-1)) {
			best, bestLines = run, lines
		}
	}
	return best
}

// worthMerging returns the longest run that starts with the first of the files, if that is worth merging.
func worthMerging(files []*file, limits mergeLimits) (run []*file, lines int64) {
	r, gain := longestRun(files, limits, segment.MaxLines, segment.MaxTextBytes), int64(mergeGain)
	if r.full {
		gain = fullGain
	}
	if len(r.files) < 2 || len(r.files) < maxInputs && r.lines < gain*r.largest {
		return nil, 0
	}
	return r.files, r.lines
}

// mergeRun is some neighbours that could be merged.
type mergeRun struct {
	files                     []*file
	lines, largest, textBytes int64
	// full says that the next file would pass a limit.
	full bool
}

// longestRun starts with the first of the files. No run has an old, dense or unmergeable segment, or passes the limits.
func longestRun(files []*file, limits mergeLimits, maxLines, maxTextBytes int64) (r mergeRun) {
	earliest, latest := files[0].info.MaxArrival, files[0].info.MaxArrival
	maxSpan := int64(math.MaxInt64)
	for i, f := range files[:min(len(files), maxInputs)] {
		earliest, latest = min(earliest, f.info.MaxArrival), max(latest, f.info.MaxArrival)
		if f.source.Old() || f.source.Dense() || f.unmergeable.Load() || i > 0 && !limits.acrossHoles && f.info.First != files[i-1].info.Last+1 {
			break
		}
		maxSpan = min(maxSpan, limits.maxSpan(f.info))
		r.full = r.lines+f.info.Lines > maxLines || r.textBytes+f.info.TextBytes > maxTextBytes || latest-earliest > maxSpan
		if r.full {
			break
		}
		r.files, r.largest = files[:i+1], max(r.largest, f.info.Lines)
		r.lines, r.textBytes = r.lines+f.info.Lines, r.textBytes+f.info.TextBytes
	}
	return r
}

// nextToMerge returns nil if no merge is due. The caller holds mu.
func (s *Store) nextToMerge(files []*file) []*file {
	limits := s.mergeLimits()
	if run := pickMerge(files, limits); run != nil {
		return run
	}
	return pickEarlyMerge(files, limits, s.searchesToSpare())
}

// startMerging starts the merge job if it has work. The caller holds mu.
func (s *Store) startMerging() {
	files := s.view.files
	if s.mayTrim() || newestOld(files) != nil || s.nextToMerge(files) != nil || s.nextToCompress(files) != nil {
		s.start(&s.merging)
	}
}

// mergeStep does the most pressing piece of rewriting: a trim, a merge, a conversion or a compression.
func (s *Store) mergeStep() (worked bool, err error) {
	s.mergeMu.Lock()
	defer s.mergeMu.Unlock()
	worked, err = s.trim()
	if worked || err != nil {
		return worked, err
	}
	s.mu.Lock()
	snap, err := s.snapshot()
	if err != nil {
		s.mu.Unlock()
		return false, err
	}
	defer snap.Release()
	run, waits := s.nextToMerge(snap.view.files), s.waitsOutRush(0)
	s.mu.Unlock()

	if waits {
		return false, nil
	}
	if run != nil {
		return s.merge(run)
	}
	// Compressing goes first. Otherwise all the old days would be in the larger form at once.
	worked, err = s.compress(snap)
	if worked || err != nil {
		return worked, err
	}
	return s.convert(snap)
}

// merge joins as many of a run's first segments as can make one.
func (s *Store) merge(run []*file) (worked bool, err error) {
	_, err = writeLeading(len(run), 2, func(n int) (err error) {
		worked, err = s.replaceRun(run[:n], s.untilRush(mergeOf(run[:n])))
		return err
	})
	if errors.Is(err, errRush) {
		s.droppedMerges++
		return false, nil
	}
	s.droppedMerges = 0
	if wouldRecur(err) {
		run[0].unmergeable.Store(true)
	}
	if errors.Is(err, segment.ErrTooLarge) {
		return true, nil
	}
	return worked, err
}

// replaceRun replaces a run of segments with one that is made of them, if the disk has room.
func (s *Store) replaceRun(run []*file, r recipe) (worked bool, err error) {
	space := s.shared.space(s.dir)
	for _, f := range run {
		space.FreeBytes -= f.bytes
	}
	if isFull(space) {
		return false, nil // the next seal asks again
	}
	merged, err := s.writeSegment(s.shared.newPause(), r)
	if err != nil {
		return true, s.writeFailed(err, run...)
	}
	if !s.replace(run, merged) {
		closeFiles([]*file{merged})
		s.remove(merged.name())
		return true, nil
	}
	s.shared.metrics.mergedBytes.Add(float64(merged.bytes))
	_, err = s.Sync()
	if errors.Is(err, ErrDamaged) {
		err = nil // Discard commits it
	}
	return true, err
}

// writeFailed looks for damage in the files that a segment was being written from, since the error does not say which it is about.
func (s *Store) writeFailed(err error, from ...*file) error {
	if isDamage(err) {
		for _, f := range from {
			if cause := f.source.Verify(); cause != nil {
				err = s.readFailed(f, cause)
			}
		}
	}
	return err
}

// replace swaps a run for its rewritten form, unless part of it has expired or
// been found damaged meanwhile.
func (s *Store) replace(run []*file, rewritten ...*file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usable() != nil {
		return false
	}
	files := s.view.files
	at := slices.Index(files, run[0])
	if at < 0 || !slices.Equal(files[at:min(len(files), at+len(run))], run) {
		return false
	}
	s.setView(slices.Replace(slices.Clone(files), at, at+len(run), rewritten...), s.view.frozen)
	s.pruneMask()
	for _, f := range run {
		s.obsolete = append(s.obsolete, f.name())
	}
	s.manifestDirty = true
	return true
}
