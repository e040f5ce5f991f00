package store

import (
	"errors"
	"io"
	"time"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A merge takes a tenth of a busy node, and its memory comes out of the cache. So none begins in a rush of searches, and one that
// has begun is dropped. A merge that only paused would keep its memory. journal/searching/rushes.md has the measurements.
//
// Small segments pile up meanwhile, and every search pays for each. That bounds the wait:
//
//	the replica                merges go on in a rush from
//	takes the searches         hotSmallFiles, once the rush has lasted hotAfter
//	any                        mostSmallFiles, or once the rush has lasted longestHold
const (
	hotSmallFiles, mostSmallFiles = 8, 20
	hotAfter, longestHold         = 30 * time.Second, 15 * time.Minute
	// A merge is dropped once a rush has lasted dropAfter, and looked for again every rushCheckEvery.
	dropAfter, rushCheckEvery = 500 * time.Millisecond, time.Second
	// After maxDrops in a row, the next merge that begins goes on. It may itself be what tips a busy node into a rush.
	maxDrops = 2
)

var errRush = errors.New("the merge was put off for a rush of searches")

// mayWaitOut reports whether a replica with these files and so many recent searches can do without merges, in a rush that has lasted so long.
func mayWaitOut(rush time.Duration, files []*file, searches int64) bool {
	small := 0
	for _, f := range files[max(len(files)-2*maxInputs, 0):] {
		if f.info.Lines < segment.MaxLines/8 && f.info.TextBytes < segment.MaxTextBytes/8 {
			small++
		}
	}
	if searches >= searchesPerRewrite && rush >= hotAfter {
		return small < hotSmallFiles && rush < longestHold
	}
	return small < mostSmallFiles && rush < longestHold
}

// waitsOutRush reports whether rewriting is to be put off for a rush that has lasted so long. If so, it will be started again. The caller holds mu.
func (s *Store) waitsOutRush(least time.Duration) bool {
	rush := s.shared.rush()
	if rush == 0 || rush < least || s.view == nil || !mayWaitOut(rush, s.view.files, s.searches.Load()) {
		return false
	}
	if !s.awaitsCalm && !s.shared.manual {
		s.awaitsCalm = true
		time.AfterFunc(rushCheckEvery, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.awaitsCalm = false
			if s.usable() == nil {
				s.startMerging()
			}
		})
	}
	return true
}

// untilRush returns a recipe whose writing ends with errRush, if a rush comes that the store can wait out. The caller holds mergeMu.
func (s *Store) untilRush(r recipe) recipe {
	if s.droppedMerges >= maxDrops {
		return r
	}
	write := r.write
	r.write = func(format segment.Format, w io.Writer, pause query.Pause) error {
		return write(format, w, func() error {
			if err := pause(); err != nil || s.shared.rush() == 0 {
				return err
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			if s.waitsOutRush(dropAfter) {
				return errRush
			}
			return nil
		})
	}
	return r
}
