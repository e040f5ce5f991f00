package store

import (
	"bufio"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// sealStep does one piece of the work that cannot wait behind a merge.
func (s *Store) sealStep() (worked bool, err error) {
	worked, err = s.expire()
	if worked || err != nil {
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

// firstFullness returns how full a store's first table gets. The replicas of a shard take the same lines, and
// would otherwise all seal and merge at the same moments, when neither a hedge nor a quorum could go around them.
func (h *Shared) firstFullness() float64 {
	const least = 0.25
	if h.manual || h.sealLines > 0 {
		return 1
	}
	return least + (1-least)*rand.Float64()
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
	s.mu.Lock()
	var tables []table
	err = s.usable()
	if err == nil {
		tables = s.view.frozen
	}
	s.mu.Unlock()
	if len(tables) == 0 {
		return false, err
	}
	if s.Durable() < tables[0].last() {
		// A salvage relies on segments holding only positions that are durable.
		if _, err := s.Sync(); err != nil {
			return true, err
		}
	}
	if err := s.sealTable(tables[0], len(tables) > 1); err != nil {
		return true, err
	}
	_, err = s.Sync()
	return true, err
}

// sealOf returns the recipe of a table's segment. That is soon merged, so only frequent searches are worth its full index.
func (s *Store) sealOf(source segment.Source) recipe {
	r := recipeOf(source)
	if !s.shared.searchedOften.recent() {
		r.write = func(format segment.Format, w io.Writer, pause query.Pause) error {
			return format.WriteHastily(w, pause, source)
		}
	}
	return r
}

// sealTable replaces the first frozen table with a segment. The next commit lists it.
func (s *Store) sealTable(first table, urgent bool) error {
	f, err := s.writeSegment(s.shared.newSealPause(urgent), s.sealOf(first.source))
	if err != nil {
		return err
	}
	s.mu.Lock()
	if s.view == nil {
		s.mu.Unlock()
		closeFiles([]*file{f})
		return ErrClosed
	}
	s.setView(append(slices.Clip(s.view.files), f), slices.Clone(s.view.frozen[1:]))
	s.manifestDirty = true
	s.ageSearches()
	s.startMerging()
	s.mu.Unlock()
	s.shared.metrics.sealedBytes.Add(float64(f.bytes))
	return nil
}

// writeSegment durably writes a segment, and opens it.
func (s *Store) writeSegment(pause func(), r recipe) (*file, error) {
	out, err := s.writeTemporary(pause, r)
	if err != nil {
		return nil, err
	}
	return out.finish(func(*file) error { return nil })
}

// writeTemporary writes a segment and reads it back. The caller finishes or abandons it.
func (s *Store) writeTemporary(pause func(), r recipe) (*newSegment, error) {
	out, err := s.createSegment()
	if err != nil {
		return nil, err
	}
	pause()
	if err := out.fill(r, s.untilClosed(pause)); err != nil {
		out.abandon()
		return nil, err
	}
	return out, nil
}

func (n *newSegment) fill(r recipe, pause query.Pause) (err error) {
	defer catchBug(&err)
	const bufferBytes = 256 << 10
	buffered := bufio.NewWriterSize(n, bufferBytes)
	if err := r.write(n.store.Format(), buffered, pause); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return n.readBack(r, pause)
}

// untilClosed returns a pause that also stops the work once the store is closing.
func (s *Store) untilClosed(pause func()) func() error {
	return func() error {
		pause()
		select {
		case <-s.done:
			return ErrClosed
		default:
			return nil
		}
	}
}

// newSegment is a segment file that is being written, under a temporary name.
type newSegment struct {
	store    *Store
	number   uint64
	handle   vfs.File
	w        io.Writer
	unsynced int
	digest   uint64 // 0 unless the segment has been read back
}

func (s *Store) createSegment() (*newSegment, error) {
	s.mu.Lock()
	n := &newSegment{store: s, number: s.nextFile}
	s.nextFile++
	s.mu.Unlock()
	var err error
	n.handle, err = s.shared.fs.Create(s.path(n.tempName()))
	if err != nil {
		return nil, err
	}
	n.w = io.NewOffsetWriter(n.handle, 0)
	return n, nil
}

func (n *newSegment) tempName() string { return segmentName(n.number) + vfs.TempSuffix }

// Write syncs as it goes, so that a commit never queues behind one huge flush.
func (n *newSegment) Write(p []byte) (int, error) {
	const syncEveryBytes = 2 << 20 // which a disk of 100 MB/s writes in 20 ms
	written, err := n.w.Write(p)
	n.unsynced += written
	if err == nil && n.unsynced >= syncEveryBytes {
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
	f, err = s.shared.openFile(s.path(n.tempName()), n.number)
	if err != nil {
		return nil, err
	}
	f.digest = n.digest
	if err = check(f); err == nil {
		err = s.shared.fs.Rename(s.path(n.tempName()), s.path(name))
	}
	if err == nil {
		err = s.shared.fs.SyncDir(s.dir)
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
	if s.idle != nil || s.shared.manual || s.closing || s.active.source.Info().Bytes < idleSealBytes {
		return
	}
	end := s.active.last()
	s.idle = time.AfterFunc(idleSealAfter+rand.N(idleSealAfter), func() {
		s.appendMu.Lock()
		defer s.appendMu.Unlock()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.idle = nil
		if !s.closing && s.active.last() == end {
			s.freeze()
		}
		s.watchIdle()
	})
}
