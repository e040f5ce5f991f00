package sim

import (
	"slices"
	"strconv"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/replica"
	"github.com/shardlight/shardlight/internal/serve"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/store"
	"github.com/shardlight/shardlight/internal/wire"
)

// node is a storage machine.
type node struct {
	site
	disk
	id  shardmap.NodeID
	run *nodeRun // the latest
}

// nodeRun is one run of a node's program.
type nodeRun struct {
	*process
	node   *node
	stores *store.Host
	server *serve.Server
	agent  agent
	layout *shardmap.Map
	slots  []*slot // by shard; nil if not open
	peers  map[peerLane]*link
}

type peerLane struct {
	id   shardmap.NodeID
	lane wire.Lane
}

func shardDir(shard line.ShardID) string { return "shards/" + strconv.Itoa(int(shard)) }

func (w *world) startNode(n *node) {
	if n.running() || n.destroyed {
		return
	}
	r := &nodeRun{process: n.launch(w), node: n, slots: make([]*slot, w.plan.shards), peers: map[peerLane]*link{}}
	n.run, r.accept = r, r.acceptConnection
	n.files.SetHook(r.beforeDiskOp)
	r.stores = store.NewHost(store.HostConfig{
		FS: n.files, Manual: true, SealLines: w.plan.sealLines, CacheBytes: w.plan.cacheBytes, Log: w.logger(n.name),
	})
	r.server = serve.New(serve.Config{Replicas: r, Log: w.logger(n.name)})
	w.cleanups = append(w.cleanups, r.server.Close)
	r.agent.start(r.process, n.id, r.reports, r.follow)
	if n.savedMap != nil {
		r.follow(n.savedMap)
	}
}

// follow opens and deletes replicas to match a map.
func (r *nodeRun) follow(m *shardmap.Map) {
	if r.dead || r.layout != nil && m.Version < r.layout.Version {
		return
	}
	r.layout, r.node.savedMap = m, m
	for i, shard := range m.Shards {
		held := shard.Holds(r.node.id)
		switch s := r.slots[i]; {
		case s == nil:
			if _, err := r.node.files.List(shardDir(shard.ID)); held || err == nil {
				r.open(shard)
			}
		case s.replica != nil && !s.closing:
			s.event(func() {
				s.replica.Configure(shard)
				s.replica.Expire(m.Horizon)
			})
			if s.store.Expire(m.Horizon); m.Horizon > 0 {
				s.maintain()
			}
			if !held && !s.replica.Shard().Holds(r.node.id) {
				s.close(func() { r.delete(s) })
			}
		}
	}
}

func (r *nodeRun) open(shard shardmap.Shard) {
	s := &slot{run: r, shard: shard.ID}
	r.slots[shard.ID] = s
	r.after(r.diskTime(), func() {
		if err := s.open(shard); err != nil {
			r.w.tracef("%s cannot open shard %d: %v", r.site.name, shard.ID, err)
			s.report.Failing = true
			r.after(2*time.Second, func() { r.forget(s) })
			return
		}
		r.follow(r.layout)
	})
}

func (r *nodeRun) delete(s *slot) {
	r.w.took("a retired replica is deleted")
	_ = s.run.node.files.RemoveAll(shardDir(s.shard)) // if that fails, it is opened and deleted again
	r.forget(s)
}

func (r *nodeRun) forget(s *slot) {
	r.slots[s.shard] = nil
	r.follow(r.layout)
}

// stop ends the process cleanly.
func (r *nodeRun) stop() {
	left := 1
	closed := func() {
		if left--; left == 0 {
			r.die(true)
			r.node.files = r.node.files.Clone()
		}
	}
	for _, s := range r.openSlots() {
		left++
		s.close(closed)
	}
	closed()
}

func (r *nodeRun) slot(shard line.ShardID) *slot {
	if s := r.slots[shard]; s != nil && s.replica != nil && !s.closing {
		return s
	}
	return nil
}

func (r *nodeRun) openSlots() []*slot {
	return slices.DeleteFunc(slices.Clone(r.slots), func(s *slot) bool { return s == nil || r.slot(s.shard) == nil })
}

func (r *nodeRun) reports() (reports []shardmap.Report) {
	for _, s := range r.slots {
		if s != nil && !s.closing && (s.replica != nil || s.report.Failing) {
			s.report.Shard = s.shard
			reports = append(reports, s.report)
		}
	}
	return reports
}

// absence says why there is no slot for a shard.
func (r *nodeRun) absence(shard line.ShardID) msg.Reason {
	if r.layout != nil && !r.layout.Shards[shard].IsMember(r.node.id) {
		return msg.ReasonNotMember
	}
	return msg.ReasonUnproven
}

func (r *nodeRun) acceptConnection(lane wire.Lane, e *end) {
	switch lane {
	case wire.Search:
		conn := wire.AcceptFake(r.server, e.sendFromAnyGoroutine)
		e.onClose = conn.Break
		e.onMessage = func(id uint64, m msg.Message) {
			if _, ok := m.(*msg.Clock); ok { // the bubble has one wall clock for all
				e.send(id, &msg.Clock{UnixNano: r.w.wall(r.site)})
				return
			}
			deliver := func() {
				if !e.closed {
					conn.Deliver(id, m)
					r.work()
				}
			}
			if _, ok := m.(msg.Request); ok && r.w.plan.stalls && !r.w.healing && r.w.oneIn(5) {
				r.after(r.w.upTo(time.Second), deliver)
			} else {
				deliver()
			}
		}
	case wire.Ingest:
		e.onMessage = func(id uint64, m msg.Message) { r.write(m.(*msg.Write), func(m msg.Message) { e.send(id, m) }) }
	default:
		e.onMessage = func(id uint64, m msg.Message) {
			r.answer(m.(msg.Peer), lane == wire.Peer, func(m msg.Message) { e.send(id, m) })
		}
	}
}

func (r *nodeRun) write(m *msg.Write, reply func(msg.Message)) {
	s := r.slot(m.Shard)
	if s == nil {
		reply(&msg.Refuse{Reason: r.absence(m.Shard)})
		return
	}
	s.event(func() {
		s.replica.Write(&m.Batch, func(answer msg.Message) {
			reply(answer)
			if _, ok := answer.(*msg.Confirm); ok {
				r.w.confirmed(r.node)
			}
		})
	})
}

func (r *nodeRun) answer(request msg.Peer, urgent bool, reply func(msg.Message)) {
	route := request.Header()
	switch s := r.slot(route.Shard); {
	case r.layout == nil:
		reply(&msg.Rebuff{Route: *route, Reason: msg.ReasonNotMember})
	case s == nil:
		reply(&msg.Rebuff{Route: *route, Reason: r.absence(route.Shard), Config: r.layout.Shards[route.Shard]})
	default:
		s.event(func() { s.replica.Serve(request, urgent, reply) })
	}
}

// peer returns the link to another node, and dials it the first time.
func (r *nodeRun) peer(id shardmap.NodeID, lane wire.Lane) *link {
	key := peerLane{id, lane}
	if r.peers[key] == nil {
		connected := func(up bool) {
			for _, s := range r.openSlots() {
				s.event(func() { s.replica.Connected(id, lane == wire.Peer, up) })
			}
		}
		r.peers[key] = r.dial(&r.w.nodes[id-1].site, lane, func(e *end) {
			e.onClose = func() { connected(false) }
			e.onMessage = func(_ uint64, m msg.Message) {
				if s := r.slot(m.(msg.Peer).Header().Shard); s != nil {
					s.event(func() { s.replica.Receive(m.(msg.Peer)) })
				}
			}
			connected(true)
		})
	}
	return r.peers[key]
}

// Read implements serve.Replicas.
func (r *nodeRun) Read(shard line.ShardID, budget time.Duration, done func(*store.Store, replica.Verdict)) {
	s := r.slot(shard)
	if s == nil {
		done(nil, replica.Verdict{Refusal: r.absence(shard)})
		return
	}
	s.event(func() {
		s.replica.Read(budget, func(v replica.Verdict) {
			done(s.store, v)
			r.work()
		})
	})
}

// work lets the search server's worker run, until it ends or meets a slow read.
func (r *nodeRun) work() {
	if r.node.slow > 0 {
		r.node.slowRead.Store(int64(r.diskTime()))
	}
	synctest.Wait()
	r.node.slowRead.Store(0)
}
