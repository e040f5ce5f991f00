// Package store keeps one replica's batches on disk, and searches them.
package store

import (
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment"
	"github.com/shardlight/shardlight/internal/vfs"
)

var (
	// ErrDamaged means that stored data is damaged. Until Discard is called,
	// Append, Find, Refs, Read and Snapshot all fail with it.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrBusy means that sealing has fallen behind. It passes by itself.
	ErrBusy = errors.New("the disk is behind")
	// ErrDiskFull means that the disk is too full to take new writes.
	ErrDiskFull = errors.New("the disk is nearly full")
	// ErrClosed means that the store was closed.
	ErrClosed = errors.New("the store is closed")
)

// HostConfig describes what all the stores of one process share.
type HostConfig struct {
	FS         vfs.FS // default vfs.OS
	Log        *slog.Logger
	Metrics    prometheus.Registerer
	CacheBytes int64 // the block cache; 0 means the default
	// Manual starts no goroutines and no timers: background work happens only in Store.Step.
	Manual bool
	// SealLines seals a memory table at this many lines, for tests; 0 leaves it to the table.
	SealLines int64
}

// Host is what the stores of one process share: a cache, workers and metrics.
type Host struct{}

// NewHost starts a host. Close it after its stores.
func NewHost(HostConfig) *Host { panic("not yet") }

// Close stops the workers.
func (h *Host) Close() {}

// Open opens or creates the store in dir. Damage does not fail it: check Store.Damage.
// onDamage (may be nil) is called, on any goroutine and with no lock held, when damage is found later.
func (h *Host) Open(dir string, onDamage func()) (*Store, error) { panic("not yet") }

// Store is one replica's directory. It is safe for concurrent use.
type Store struct{}

// Append adds a batch to the log in memory, unless it is there already, and
// returns its position. The batch is visible at once, and durable once Sync
// returns that position or a later one. The store keeps b.Payload.
func (s *Store) Append(b *line.Batch) (pos line.Pos, fresh bool, err error) { panic("not yet") }

// Writable reports whether senders' writes should be taken: nil, ErrDiskFull, ErrBusy or the last disk
// error. Append goes on accepting pulled batches well past that, so that searches outlive a full disk.
func (s *Store) Writable() error { panic("not yet") }

// Sync makes durable every batch and state given before the call, and returns the durable end.
// After an error nothing is lost from memory and no position changes: call it again later.
func (s *Store) Sync() (line.Pos, error) { panic("not yet") }

// End is the last position given out.
func (s *Store) End() line.Pos { panic("not yet") }

// Durable is the last position known to be on disk.
func (s *Store) Durable() line.Pos { panic("not yet") }

// Find returns a batch's position, or 0.
func (s *Store) Find(ref line.BatchRef) (line.Pos, error) { panic("not yet") }

// Refs lists up to limit batches past after, in log order, without payloads. They are all that the store
// holds in (after, upTo]; upTo is End if nothing is left. Retention and damage leave holes among positions.
func (s *Store) Refs(after line.Pos, limit int) (entries []segment.Entry, upTo line.Pos, err error) {
	panic("not yet")
}

// Read returns the batches for a prefix of refs, at least one, stopping once their payloads
// pass maxBytes. batches[i] is nil if the store does not hold refs[i].
func (s *Store) Read(refs []line.BatchRef, maxBytes int) (batches []*line.Batch, err error) {
	panic("not yet")
}

// SaveState replaces the replica's record. It is durable after the next Sync, and never
// survives a crash without every batch appended before it.
func (s *Store) SaveState(state []byte) { panic("not yet") }

// State returns the latest record, or nil.
func (s *Store) State() []byte { panic("not yet") }

// Damage returns nil, or an error that is ErrDamaged and says what is damaged.
func (s *Store) Damage() error { panic("not yet") }

// Discard ends ErrDamaged. In one durable step it drops what is damaged and replaces the replica's
// record with state, whose cursors must be reset. It does I/O and can fail; then call it again.
// Positions never move or go back while the store is open.
func (s *Store) Discard(state []byte) error { panic("not yet") }

// Expire lets the store delete batches that arrived before horizon (Unix nanoseconds).
func (s *Store) Expire(horizon int64) { panic("not yet") }

// Step does one piece of background work, and reports whether there was any.
func (s *Store) Step() (worked bool, err error) { panic("not yet") }

// Scrub reads and checks every file now.
func (s *Store) Scrub() error { panic("not yet") }

// Stats sums up a store.
type Stats struct {
	Lines, DiskBytes, MemoryBytes int64
	Segments                      int
	Disk                          vfs.Space
	// DiskLow is the early warning, which comes well before ErrDiskFull.
	DiskLow bool
}

// Stats is cheap enough for every heartbeat.
func (s *Store) Stats() Stats { panic("not yet") }

// Close syncs and closes the store. Snapshots stay whole until they are released.
func (s *Store) Close() error { panic("not yet") }

// Snapshot is a store's contents at one moment. It is safe for concurrent use.
type Snapshot struct{}

// Snapshot costs no I/O and about 100 ns. Take it in the same step as the barrier's verdict: one taken
// after a later Discard would lack lines.
func (s *Store) Snapshot() (*Snapshot, error) { panic("not yet") }

// End is the last position in the snapshot.
func (n *Snapshot) End() line.Pos { panic("not yet") }

// Scan merges every source. Close the scanner before Release.
func (n *Snapshot) Scan(p *segment.Plan, r segment.Range, descending bool) segment.Scanner {
	panic("not yet")
}

// Count adds to c the matches with from <= time < to.
func (n *Snapshot) Count(p *segment.Plan, from, to int64, c *segment.Counts) segment.Counter {
	panic("not yet")
}

// Fields is segment.Source's Fields over the whole store.
func (n *Snapshot) Fields(from, to int64, fn func(name string, lines int) bool) error {
	panic("not yet")
}

// Find returns a batch's position, or 0.
func (n *Snapshot) Find(ref line.BatchRef) (line.Pos, error) { panic("not yet") }

// Release must be called exactly once.
func (n *Snapshot) Release() { panic("not yet") }
