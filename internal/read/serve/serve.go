// Package serve is a storage node's side of a search.
//
// Each request stands alone and gets exactly one final reply. It takes a
// snapshot and becomes a Job, which workers run a millisecond at a time, cheap
// searches first. The read barrier runs meanwhile, and the reply waits for it. A scan replies once it has
// spent its credit or its slice of time, so a node never works far ahead of a
// gateway that has lost interest. A match that takes far longer than a step
// pauses, to let others run, and stops there once no reply is wanted. A
// search over many segments also gets helpers, on processors that would be idle.
// Type workers has an example.
//
// When a search may come back for more, its snapshot is parked for a moment,
// which spares the next round the barrier. That is only a cache: it expires by
// itself, and no message is needed to clear it.
package serve

import (
	"cmp"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// Replicas is what the server needs of its node.
type Replicas interface {
	// Read runs a shard's barrier without blocking, and calls done once, within
	// the budget. The barrier checks the searches' evidence of rollbacks. The store
	// is nil if the node has none for the shard. If the verdict takes time, Read may call waits, which returns before done is called.
	Read(shard line.ShardID, searches []*msg.Ask, budget time.Duration, waits func(*store.Store), done func(*store.Store, replica.Verdict))
}

// Job is the work of one request. Its methods run on one worker at a time.
type Job interface {
	// Step works for about a millisecond, and returns the reply if it is ready.
	// The server fills in the reply's Answer.
	Step() (msg.Reply, error)
	// Close is called once, after the reply is sent or the request dropped.
	Close()
}

// Config describes a Server.
type Config struct {
	Replicas Replicas
	Metrics  prometheus.Registerer
	Log      *slog.Logger
	// Jobs starts the work of a request that is not a scan or a count, or
	// returns nil if it does not know the request. The snapshot outlives the Job.
	// The LogMapping is set only for a msg.Tail or msg.FindPassed. A Job that matches lines must use the Pause.
	Jobs func(msg.Request, *store.Snapshot, replica.LogMapping, query.Pause) Job
	// Relay, if set, takes the messages that are for the other nodes of this node's sector.
	Relay wire.Handler
	Stall Stall
	// CellBytes is the memory that running statistics share. As much again keeps their cells between pages.
	CellBytes int
	// RepeatBytes is the memory for what repeated queries have found. Half as much again keeps gateways' dictionaries.
	RepeatBytes int64
	// Warming, if set, reports whether the node is still reading its newest segments from the disk.
	Warming func() bool
	// Spare, if set, reports whether the processors have time for other replicas' searches. It must not block.
	Spare func() bool
	// After, if set, takes the place of time.AfterFunc for barriers that are put off. Only the simulation sets it.
	After func(time.Duration, func())
}

// RepeatBytes returns a Config.RepeatBytes that suits the process's memory limit. A node of 4 GB gets 96 MiB, which holds some thousands of dashboards' queries.
func RepeatBytes() int64 {
	const share, least, most = 32, 8 << 20, 512 << 20
	return min(max(debug.SetMemoryLimit(-1)/share, least), most)
}

// Server is the wire.Handler of a node's search lane.
type Server struct {
	config   Config
	metrics  *metrics
	plans    planCache
	lists    diversionCache
	notices  notices
	datasets datasetCache
	parking  parking
	workers  workers

	mu      sync.Mutex
	pending map[requestID]*request

	largeCounts, maySuspend, awaitsArchive semaphore
	cells                                  cellMemory
	// scanBytes is the memory of the lines that open scans hold.
	scanBytes atomic.Int64
	// tallyBytes is the memory of the tallies that sessions keep.
	tallyBytes atomic.Int64
	// searchedAt is when the last request came that somebody waits for, as nobody does for a tail's or a stream's.
	searchedAt atomic.Pointer[time.Time]
	numberings segment.Numberings
	strayless  segment.Strayless

	dictionaries dictionaries
}

// maxPending bounds the unanswered requests. A node that is this far behind
// would answer few more in time, so it refuses them.
const maxPending = 4096

// New returns a server, which the caller must Close.
func New(config Config) *Server {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	s := &Server{config: config, metrics: newMetrics(config.Metrics), pending: map[requestID]*request{}}
	s.cells.bytes = cmp.Or(config.CellBytes, defaultCellBytes)
	s.plans.room, s.dictionaries.room = config.RepeatBytes, int(config.RepeatBytes/2)
	s.workers.arrivals.after = config.After
	s.workers.start()
	return s
}

// Close drops all work and releases every snapshot.
func (s *Server) Close() {
	s.workers.close()
	s.parking.close()
}

// Searched reports whether somebody has waited for a search in the last second.
func (s *Server) Searched() bool {
	at := s.searchedAt.Load()
	return at != nil && time.Since(*at) < time.Second
}

// Handle takes one message from a gateway.
func (s *Server) Handle(c *wire.Conn, id uint64, m msg.Message) {
	switch m := m.(type) {
	case msg.Request:
		s.accept(c, id, m)
	case *msg.Cancel:
		s.mu.Lock()
		r := s.pending[requestID{sessionID{c, id, m.Shard}, m.Serial}]
		s.mu.Unlock()
		if r != nil {
			r.refuse(cancelled, "cancelled")
		}
		s.parking.drop(sessionID{c, id, m.Shard})
	case *msg.Relayed:
		if s.config.Relay != nil {
			s.config.Relay.Handle(c, id, m)
		}
	case *msg.Clock:
		_ = c.SendNow(id, &msg.Clock{UnixNano: time.Now().UnixNano()}) // the gateway sees a closed connection
	}
}

// Closed drops a connection's requests.
func (s *Server) Closed(c *wire.Conn) {
	if s.config.Relay != nil {
		s.config.Relay.Closed(c)
	}
	s.parking.dropAll(c)
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, r := range s.pending {
		if id.conn == c {
			r.stop()
			delete(s.pending, id)
		}
	}
}

func (s *Server) accept(c *wire.Conn, id uint64, m msg.Request) {
	ask := m.Asking()
	r := &request{server: s, id: requestID{sessionID{c, id, ask.Shard}, ask.Serial}, message: m, arrival: time.Now()}
	if ask.Standby {
		return
	}
	if ask.Expected > 0 {
		s.searchedAt.Store(new(r.arrival))
	}
	s.mu.Lock()
	s.pending[r.id] = r
	full := len(s.pending) > maxPending
	s.mu.Unlock()
	switch {
	case full:
		r.refuse(refused, "too many searches are waiting")
	case s.workers.queue.full(ask):
		r.finish(refused, &msg.ReadRefused{Reason: "the node has no time for the search", Full: true})
		c.FlushNow()
	case ask.Datasets == "":
		r.refuse(refused, "the request names no dataset")
	case s.config.Stall.strikes():
		time.AfterFunc(s.config.Stall.For, func() { s.begin([]*request{r}) })
	default:
		arrived, _ := c.Value.([]*request)
		c.Value = append(arrived, r)
		if arrived == nil {
			c.Defer(func() {
				arrived := c.Value.([]*request)
				c.Value = nil
				formParty(arrived)
				s.begin(arrived)
			})
		}
	}
}
