package store

import (
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/segment"
)

// mergeGain is how many times larger than its largest input a merge's output
// must be. It bounds how often a line is rewritten to the logarithm, in that
// base, of segment.MaxLines over the size of a sealed table.
const mergeGain = 6

// pickMerge returns the run of neighbours that is most worth merging, or nil.
// No run spans a hole, or more than maxSpan of arrival times.
func pickMerge(files []*file, maxSpan int64) []*file {
	const maxInputs = 4 * mergeGain
	var best []*file
	var bestLines int64
	for i := range files {
		var lines, largest int64
		earliest, latest := files[i].info.MaxArrival, files[i].info.MaxArrival
		for j := i; j < min(len(files), i+maxInputs); j++ {
			info := &files[j].info
			lines, largest = lines+info.Lines, max(largest, info.Lines)
			earliest, latest = min(earliest, info.MaxArrival), max(latest, info.MaxArrival)
			if lines > segment.MaxLines || latest-earliest > maxSpan || j > i && info.First != files[j-1].info.Last+1 {
				break
			}
			// Prefer the run that removes a file for the fewest lines rewritten.
			n := int64(j - i)
			worthIt := lines >= mergeGain*largest || n+1 == maxInputs
			if worthIt && n > 0 && (best == nil || lines*int64(len(best)-1) < bestLines*n) {
				best, bestLines = files[i:j+1], lines
			}
		}
	}
	return best
}

// startMerging starts the merge job if it has work. The caller holds mu.
func (s *Store) startMerging() {
	if pickMerge(s.view.files, s.maxArrivalSpan()) != nil {
		s.start(&s.merging)
	}
}

// mergeStep replaces one run of segments with a single one.
func (s *Store) mergeStep() (worked bool, err error) {
	s.mergeMu.Lock()
	defer s.mergeMu.Unlock()
	s.mu.Lock()
	snap, err := s.snapshot()
	if err != nil {
		s.mu.Unlock()
		return false, err
	}
	defer snap.Release()
	run := pickMerge(snap.view.files, s.maxArrivalSpan())
	s.mu.Unlock()

	var sources []segment.Source
	space := s.host.space(s.dir)
	for _, f := range run {
		sources = append(sources, f.source)
		space.FreeBytes -= f.bytes
	}
	if run == nil || isFull(space) {
		return false, nil // the next seal asks again
	}
	merged, err := s.writeSegment(s.host.newPause(false), sources...)
	if isDamage(err) {
		// The error does not say which file it is about.
		for _, f := range run {
			if cause := f.source.Verify(); cause != nil {
				err = s.readFailed(f, cause)
			}
		}
	}
	if err != nil {
		return true, err
	}
	if !s.replace(run, merged) {
		closeFiles([]*file{merged})
		s.remove(merged.name())
		return true, nil
	}
	s.host.metrics.mergedBytes.Add(float64(merged.bytes))
	if _, err = s.Sync(); errors.Is(err, ErrDamaged) {
		err = nil // Discard commits it
	}
	return true, err
}

// replace swaps a run for its merge, unless part of it has expired or been
// found damaged meanwhile.
func (s *Store) replace(run []*file, merged *file) bool {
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
	s.setView(slices.Replace(slices.Clone(files), at, at+len(run), merged), s.view.frozen)
	for _, f := range run {
		s.obsolete = append(s.obsolete, f.name())
	}
	s.manifestDirty = true
	return true
}
