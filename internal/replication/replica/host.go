package replica

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// Host is a replica's surroundings. No method may block, or call the replica.
type Host interface {
	// Now reads a clock that never steps. It sets timeouts only: no promise
	// rests on it.
	Now() time.Time
	// Send sends a request to the node m.Header().Asked, and reports false if
	// there is no connection. Urgent requests must not wait behind the others.
	// The reply, if one comes, goes to Replica.Receive.
	Send(m msg.Peer, urgent bool) bool
	// Go runs work, which uses the Log but not the replica, and afterwards runs
	// then as an event. The jobs of one queue run, and finish, in order.
	Go(q Queue, work, then func())
	// Pace charges for copied bytes, and says how long to wait before copying more.
	Pace(bytes int) time.Duration
}

// Queue is a series of jobs on the Log. Queues run side by side, so that a
// barrier never waits for an fsync or for repair.
type Queue uint8

// The queues.
const (
	Appends Queue = iota // appends, and short lookups that should see them
	Syncs                // fsyncs
	Urgent               // reads for a peer's barrier
	Bulk                 // reads for repair
	Queues               // how many there are
)

// Log is the replica's disk. *store.Store implements it, and documents it. Only
// End, State, Damage, Writable, Expire, the horizons, the boundary, HasSetAside and Whole are called outside a job.
type Log interface {
	AppendUnlessHeld(b *line.Batch, since int64) (held store.Held, fresh bool, err error)
	Writable() error
	Expire(horizon int64, others ...line.Horizon)
	Horizon() int64
	Horizons() line.Horizons
	HorizonOf(d line.Dataset) int64
	Boundary() *line.Boundary
	RaiseBoundary(to *line.Boundary)
	Sync() (line.Pos, error)
	End() line.Pos
	Lookup(ref line.BatchRef) (segment.Entry, error)
	Refs(after line.Pos, limit int) (entries []segment.Entry, upTo line.Pos, err error)
	Read(refs []line.BatchRef, maxBytes int) ([]*line.Batch, error)
	BatchTimes(past line.Pos, from int64, visit func(minTime int64)) (end line.Pos, err error)
	SaveState(state []byte)
	State() []byte
	Damage() error
	Discard(state []byte) error
	Discarded() (through line.Pos, bounded bool)
	HasSetAside() bool
	ReadSetAside(maxBytes int) ([]*line.Batch, error)
	Whole(through line.Pos) bool
	SegmentAfter(pos line.Pos) (store.SegmentInfo, bool)
	ReadSegment(info store.SegmentInfo, offset int64, maxBytes int) ([]byte, error)
	ClearedOf(info store.SegmentInfo) []deletion.ID
	Import(info store.SegmentInfo) (*store.Import, error)
}
