package store

import (
	"bufio"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/segment"
	"github.com/shardlight/shardlight/internal/vfs"
)

// sealStep does one piece of the work that cannot wait behind a merge.
func (s *Store) sealStep() (worked bool, err error) {
	if worked, err = s.expire(); worked || err != nil {
		return worked, err
	}
	s.mu.Lock()
	broken := s.diskErr != nil
	s.mu.Unlock()
	if broken {
		_, err := s.Sync()
		return true, err
	}
	return s.seal()
}

// Flush seals everything in memory into segments now.
func (s *Store) Flush() error {
	s.appendMu.Lock()
	defer s.appendMu.Unlock()
	return s.flush()
}

// flush is Flush for a caller that holds appendMu.
func (s *Store) flush() error {
	s.mu.Lock()
	if s.usable() == nil {
		s.freeze()
	}
	s.mu.Unlock()
	for {
		if worked, err := s.seal(); !worked || err != nil {
			return err
		}
	}
}

// seal turns the oldest frozen table into a segment.
func (s *Store) seal() (worked bool, err error) {
	s.sealMu.Lock()
	defer s.sealMu.Unlock()
	snap, err := s.Snapshot()
	if err != nil {
		return false, err
	}
	defer snap.Release()
	if len(snap.view.frozen) == 0 {
		return false, nil
	}
	oldest := snap.view.frozen[0]
	if s.Durable() < oldest.last() {
		// A salvage relies on segments holding only positions that are durable.
		if _, err := s.Sync(); err != nil {
			return true, err
		}
	}
	f, err := s.writeSegment(s.host.newSealPause(len(snap.view.frozen) > 1), oldest.source)
	if err != nil {
		return true, err
	}
	s.mu.Lock()
	if s.view == nil {
		s.mu.Unlock()
		closeFiles([]*file{f})
		return true, ErrClosed
	}
	s.setView(append(slices.Clip(s.view.files), f), slices.Clone(s.view.frozen[1:]))
	s.manifestDirty = true
	s.startMerging()
	s.mu.Unlock()
	s.host.metrics.sealedBytes.Add(float64(f.bytes))
	_, err = s.Sync()
	return true, err
}

// writeSegment durably writes adjacent sources as one segment, and opens it.
func (s *Store) writeSegment(pause func(), sources ...segment.Source) (*file, error) {
	out, err := s.createSegment()
	if err != nil {
		return nil, err
	}
	const bufferBytes = 256 << 10
	buffered := bufio.NewWriterSize(out, bufferBytes)
	w := segment.NewWriter(buffered, sources...)
	w.Cache, w.Pause = s.host.cache, pause
	for done := false; !done && err == nil; w.Pause() {
		select {
		case <-s.done:
			err = ErrClosed
		default:
			done, err = w.Step()
		}
	}
	if err == nil {
		err = buffered.Flush()
	}
	if err != nil {
		out.abandon()
		return nil, err
	}
	return out.finish(func(*file) error { return nil })
}

// newSegment is a segment file that is being written, under a temporary name.
type newSegment struct {
	store    *Store
	number   uint64
	handle   vfs.File
	w        io.Writer
	unsynced int
}

func (s *Store) createSegment() (*newSegment, error) {
	s.mu.Lock()
	n := &newSegment{store: s, number: s.nextFile}
	s.nextFile++
	s.mu.Unlock()
	var err error
	if n.handle, err = s.host.fs.Create(s.path(n.tempName())); err != nil {
		return nil, err
	}
	n.w = io.NewOffsetWriter(n.handle, 0)
	return n, nil
}

func (n *newSegment) tempName() string { return segmentName(n.number) + vfs.TempSuffix }

// Write syncs as it goes, so that a commit never queues behind one huge flush.
func (n *newSegment) Write(p []byte) (int, error) {
	const syncEveryBytes = 8 << 20
	written, err := n.w.Write(p)
	if n.unsynced += written; err == nil && n.unsynced >= syncEveryBytes {
		n.unsynced, err = 0, n.handle.Sync()
	}
	return written, err
}

func (n *newSegment) abandon() {
	_ = n.handle.Close() // its contents are not wanted
	n.store.remove(n.tempName())
}

// finish makes the file durable, opens it, and gives it its name if check agrees.
func (n *newSegment) finish(check func(*file) error) (f *file, err error) {
	s, name := n.store, segmentName(n.number)
	defer n.abandon()
	if err := n.handle.Sync(); err != nil {
		return nil, err
	}
	if f, err = openFile(s.host.fs, s.path(n.tempName()), n.number, s.host.cache); err != nil {
		return nil, err
	}
	if err = check(f); err == nil {
		err = s.host.fs.Rename(s.path(n.tempName()), s.path(name))
	}
	if err == nil {
		err = s.host.fs.SyncDir(s.dir)
	}
	if err != nil {
		closeFiles([]*file{f})
		s.remove(name)
		return nil, err
	}
	return f, nil
}

// A table of some size is sealed once writes stop, to give its memory back.
const (
	idleSealBytes = 1 << 20
	idleSealAfter = 10 * time.Minute // and up to twice that, so that stores take turns
)

// watchIdle runs a timer for as long as there is such a table. The caller holds mu.
func (s *Store) watchIdle() {
	if s.idle != nil || s.host.manual || s.closing || s.active.source.Info().Bytes < idleSealBytes {
		return
	}
	end := s.active.last()
	s.idle = time.AfterFunc(idleSealAfter+rand.N(idleSealAfter), func() {
		s.appendMu.Lock()
		defer s.appendMu.Unlock()
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.idle = nil; !s.closing && s.active.last() == end {
			s.freeze()
		}
		s.watchIdle()
	})
}
