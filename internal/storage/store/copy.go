package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A replica that is far behind can copy a peer's segments as they are, which
// spares both sides decoding and indexing. A copy keeps its positions, so it
// fits only past the end of the log that takes it.

var (
	// ErrNoSegment means that a segment was merged or expired while being copied.
	ErrNoSegment = errors.New("the segment is gone")
	// ErrOverlap means that a copied segment does not fit, because the store has
	// some of its positions or batches. Those batches must be pulled one by one.
	ErrOverlap = errors.New("the segment overlaps what is stored")
)

// SegmentInfo describes a segment, in the log and to a peer that may copy it.
type SegmentInfo struct {
	Number      uint64
	Bytes       int64
	First, Last line.Pos
}

// SegmentAfter returns the segment that holds the first batch past pos, if
// that batch is the segment's first.
func (s *Store) SegmentAfter(pos line.Pos) (info SegmentInfo, ok bool) {
	n, err := s.Snapshot()
	if err != nil {
		return SegmentInfo{}, false
	}
	defer n.Release()
	if i := n.partAfter(pos); i < len(n.view.files) && n.view.files[i].info.First > pos {
		return n.view.files[i].entry(), true
	}
	return SegmentInfo{}, false
}

// ReadSegment returns up to maxBytes of a segment's file. They are unchecked:
// the store that imports them checks.
func (s *Store) ReadSegment(info SegmentInfo, offset int64, maxBytes int) ([]byte, error) {
	n, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	defer n.Release()
	i := slices.IndexFunc(n.view.files, func(f *file) bool { return f.entry() == info })
	if i < 0 || offset < 0 || offset >= info.Bytes {
		return nil, ErrNoSegment
	}
	data := make([]byte, min(int64(maxBytes), info.Bytes-offset))
	if read, err := n.view.files[i].handle.ReadAt(data, offset); read < len(data) {
		return nil, s.readFailed(n.view.files[i], err)
	}
	return data, nil
}

// Import is a segment on its way in. Write its bytes in order, and then call
// Commit or Abandon.
type Import struct {
	*newSegment
	info SegmentInfo
	end  func()
	// ClearedOf may be set before Commit, to what the peer's method of that name gives.
	ClearedOf []deletion.ID
}

// Import starts taking a peer's segment.
func (s *Store) Import(info SegmentInfo) (*Import, error) {
	if info.First <= s.End() {
		return nil, ErrOverlap
	}
	space := s.shared.space(s.dir)
	space.FreeBytes -= info.Bytes
	if isFull(space) {
		return nil, ErrDiskFull
	}
	out, err := s.createSegment()
	if err != nil {
		return nil, err
	}
	s.countImport(1)
	return &Import{newSegment: out, info: info, end: sync.OnceFunc(func() { s.countImport(-1) })}, nil
}

// Abandon removes what was written.
func (im *Import) Abandon() {
	im.abandon()
	im.end()
}

// Commit checks every byte of the segment and adds it to the store, whose End
// becomes the segment's Last. Like an Append, it is durable after the next Sync.
func (im *Import) Commit() error {
	s := im.store
	defer im.end()
	var replaced []segment.MaskedBatch
	locked := false
	defer func() {
		if locked {
			s.appendMu.Unlock()
		}
	}()
	f, err := im.finish(func(f *file) (err error) {
		im.info.Number = f.number
		if err := errors.Join(f.matches(im.info), f.source.Verify()); err != nil {
			return fmt.Errorf("the copied segment is unusable: %w", err)
		}
		s.appendMu.Lock()
		locked = true
		replaced, err = s.replacedBy(f)
		if err != nil {
			return err
		}
		return s.flush() // segments come before tables
	})
	if err != nil {
		return err
	}
	uncacheIfOld(f)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteCleared(im.ClearedOf, f)
	s.setView(append(slices.Clip(s.view.files), f), nil)
	s.startTable(f.info.Last + 1)
	s.maskBatches(replaced)
	s.manifestDirty = true
	s.startMerging()
	s.eraseAgain()
	s.shared.metrics.appendedLines.Add(float64(f.info.Lines - f.info.ReceiptLines()))
	return nil
}

// uncacheIfOld keeps a copy of two weeks from pushing the last half hour of the node's other replicas out of the page cache.
// The system takes a file that has been written and then read for one that is in use.
func uncacheIfOld(f *file) {
	if real, ok := f.handle.(interface{ AdviseUnneeded() }); ok && time.Since(time.Unix(0, f.info.MaxArrival)) > warmSpan {
		real.AdviseUnneeded()
	}
}

// replacedBy returns the copies to mask if f is added, which may be in f too.
// It returns ErrOverlap unless each of f's batches is new, or a later copy. The caller holds appendMu.
func (s *Store) replacedBy(f *file) (replaced []segment.MaskedBatch, err error) {
	n, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	defer n.Release()
	if f.info.First <= n.End() {
		return nil, ErrOverlap
	}
	entries, err := f.source.Entries(nil, f.info.First, f.info.Batches())
	if err != nil {
		return nil, err
	}
	last := make(map[line.BatchID]*segment.Entry, len(entries))
	for i := range entries {
		e := &entries[i]
		held := last[e.ID]
		if held == nil {
			found, err := n.Lookup(e.BatchRef)
			if err != nil {
				return nil, err
			}
			held = &found
		}
		if held.Pos != 0 {
			if held.Arrival >= e.Arrival {
				return nil, ErrOverlap
			}
			replaced = append(replaced, maskOf(held))
		}
		last[e.ID] = e
	}
	return replaced, nil
}
