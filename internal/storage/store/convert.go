package store

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

// Segments of an earlier format are rewritten in the background, the newest
// first, since those are searched the most. Each step writes one piece of full
// size, so a line is rewritten once, and merges of new lines take turns with the steps.

const (
	// A converted segment is expected to take up to this many times the room.
	conversionGrowth = 3
	// awaitRoomFor is how often a conversion that lacks room looks again.
	awaitRoomFor = 10 * time.Second
)

// conversion is the state of that work. It is under mergeMu.
type conversion struct {
	current *rewrite
	// needBytes is the room to wait for, if the last attempt ran out of it.
	needBytes int64
	// retry is set while the conversion waits for room.
	retry *time.Timer
}

// newestOld returns the last segment that is in an earlier format and can be converted, or nil.
func newestOld(files []*file) *file {
	for _, f := range slices.Backward(files) {
		if f.source.Old() && !f.unwritable.Load() {
			return f
		}
	}
	return nil
}

// convert writes one piece of an old segment, if there is one and the disk has room. The caller holds mergeMu.
func (s *Store) convert(snap *Snapshot) (worked bool, err error) {
	c := &s.conversion
	if c.current != nil && !slices.Contains(snap.view.files, c.current.old) {
		c.abandon() // the segment has expired, was trimmed or was found damaged
	}
	if c.current == nil {
		old := newestOld(snap.view.files)
		if old == nil {
			return false, nil
		}
		if !s.hasRoomToConvert(max(c.needBytes, conversionGrowth*old.bytes)) {
			s.awaitRoom()
			return false, nil
		}
		c.stopWaiting()
		r := &rewrite{store: s, old: old}
		if _, err := r.list(nil); err != nil {
			old.unwritable.Store(wouldRecur(err))
			return true, err
		}
		c.current = r
	}
	r := c.current
	err = r.writePiece()
	finished := len(r.left) == 0
	switch {
	case errors.Is(err, syscall.ENOSPC) || err == nil && !finished && !s.hasRoomToConvert(0):
		c.needBytes = 2 * max(c.needBytes, r.bytes, conversionGrowth*r.old.bytes)
		c.abandon()
		return true, nil
	case err != nil:
		r.old.unwritable.Store(wouldRecur(err))
		c.abandon()
		return true, err
	case !finished:
		return true, nil
	}
	c.current, c.needBytes = nil, 0
	return true, r.commit()
}

func (s *Store) hasRoomToConvert(bytes int64) bool {
	space := s.shared.space(s.dir)
	return CanSpare(space, bytes)
}

// awaitRoom starts the merge job again after a while, since nothing else may happen in this store.
func (s *Store) awaitRoom() {
	c := &s.conversion
	switch {
	case s.shared.manual:
	case c.retry != nil:
		c.retry.Reset(awaitRoomFor)
	default:
		s.log.Warn("the disk has too little room to convert old segments, so searches of their time stay slow")
		c.retry = time.AfterFunc(awaitRoomFor, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.start(&s.merging)
		})
	}
}

func (c *conversion) stopWaiting() {
	if c.retry != nil {
		c.retry.Stop()
		c.retry = nil
	}
}

// abandon removes the pieces that have been written.
func (c *conversion) abandon() {
	c.stopWaiting()
	if c.current != nil {
		c.current.abandon()
		c.current = nil
	}
}
