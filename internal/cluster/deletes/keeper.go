// Package deletes carries the records of deletes around a cluster.
//
// Every node keeps every record, so a deleted line stays deleted on whichever shard a retry,
// a pull or a restore brings it to. A delete takes effect in three steps:
//
//  1. A gateway gives the record to the nodes, which store it and do not use it yet.
//  2. Control lists it in the map, and gives every shard an epoch that demands it.
//  3. Two members of each shard store that epoch. From then on no replica that lacks the record answers.
//
// A gateway then folds runs of older records into volumes, of which members keep only a summary in memory.
//
// A node that was away fetches the records that its map lists from any other node, or from control.
package deletes

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Dir, within a member's directory or a backup, has one file for each record, named by its ID.
const Dir = "deletions"

const retryAfter = 500 * time.Millisecond

var errAbsent = errors.New("it has no record of that delete")

// KeySource has a member's keys, as its credentials do. They may change while it runs.
type KeySource interface{ DeleteKeys() [][32]byte }

// Keeper holds a node's or a control member's records, in memory and on its disk.
type Keeper struct {
	dir     string
	sources Sources
	keys    KeySource
	log     *slog.Logger
	wake    chan struct{}
	// writing makes files one at a time, since two for one record would share a temporary name.
	writing sync.Mutex

	mu      sync.Mutex
	layout  *shardmap.Map
	records map[deletion.ID]*deletion.Record
	stored  map[deletion.ID]bool
	// refused are the records that could not be fetched, or unlocked.
	refused map[deletion.ID]bool
	// tidied are the volumes whose members have been dropped.
	tidied map[deletion.ID]bool
}

// NewKeeper returns the keeper for a member's directory.
func NewKeeper(dir string, sources Sources, keys KeySource, log *slog.Logger) *Keeper {
	return &Keeper{
		dir: dir, sources: sources, keys: keys, log: log, wake: make(chan struct{}, 1),
		records: map[deletion.ID]*deletion.Record{}, stored: map[deletion.ID]bool{}, refused: map[deletion.ID]bool{}, tidied: map[deletion.ID]bool{},
	}
}

// WriteFile durably writes a record under a member's directory or a backup's.
func WriteFile(dir string, r *deletion.Record) error {
	if err := vfs.OS.MkdirAll(filepath.Join(dir, Dir)); err != nil {
		return err
	}
	data, err := r.Load()
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(vfs.OS, filepath.Join(dir, Dir, r.ID().String()), data)
}

// ReadFile is the inverse of WriteFile.
func ReadFile(dir string, id deletion.ID) (*deletion.Record, error) {
	data, err := vfs.ReadFile(vfs.OS, filepath.Join(dir, Dir, id.String()))
	if err != nil {
		return nil, err
	}
	return decodeAs(id, data)
}

// Open decodes a record, and unlocks it.
func Open(data []byte, keys KeySource) (*deletion.Record, error) {
	r, err := deletion.Decode(data)
	if err != nil {
		return nil, err
	}
	return r.Unlock(keys.DeleteKeys())
}

func decodeAs(id deletion.ID, data []byte) (*deletion.Record, error) {
	r, err := deletion.Decode(data)
	if err != nil || r.ID() != id {
		return nil, deletion.ErrDamaged
	}
	return r, nil
}

// Store makes a record durable. If that fails the record is still held in memory, so that a full disk stops no search.
func (k *Keeper) Store(r *deletion.Record) error {
	k.hold(r, false)
	err := k.write(r)
	k.hold(r, err == nil)
	return err
}

func (k *Keeper) write(r *deletion.Record) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	return WriteFile(k.dir, r)
}

// hold keeps a record in memory, and returns the one copy that is used from then on.
func (k *Keeper) hold(r *deletion.Record, stored bool) *deletion.Record {
	k.mu.Lock()
	defer k.mu.Unlock()
	if held := k.records[r.ID()]; held == nil || held.Locked() {
		k.records[r.ID()] = r
	}
	k.stored[r.ID()] = k.stored[r.ID()] || stored
	if held := k.records[r.ID()]; k.stored[r.ID()] && held.Bytes() != nil {
		k.records[r.ID()] = k.shelve(held)
	}
	return k.records[r.ID()]
}

// get returns a record, from the disk if need be, or nil. A damaged file counts as none, and is replaced.
func (k *Keeper) get(id deletion.ID) (r *deletion.Record, stored bool) {
	k.mu.Lock()
	r, stored = k.records[id], k.stored[id]
	k.mu.Unlock()
	if r != nil {
		return r, stored
	}
	r, err := ReadFile(k.dir, id)
	if err != nil {
		return nil, false
	}
	return k.hold(r, true), true
}

// unlock returns a held record with its rule. If that fails, it returns the record as it is.
func (k *Keeper) unlock(r *deletion.Record) (*deletion.Record, error) {
	if r == nil || !r.Locked() {
		return r, nil
	}
	unlocked, err := r.Unlock(k.keys.DeleteKeys())
	if err != nil {
		return r, err
	}
	return k.hold(unlocked, false), nil
}

// Follow has Run get the records that a map lists. It never blocks.
func (k *Keeper) Follow(m *shardmap.Map) {
	k.mu.Lock()
	k.layout = m
	k.mu.Unlock()
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

// Held returns a map's deletes, up to the first whose record is absent or locked. It may read the disk.
func (k *Keeper) Held(m *shardmap.Map) deletion.Set { return m.ApplicableDeletions(k.recordOf) }

// recordOf returns what to apply for a delete, or nil if the member has to wait for its record or its key.
func (k *Keeper) recordOf(d shardmap.Deletion) *deletion.Record {
	r := new(deletion.Record)
	if d.HasRecord() {
		r, _ = k.get(d.ID)
		r, _ = k.unlock(r) // Run reports it.
	}
	if d.Lost && (r == nil || r.IsVolume() && r.Locked()) {
		r = deletion.StandIn(d.Count())
	}
	if r == nil || r.Locked() && !d.Lost {
		return nil
	}
	return r.WithHorizon(d.Horizon)
}

// Lacking lists the records that the member needs, and that no other has given it when asked, or that it cannot unlock. It never waits for the disk.
func (k *Keeper) Lacking() (ids []deletion.ID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.layout == nil {
		return nil
	}
	for _, d := range k.layout.Deletions {
		if r := k.records[d.ID]; d.NeedsRecord() && k.refused[d.ID] && (r == nil || r.Locked()) {
			ids = append(ids, d.ID)
		}
	}
	return ids
}

// Run fetches and stores the records that are lacking, until ctx ends. It calls fetched whenever more may be held.
func (k *Keeper) Run(ctx context.Context, fetched func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.wake:
		}
		for warned := false; ctx.Err() == nil; sleep.For(ctx, retryAfter) {
			err := k.catchUp(ctx, fetched)
			if warned {
				fetched() // a gateway may have given the record meanwhile
			}
			if err == nil {
				break
			}
			if !warned && ctx.Err() == nil {
				k.log.Warn("cannot get, store or read the record of a delete, and will keep trying", "error", err)
			}
			warned = true
		}
	}
}

func (k *Keeper) catchUp(ctx context.Context, fetched func()) (failures error) {
	k.mu.Lock()
	m := k.layout
	k.mu.Unlock()
	for _, d := range m.Deletions {
		if d.NeedsRecord() {
			failures = cmp.Or(failures, k.obtain(ctx, m, d.ID, fetched))
		}
	}
	// A record may have been given up only for want of its key. Its list needs none, and hides the same lines here as elsewhere.
	for _, d := range m.Deletions {
		if d.Lost && !k.wasRefused(d.ID) {
			_ = k.obtain(ctx, m, d.ID, fetched) // The cluster goes on without it.
		}
	}
	k.dropFolded(m)
	return failures
}

// obtain fetches, stores and unlocks a record, as far as that is still to do.
func (k *Keeper) obtain(ctx context.Context, m *shardmap.Map, id deletion.ID, fetched func()) (err error) {
	r, stored := k.get(id)
	if r == nil {
		r, err = k.sources.Fetch(ctx, m, id)
		if err != nil {
			k.noteRefused(id)
			return err
		}
		k.hold(r, false)
		fetched()
	}
	if !stored {
		err = k.Store(r)
	}
	if _, locked := k.unlock(r); locked != nil {
		k.noteRefused(id)
		return errors.Join(err, locked)
	}
	return err
}

func (k *Keeper) wasRefused(id deletion.ID) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.refused[id]
}

func (k *Keeper) noteRefused(id deletion.ID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.refused[id] = true
}

// Handler answers DeletionRecord and AskDeletion, and passes on the rest.
func (k *Keeper) Handler(next wire.Handler) wire.Handler { return handler{next, k} }

type handler struct {
	wire.Handler
	keeper *Keeper
}

// Handle leaves the disk to a goroutine, since a connection's reader must not wait for it.
func (h handler) Handle(c *wire.Conn, id uint64, m msg.Message) {
	reply := func(m msg.Message, err error) {
		if err != nil {
			m = &msg.Error{Text: err.Error()}
		}
		_ = c.Send(id, m) // The caller asks again.
	}
	switch m := m.(type) {
	case *msg.DeletionRecord:
		data := bytes.Clone(m.Data)
		go func() { reply(h.store(data)) }()
	case *msg.AskDeletion:
		go func() { reply(h.give(m.ID)) }()
	default:
		h.Handler.Handle(c, id, m)
	}
}

func (h handler) store(data []byte) (msg.Message, error) {
	r, err := Open(data, h.keeper.keys)
	if err != nil {
		return nil, err
	}
	return new(msg.DeletionStored), h.keeper.Store(r)
}

func (h handler) give(id deletion.ID) (msg.Message, error) {
	r := h.keeper.onDisk(id)
	if r == nil {
		return nil, errAbsent
	}
	return &msg.DeletionRecord{Data: r.Bytes()}, nil
}
