package ingest

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/write/survey"
)

const (
	// DefaultMemoryBytes holds the largest request with room to spare.
	DefaultMemoryBytes = 256 << 20
	// burstBytes is the memory that a quiet sender may be given ahead of a backlog.
	burstBytes = 4 << 20

	// maxWait ends a write whose caller set no earlier deadline.
	maxWait = time.Minute

	heartbeat = 500 * time.Millisecond
	// silentAfter is longer than a healthy link's silence, two heartbeats.
	silentAfter = 3 * heartbeat
	// maxQueuedBytes bounds what waits for one node. A third copy that finds no
	// room is left out, and that replica pulls it from its peers.
	maxQueuedBytes = 4 << 20
)

// Config is what a Writer needs.
type Config struct {
	Maps shardmap.Source
	// AwaitMarks, which may be nil, returns once Saved is durable.
	AwaitMarks func(context.Context)
	// GatewayID, unless 0, is as in shardmap.Gateway.
	GatewayID uint64
	// Saved, which may be nil, is shared with the gateway's searches.
	Saved    *replica.SavedMarks
	Security wire.Security
	Metrics  prometheus.Registerer
	Log      *slog.Logger
	// Now returns the cluster's time in Unix nanoseconds, or an error if ctx ends
	// before that is known. Nil means this machine's.
	Now func(ctx context.Context) (int64, error)
	// Vouch, which may be nil, returns nil once Maps has given out every change that was confirmed before the call.
	Vouch func(context.Context) error
	// Dir, unless it is empty, is the gateway's directory.
	Dir string
	// MemoryBytes bounds what Admit hands out. 0 means DefaultMemoryBytes.
	MemoryBytes int
}

// Writer drives a Router with real sockets and time.
type Writer struct {
	awaitMarks func(context.Context)
	now        func(context.Context) (int64, error)
	vouch      func(context.Context) error
	room       *fair.Semaphore
	pool       *wire.Pool
	metrics    *metrics
	began      time.Time
	layout     atomic.Pointer[shardmap.Map]
	mapped     chan struct{} // closed at the first map
	stop       context.CancelFunc
	ctx        context.Context // ends at Close
	tasks      sync.WaitGroup

	surveying  atomic.Pointer[progress]
	surveys    *survey.Shelf
	handedMaps sync.Map // by node

	// Unkeyed requests form one stream a process, so that ties between them
	// come back in the order of arrival.
	stream   [8]byte
	sequence atomic.Uint64

	mu          sync.Mutex
	router      *Router
	links       links
	stopSurvey  context.CancelFunc
	afterDelete deleteSurvey
	// ticker has slowed down if idle is set.
	ticker *time.Ticker
	idle   bool
}

// NewWriter connects to every node. The caller must Close it.
func NewWriter(config Config) *Writer {
	w := &Writer{room: fair.NewSemaphore(cmp.Or(config.MemoryBytes, DefaultMemoryBytes), burstBytes), began: time.Now(), mapped: make(chan struct{})}
	w.now = config.Now
	if w.now == nil {
		w.now = func(context.Context) (int64, error) { return time.Now().UnixNano(), nil }
	}
	w.vouch, w.awaitMarks = config.Vouch, config.AwaitMarks
	if w.vouch == nil {
		w.vouch = func(context.Context) error { return nil }
	}
	rand.Read(w.stream[:])
	w.metrics = newMetrics(config.Metrics, w.room)
	w.router = NewRouter(&w.links, nil)
	w.router.Saved, w.router.GatewayID = config.Saved, config.GatewayID
	w.router.OnRepeat = func(lines uint32) { w.metrics.repeated.Add(float64(lines)) }
	w.router.ShowMarks = func(node shardmap.NodeID, m *msg.ShowMarks) { w.links.tell(node, m) }
	w.router.TellHome = func(node shardmap.NodeID, m *msg.Diverting) { w.links.tell(node, m) }
	w.router.OnDivert = w.metrics.diverted.Inc
	w.pool = wire.NewPool(wire.PoolConfig{Security: config.Security, Lane: wire.Ingest, Handler: replies{w}, Heartbeat: heartbeat, Log: config.Log})
	w.ctx, w.stop = context.WithCancel(context.Background())
	w.ticker, w.stopSurvey = time.NewTicker(TickEvery), func() {}
	w.tasks.Go(func() { w.tick(w.ctx) })
	w.surveys = survey.Open(config.Dir)
	config.Maps.Subscribe(w.setMap)
	return w
}

// Close drops the connections. Writes still running must have had their
// contexts cancelled.
func (w *Writer) Close() {
	w.mu.Lock()
	w.stop() // under the lock, so that no survey starts afterwards
	w.mu.Unlock()
	w.tasks.Wait()
	w.pool.Close()
}

// Admit waits for room to hold a request of that many bytes, or returns ErrBusy
// when ctx ends. The caller releases the room after Write.
func (w *Writer) Admit(ctx context.Context, sender fair.Flow, bytes int) (release func(), err error) {
	release, ok := w.room.Acquire(ctx, sender, bytes)
	if !ok {
		w.metrics.observe(0, 0, ErrBusy)
		return nil, ErrBusy
	}
	return release, nil
}

// Write returns nil once every record is saved. It keeps trying until ctx ends.
func (w *Writer) Write(ctx context.Context, req Request) error {
	start := time.Now()
	err := w.write(ctx, req, start)
	if err == nil && w.awaitMarks != nil {
		saved := time.Now()
		w.awaitMarks(ctx)
		waitsOf(ctx).Marks.addSince(saved)
	}
	lines := 0
	for _, part := range req.AllParts() {
		lines += len(part.Records)
	}
	w.metrics.observe(lines, time.Since(start), err)
	return err
}

func (w *Writer) write(ctx context.Context, req Request, start time.Time) error {
	deadline := start.Add(maxWait)
	if d, ok := ctx.Deadline(); ok && d.Before(deadline) {
		deadline = d.Add(-2 * TickEvery) // in time to hear why the router gave up
	}
	select {
	case <-w.mapped:
	case <-ctx.Done():
		return Unsent{ErrUnavailable}
	}
	if len(req.Records)+len(req.Parts) == 0 {
		return nil
	}
	arrival, err := w.now(ctx)
	if err != nil {
		return Unsent{ErrUnavailable}
	}
	// Vouching comes after the dating. So a batch of a dataset that is being removed is either refused or before the horizon.
	if err := w.vouch(ctx); err != nil {
		return Unsent{err}
	}
	for _, part := range req.AllParts() {
		if name, exists := w.layout.Load().Settings.NumberedDataset(part.Dataset); name != "" && !exists {
			return Unsent{fmt.Errorf("the dataset %q has been removed", name)}
		}
	}

	// The fields below are guarded by w.mu. The request itself counts as one.
	pending, outcome := 1, make(chan error, 1)
	var failure error
	var mayBeStored atomic.Bool
	done := func(err error) {
		pending, failure = pending-1, cmp.Or(failure, err)
		// Before the request is divided by the new rules, each of its batches must have been stored or refused.
		if err != nil && !errors.Is(err, ErrMissedRules) || pending == 0 {
			select {
			case outcome <- failure:
			default:
			}
		}
	}
	req.Attempt = cmp.Or(req.Attempt, new(Attempt))
	req.Attempt.begin(w.freshID(), w.layout.Load())
	part, unless := 0, msg.Unless{Deletes: req.UnlessDeletes}
	if req.Rules != nil {
		unless.Ruled, unless.Rules = true, *req.Rules
	}
	batches := Batches(req, req.Attempt.ID)
	if req.KeepsText != (settings.Revision{}) {
		all := slices.Collect(batches)
		for _, b := range all {
			if err := w.keepText(ctx, &req, b); err != nil {
				return Unsent{err}
			}
		}
		batches = slices.Values(all)
	}
	for b := range batches {
		b.Arrival = arrival
		w.mu.Lock()
		pending++
		w.setIdle(false)
		w.router.StartUnless(unless, time.Since(w.began), deadline.Sub(w.began), b, func(err error) {
			if _, unsent := errors.AsType[Unsent](err); !unsent {
				mayBeStored.Store(true)
			}
			done(err)
		})
		part++
		w.mu.Unlock()
	}
	w.mu.Lock()
	done(nil)
	w.mu.Unlock()

	defer waitsOf(ctx).Nodes.addSince(time.Now())
	// The wait outlasts a sender that hangs up, or its batches would be in
	// memory without holding room.
	select {
	case err := <-outcome:
		if unsent, ok := errors.AsType[Unsent](err); ok && part > 1 && (mayBeStored.Load() || !errors.Is(err, ErrMissedRules)) {
			return unsent.Err // Another of its batches may have been sent.
		}
		return err
	case <-time.After(time.Until(deadline) + 2*TickEvery):
		return ErrBusy
	}
}

// CutOff reports whether no shard has two machines that this gateway hears.
func (w *Writer) CutOff() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	m := w.router.layout
	return m == nil || !slices.ContainsFunc(m.Shards[:m.Written()], func(s shardmap.Shard) bool { return m.TwoMachines(s.Members, w.links.Alive) })
}

func (w *Writer) freshID() (id line.BatchID) {
	copy(id[:], w.stream[:])
	binary.BigEndian.PutUint64(id[8:], w.sequence.Add(1)<<16)
	rand.Read(id[16:])
	return id
}

func (w *Writer) setMap(m *shardmap.Map) {
	w.mu.Lock()
	defer w.mu.Unlock()
	links := newLinks(w.pool, m) // under the lock, since a link may connect at once, and is greeted only then
	for i, old := range w.links.byNode {
		if node := shardmap.NodeID(i); links.of(node) != old {
			w.router.Disconnected(node)
		}
	}
	w.links = links
	w.router.SetMap(m)
	w.layout.Store(m)
	w.resurvey(m)
	select {
	case <-w.mapped:
	default:
		close(w.mapped)
	}
}

func (w *Writer) tick(ctx context.Context) {
	defer w.ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.ticker.C:
		}
		w.mu.Lock()
		w.router.Tick(time.Since(w.began))
		w.setIdle(len(w.router.flights) == 0)
		w.mu.Unlock()
	}
}

// setIdle spares a gateway with no batch in flight most of its ticks. The caller holds mu.
func (w *Writer) setIdle(idle bool) {
	switch {
	case idle && !w.idle:
		w.ticker.Reset(heartbeat)
	case !idle && w.idle:
		w.ticker.Reset(TickEvery)
	}
	w.idle = idle
}

// replies feeds the router from the connections.
type replies struct{ *Writer }

func (w replies) Handle(c *wire.Conn, id uint64, m msg.Message) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if node, ok := w.links.nodeAt[c.Link()]; ok {
		w.router.Reply(time.Since(w.began), node, id, m)
	}
}

func (w replies) Closed(c *wire.Conn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if node, ok := w.links.nodeAt[c.Link()]; ok {
		w.router.Disconnected(node)
	}
}
