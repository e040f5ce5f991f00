// Package store keeps one replica's batches on disk, and searches them.
//
// A store is a log of batches, numbered by arrival. The oldest are in
// immutable segment files and the newest in memory tables:
//
//	positions   1 ...... 900 | 901 .. 980 | 981 ... 1000 | 1001 .. 1007
//	            000012.seg     000013.seg   frozen table   active table
//	                                        '--- also in the file "log" ---'
//
// The file "log" is the only thing that is ever committed to. It records the
// unsealed batches, the list of segments, the masked batches and the replica's state,
// in the order they changed, so whatever a crash leaves is a state that the store once had.
// In particular the replica's cursors never outlive the batches they cover.
//
// Memory is the truth while the store is open. After a failed write or sync the
// store trusts nothing in the log, and writes a new one from memory.
//
// Damage stops the store: it answers nothing until the replica has called
// Discard, and so cannot pass for whole while it lacks a batch.
package store

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/bounded"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store/wal"
)

var (
	// ErrDamaged means that stored data is damaged. Until Discard is called,
	// Append, Sync, Find, Refs, Read and Snapshot all fail with it.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrBusy means that background work is in the way. It passes by itself.
	ErrBusy = errors.New("the disk is behind")
	// ErrDiskFull means that the disk is too full to take new writes.
	ErrDiskFull = errors.New("the disk is nearly full")
	// ErrBadBatch means that a batch itself is malformed, so that no store would take it.
	ErrBadBatch = errors.New("the batch is malformed")
	// ErrClosed means that the store was closed.
	ErrClosed = errors.New("the store is closed")
)

// Frozen tables wait in memory to be sealed. Senders are held back at
// busyTables, and the room up to maxTables is for batches that searches need.
const (
	busyTables = 3
	maxTables  = 5
)

// fullPayloadBytes of batches also make a table full. They stay in memory and in the log until
// it is sealed, and each has its own copy of a long value that the table keeps once.
const fullPayloadBytes = 24 << 20

// Store is one replica's directory. It is safe for concurrent use.
type Store struct {
	shared    *Shared
	dir       string
	log       *slog.Logger
	onDamage  func()
	done      chan struct{}  // closed by Close
	jobs      sync.WaitGroup // background goroutines
	names     segment.NameCache
	coldMasks bounded.Map[string, coldMask] // of the archive's segments, by name
	searches  atomic.Int64                  // counts the searches of its snapshots, and is halved at each seal

	// Locks are taken in this order. Only mu is never held across I/O.
	appendMu sync.Mutex // the right to add to the log, or to freeze a table
	sealMu   sync.Mutex // the right to seal
	mergeMu  sync.Mutex // the right to merge
	syncMu   sync.Mutex // the right to write the log file
	mu       sync.Mutex

	memtable *segment.Memtable // the active table's; under appendMu
	freezeAt float64           // the fullness at which to freeze it; under appendMu
	appends  appendRun         // under appendMu
	wal      *wal.Writer       // nil if the log must be rewritten; under syncMu
	// droppedMerges counts those that rushes have ended in a row; under mergeMu
	droppedMerges int
	// headroomBytes is the room to keep allocated beyond the log's end.
	headroomBytes int64

	view   *view // nil once closed
	active table
	state  []byte
	// horizon is the default dataset's, and horizons are the others'.
	horizon  int64
	horizons line.Horizons
	// foldedRetentions is as SetFoldedRetentions was given it.
	foldedRetentions map[line.Dataset]int64
	slack            map[line.Dataset]int64 // see noteSlack
	mask             *segment.Mask          // the copies that later ones have replaced, or nil
	boundary         *line.Boundary         // or nil
	archive          *cold.Shard            // or nil
	nextFile         uint64
	closing          bool
	awaitsCalm       bool // a timer will look for the merges that a rush has put off

	durable        line.Pos
	logBytes       int64
	stateDirty     bool
	manifestDirty  bool
	loggedHorizons line.Horizons         // as of the last commit
	loggedBoundary *line.Boundary        // likewise
	unloggedMask   []segment.MaskedBatch // what the mask has gained since the last commit
	obsolete       []string              // files to remove after the next commit
	diskErr        error                 // why the last commit failed
	damage         error
	lostThrough    line.Pos // the last position in anything found damaged, or unknownExtent
	unreadable     []string // segments that would not open, for Discard to quarantine
	aside          setAside

	hidden   *segment.Hidden   // the deleted lines, or nil
	progress deletion.Progress // how far the rules of deletes have been applied
	// unchecked is the position after which every batch was appended, and so blanked, under the deletes that are hidden now.
	unchecked line.Pos
	unremoved map[string]bool // files that could not be removed
	// erasure is the progress in removing deleted lines from the files. It is nil if there are no deletes.
	erasure *erasure
	// imports counts the imports that are under way.
	imports int

	sealing, merging, erasing job
	conversion                conversion
	idle                      *time.Timer
}

// table is a memory table, with the batches from which to rewrite the log.
type table struct {
	source       segment.Source
	batches      []*line.Batch
	recent       []RecentBatch // begins with those of earlier tables
	payloadBytes int64
	minArrival   int64
	fullness     float64 // 1 is full
}

func (t *table) last() line.Pos { return t.source.Info().Last }

func (s *Store) path(name string) string { return filepath.Join(s.dir, name) }

// usable returns why the store answers nothing, if so. The caller holds mu.
func (s *Store) usable() error {
	if s.view == nil {
		return ErrClosed
	}
	return s.damage
}

// Append adds a batch to the log in memory, unless a copy that arrived no earlier is there
// already, and returns its position. It masks any earlier copy. The batch is visible at once,
// and durable once Sync returns that position or a later one. The store keeps b.Payload.
func (s *Store) Append(b *line.Batch) (pos line.Pos, fresh bool, err error) {
	held, fresh, err := s.AppendUnlessHeld(b, b.Arrival)
	return held.Pos, fresh, err
}

// Held says where a store has a batch, and when that copy arrived.
type Held struct {
	Pos     line.Pos
	Arrival int64
}

// AppendUnlessHeld is Append, but also makes do with an earlier copy if that arrived from since on, and has not expired.
func (s *Store) AppendUnlessHeld(b *line.Batch, since int64) (_ Held, fresh bool, err error) {
	s.appendMu.Lock()
	defer s.appendMu.Unlock()
	if !s.shared.manual && s.shared.searched.recent() {
		s.appends.pause()
		defer s.appends.end()
	}
	snap, err := s.Snapshot()
	if err != nil {
		return Held{}, false, err
	}
	defer snap.Release()
	held, err := snap.Lookup(b.BatchRef)
	if err != nil || held.Pos != 0 && s.standsFor(&held, b, since) {
		return Held{held.Pos, held.Arrival}, false, err
	}
	var replaced []segment.MaskedBatch
	if held.Pos != 0 {
		replaced = append(replaced, maskOf(&held))
	}
	if len(snap.view.frozen) >= maxTables {
		return Held{}, false, ErrBusy
	}
	b, err = segment.Blanked(b, snap.Deleted())
	if errors.Is(err, deletion.ErrUnavailable) {
		return Held{}, false, fmt.Errorf("%w: %w", ErrBusy, err)
	}
	if err == nil {
		err = s.add(b, replaced...)
	}
	if err != nil {
		return Held{}, false, fmt.Errorf("%w: %w", ErrBadBatch, err)
	}
	if snap.Deleted().Removes(b) { // It was on its way when the delete came.
		s.mu.Lock()
		s.eraseAgain()
		s.mu.Unlock()
	}
	if b.Dataset != line.Receipts {
		s.shared.metrics.appendedLines.Add(float64(b.Lines))
	}
	return Held{snap.End() + 1, b.Arrival}, true, nil
}

// add puts a batch at the end of the active table, and masks others in the same step. The caller holds appendMu.
func (s *Store) add(batch *line.Batch, replaced ...segment.MaskedBatch) error {
	b := *batch
	if err := s.memtable.Add(s.End()+1, &b); err != nil {
		return err
	}
	source, span := s.memtable.Snapshot(), s.memtable.LastSpan()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.maskBatches(replaced)
	active := &s.active
	active.source, active.batches = source, append(active.batches, &b)
	active.noteRecent(&b, span)
	active.payloadBytes += int64(len(b.Payload))
	active.minArrival = min(active.minArrival, b.Arrival)
	active.fullness = max(s.memtable.Fullness(), float64(active.payloadBytes)/fullPayloadBytes) / s.shared.tableShare()
	if limit := s.shared.sealLines; limit > 0 {
		active.fullness = max(active.fullness, float64(source.Info().Lines)/float64(limit))
	}
	if active.fullness >= s.freezeAt {
		s.freezeAt = 1
		s.retireActive()
	}
	s.noteIfOutrun()
	s.watchIdle()
	return nil
}

// freeze hands everything in memory over to be sealed. The caller holds appendMu and mu.
func (s *Store) freeze() {
	if len(s.active.batches) == 0 {
		return
	}
	s.freezeAt = s.shared.firstFullness()
	s.retireActive()
}

// retireActive makes the active table the last of the frozen ones. The caller holds appendMu and mu.
func (s *Store) retireActive() {
	s.setView(s.view.files, append(slices.Clip(s.view.frozen), s.active))
	s.startTable(s.active.last() + 1)
	s.noteIfOutrun()
	s.start(&s.sealing)
}

func (s *Store) startTable(first line.Pos) {
	if s.memtable == nil {
		s.memtable = segment.NewMemtable(first)
	} else {
		s.memtable.Close()
		s.memtable = s.memtable.Next(first)
	}
	s.active = table{source: s.memtable.Snapshot(), recent: s.active.recent, minArrival: math.MaxInt64}
}

// Writable reports whether senders' writes should be taken: nil, ErrDiskFull,
// ErrBusy or the last disk error. Append goes on accepting pulled batches well
// past that, so that searches outlive a full disk.
func (s *Store) Writable() error {
	full := isFull(s.shared.space(s.dir))
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.usable() != nil:
		return s.usable()
	case full:
		return ErrDiskFull
	case s.diskErr != nil:
		return s.diskErr
	case len(s.view.frozen) < busyTables:
		return nil
	case s.sealing.err != nil:
		return s.sealing.err
	}
	return ErrBusy
}

// End is the last position given out.
func (s *Store) End() line.Pos {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.active.last()
}

// Durable is the last position known to be on disk.
func (s *Store) Durable() line.Pos {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.durable
}

// SaveState replaces the replica's record. It is durable after the next Sync,
// and never survives a crash without every batch appended before it.
func (s *Store) SaveState(state []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state, s.stateDirty = slices.Clone(state), true
}

// State returns the latest record, which the caller must not change. It is nil
// in a new store, and can be nil beside many batches if the log was damaged.
func (s *Store) State() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.state
}

// Close syncs and closes the store. Snapshots stay whole until they are released.
func (s *Store) Close() error {
	s.mu.Lock()
	if s.closing {
		s.mu.Unlock()
		return ErrClosed
	}
	s.closing = true
	close(s.done)
	if s.idle != nil {
		s.idle.Stop()
	}
	s.mu.Unlock()
	s.shared.forget(s)
	s.jobs.Wait()
	s.mergeMu.Lock()
	s.conversion.abandon()
	s.mergeMu.Unlock()

	s.appendMu.Lock()
	defer s.appendMu.Unlock()
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	var err error
	if s.Damage() == nil {
		err = s.commit()
	}
	if s.wal != nil {
		// An empty record proves that the one before it is not a torn tail.
		err = errors.Join(err, s.wal.Append(func(dst []byte) []byte { return dst }), s.wal.Close())
		s.wal = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	closeFiles(s.view.release())
	s.view = nil
	return err
}
