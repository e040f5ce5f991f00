package store

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store/wal"
)

// change is one record of the log: all that changed since the record before.
// The first record of a log has everything.
type change struct {
	HasManifest bool
	Sealed      line.Pos // batches up to here are in Segments, or gone
	Segments    []SegmentInfo

	HasState bool
	State    []byte

	First   line.Pos // the position of Batches[0]
	Batches []*line.Batch

	// Masked are added to the mask.
	Masked []segment.MaskedBatch

	Horizon int64
	// Horizons are left out while they are as the log has them.
	Horizons line.Horizons
	// Boundary is left out in the same way.
	Boundary *line.Boundary
	// Applied comes with the manifest.
	Applied []deletion.Applied
}

func (f *file) entry() SegmentInfo {
	return SegmentInfo{Number: f.number, Bytes: f.bytes, First: f.info.First, Last: f.info.Last}
}

func (ch *change) Walk(c *pb.Codec) {
	pb.Bool(c, 1, &ch.HasManifest)
	pb.Uint(c, 2, &ch.Sealed)
	pb.List(c, 3, &ch.Segments, func(c *pb.Codec, e *SegmentInfo) {
		pb.Uint(c, 1, &e.Number)
		pb.Uint(c, 2, &e.Bytes)
		pb.Uint(c, 3, &e.First)
		pb.Uint(c, 4, &e.Last)
	})
	pb.Bool(c, 4, &ch.HasState)
	pb.Bytes(c, 5, &ch.State)
	pb.Uint(c, 6, &ch.First)
	pb.Batches(c, 7, &ch.Batches)
	pb.List(c, 8, &ch.Masked, walkMasked)
	pb.Int(c, 15, &ch.Horizon)
	pb.Structs(c, 16, &ch.Applied)
	pb.Horizons(c, 17, &ch.Horizons)
	pb.Boundary(c, 18, &ch.Boundary)
}

// What the log takes for a batch beside its payload, and for a segment in the manifest, roughly.
const batchBytes, segmentBytes = 80, 24

func (ch *change) appendTo(dst []byte) []byte {
	size := len(ch.State) + len(ch.Segments)*segmentBytes + len(ch.Masked)*maskedBytes
	for _, b := range ch.Batches {
		size += batchBytes + len(b.Payload)
	}
	return pb.Append(slices.Grow(dst, size+size/64), ch)
}

// changeSince returns what the log lacks, or everything. The caller holds mu.
func (s *Store) changeSince(everything bool) *change {
	ch := &change{First: s.sealed() + 1, Horizon: max(s.horizon, 0)}
	if everything {
		ch.Masked = slices.Collect(s.mask.Between(0, s.active.last()))
	} else {
		ch.First, ch.Masked = max(ch.First, s.durable+1), s.unloggedMask
	}
	if everything || !slices.Equal(s.horizons, s.loggedHorizons) {
		ch.Horizons, s.loggedHorizons = s.horizons, s.horizons // If this commit fails, the next has everything.
	}
	if everything || s.boundary != s.loggedBoundary {
		ch.Boundary, s.loggedBoundary = s.boundary, s.boundary
	}
	for _, t := range s.tables() {
		if last := t.last(); last >= ch.First {
			ch.Batches = append(ch.Batches, t.batches[max(0, len(t.batches)-int(last-ch.First+1)):]...)
		}
	}
	ch.HasManifest, ch.HasState = everything || s.manifestDirty, everything || s.stateDirty
	if ch.HasManifest {
		ch.Sealed, ch.Applied = s.sealed(), s.progress.List()
		for _, f := range s.view.files {
			ch.Segments = append(ch.Segments, f.entry())
		}
	}
	if ch.HasState {
		ch.State = s.state
	}
	return ch
}

// Sync makes durable every batch and state given before the call, and returns
// the durable end. Callers that wait together share one write. After an error
// nothing is lost from memory and no position changes: call it again later.
func (s *Store) Sync() (line.Pos, error) {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	s.mu.Lock()
	err := s.usable()
	s.mu.Unlock()
	if err == nil {
		err = s.commit()
	}
	return s.Durable(), err
}

// logIsWasteful reports whether the log is mostly sealed batches and old
// states. Rewriting it then costs at most a quarter more writing, unless the log
// is very long. The caller holds syncMu and mu.
func (s *Store) logIsWasteful() bool {
	masked, _ := s.mask.Size()
	live := int64(len(s.state) + len(s.view.files)*segmentBytes + masked*maskedBytes)
	for _, t := range s.tables() {
		live += t.payloadBytes + int64(len(t.batches)*batchBytes)
	}
	slack := int64(1 << 20)
	if s.manifestDirty {
		slack = 0 // expired lines must not linger in the log
	}
	const maxWaste = 128 << 20 // A restart reads it all.
	return s.wal.Bytes()-live > min(4*live, max(live, maxWaste))+slack
}

// commit brings the log file up to date with memory. The caller holds syncMu.
func (s *Store) commit() error {
	s.mu.Lock()
	end := s.active.last()
	if s.wal != nil && end == s.durable && !s.stateDirty && !s.manifestDirty && s.boundary == s.loggedBoundary {
		s.mu.Unlock()
		return nil
	}
	rewrite := s.wal == nil || s.logIsWasteful()
	ch, obsolete := s.changeSince(rewrite), s.obsolete
	s.stateDirty, s.manifestDirty, s.obsolete, s.unloggedMask = false, false, nil, nil
	s.mu.Unlock()

	start := time.Now()
	err := s.write(ch, rewrite)
	s.shared.metrics.syncSeconds.Observe(time.Since(start).Seconds())

	s.mu.Lock()
	failedBefore := s.diskErr != nil
	s.diskErr = err
	if err == nil {
		s.durable, s.logBytes = end, s.wal.Bytes()
	} else {
		s.obsolete = append(s.obsolete, obsolete...)
		s.start(&s.sealing) // which retries until the disk works again
	}
	s.mu.Unlock()

	if err != nil {
		s.shared.metrics.diskErrors.Inc()
		if !failedBefore {
			s.log.Error("cannot write the log; confirming no writes until it works again", "error", err)
		}
		return err
	}
	if failedBefore {
		s.log.Info("the log can be written again")
	}
	s.remove(obsolete...)
	return nil
}

func (s *Store) write(ch *change, rewrite bool) (err error) {
	if rewrite {
		s.dropLog()
		s.wal, err = wal.Create(s.shared.fs, s.path(logName), ch.appendTo)
	} else if err = s.wal.Append(ch.appendTo); err != nil {
		s.dropLog()
	}
	if err == nil {
		s.keepHeadroom()
	}
	return err
}

// dropLog makes the next commit write a new log. The caller holds syncMu.
func (s *Store) dropLog() {
	if s.wal != nil {
		_ = s.wal.Close() // nothing in it is needed
		s.wal = nil
	}
}

// remove deletes files that nothing needs. The next Open gets any that stay.
func (s *Store) remove(names ...string) {
	for _, name := range names {
		if err := s.shared.fs.Remove(s.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.log.Warn("cannot remove a file", "error", err)
			s.noteUnremoved(name)
		}
	}
}
