package sim

import (
	"math/rand/v2"
	"strconv"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/relay"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/write/survey"
)

// node is a storage machine.
type node struct {
	site
	disk
	whereabouts
	id  shardmap.NodeID
	run *nodeRun // the latest
	// receipts are by shard. They last until the power is cut.
	receipts *[maxShards]receiptSlot
}

type receiptSlot struct{ receipt replica.Receipt }

func (s *receiptSlot) Load() replica.Receipt   { return s.receipt }
func (s *receiptSlot) Store(r replica.Receipt) { s.receipt = r }

// nodeRun is one run of a node's program.
type nodeRun struct {
	*process
	care
	node     *node
	stores   *store.Shared
	server   *serve.Server
	relay    *relay.Relay
	agent    agent
	surveys  *survey.Shelf
	layout   *shardmap.Map
	replicas host.Set[*driver]
	// drivers is by shard. Unlike replicas, it has those that are opening or closing.
	drivers []*driver
	peers   map[peerLane]*link
	// recordsAt is when the node gets the record of each delete.
	recordsAt []time.Duration
	// reverted has the replicas that are to go on as they were, once open.
	reverted snapshot
	// random and pollAt are the arbiter's.
	random *rand.Rand
	pollAt time.Time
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
	r := &nodeRun{process: n.launch(w), node: n, drivers: make([]*driver, maxShards), peers: map[peerLane]*link{}, surveys: survey.Open("")}
	n.run, r.accept = r, r.acceptConnection
	n.files.SetHook(r.beforeDiskOp)
	r.stores = store.NewShared(store.SharedConfig{
		FS: r.tendDisk(), Manual: true, SealLines: w.plan.sealLines, Log: w.logger(n.name),
	})
	r.startRelay()
	r.awaitWitnesses()
	r.server = serve.New(serve.Config{Relay: r.relay, Replicas: r, Log: w.logger(n.name), After: r.barriersAfter, Spare: func() bool { return w.plan.races }})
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
	assignment := &host.Assignment{Map: m, Self: r.node.id, Deleted: r.heldDeletions()}
	r.replicas.Assign(assignment)
	r.pollPairs()
	r.relay.Follow(m, m.Name(r.node.id))
	for i, shard := range m.Shards {
		switch d := r.drivers[i]; {
		case d == nil:
			if _, err := r.node.files.List(shardDir(shard.ID)); shard.Holds(r.node.id) || err == nil {
				r.open(shard)
			}
		case d.Core != nil && !d.closing:
			held, _ := d.Follow(assignment)
			if m.LatestHorizon() > 0 || len(m.Deletions) > 0 {
				d.maintain()
			}
			if !held {
				d.close(func() { r.delete(d) })
			}
		}
	}
}

func (r *nodeRun) open(shard shardmap.Shard) {
	d := &driver{Replica: host.Replica{Shard: shard.ID, Memory: &r.node.receipts[shard.ID]}, run: r}
	r.drivers[shard.ID] = d
	r.after(r.diskTime(), func() {
		if err := d.open(shard); err != nil {
			r.w.tracef("%s cannot open shard %d: %v", r.site.name, shard.ID, err)
			d.failing = true
			r.after(2*time.Second, func() { r.forget(d) })
			return
		}
		r.follow(r.layout)
	})
}

func (r *nodeRun) delete(d *driver) {
	r.w.took("a retired replica is deleted")
	_ = d.run.node.files.RemoveAll(shardDir(d.Shard)) // if that fails, it is opened and deleted again
	r.forget(d)
}

func (r *nodeRun) forget(d *driver) {
	r.drivers[d.Shard] = nil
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
	for _, d := range r.replicas.All() {
		left++
		d.close(closed)
	}
	closed()
}

func (r *nodeRun) reports() (reports []shardmap.Report) {
	for _, d := range r.drivers {
		if d != nil && !d.closing && (d.Core != nil || d.failing) {
			report := d.Report()
			report.Failing = report.Failing || d.failing
			reports = append(reports, report)
		}
	}
	return reports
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
			r.w.shrinkCredit(m)
			deliver := func() {
				if !e.closed {
					conn.Deliver(id, m)
					r.work()
				}
			}
			stall := r.w.stall(m)
			if stall > 0 {
				r.after(stall, deliver)
			} else {
				deliver()
			}
		}
	case wire.Ingest:
		e.onMessage = func(id uint64, m msg.Message) {
			switch m := m.(type) {
			case *msg.ShowMarks:
				r.replicas.ShowMarks(m)
			case *msg.Diverting:
				r.server.Diverting(m)
			case *msg.MapUpdate:
				r.takeMap(m)
			case *msg.AskHeld:
				r.after(r.w.upTo(r.w.plan.hop), func() { e.send(id, r.held(m)) })
			default:
				r.write(m.(*msg.Write), func(m msg.Message) { e.send(id, m) })
			}
		}
	default:
		e.onMessage = func(id uint64, m msg.Message) {
			r.replicas.Serve(m.(msg.Peer), lane == wire.Peer, func(m msg.Message) { e.send(id, m) })
		}
	}
}

func (r *nodeRun) write(m *msg.Write, reply func(msg.Message)) {
	reply = r.stamped(reply)
	d := r.replicas.Get(m.Shard)
	if d == nil {
		reply(&msg.Refuse{Reason: r.replicas.Absence(m.Shard)})
		return
	}
	d.Write(m, func(answer msg.Message) {
		reply(answer)
		if _, ok := answer.(*msg.Confirm); ok {
			r.w.confirmed(r.node)
		}
	})
}

// peer returns the link to another node, and dials it the first time.
func (r *nodeRun) peer(id shardmap.NodeID, lane wire.Lane) *link {
	key := peerLane{id, lane}
	if r.peers[key] == nil {
		connected := func(up bool) { r.replicas.Connected(id, lane == wire.Peer, up) }
		r.peers[key] = r.dial(&r.w.nodes[id-1].site, lane, func(e *end) {
			e.onClose = func() { connected(false) }
			e.onMessage = func(_ uint64, m msg.Message) { r.replicas.Receive(m.(msg.Peer)) }
			connected(true)
		})
	}
	return r.peers[key]
}

// Read implements serve.Replicas.
func (r *nodeRun) Read(shard line.ShardID, searches []*msg.Ask, budget time.Duration, waits func(*store.Store), done func(*store.Store, replica.Verdict)) {
	r.replicas.Read(shard, searches, budget, waits, func(d *store.Store, v replica.Verdict) {
		done(d, v)
		if d != nil {
			r.work()
		}
	})
}

// barriersAfter is a serve.Config's After.
func (r *nodeRun) barriersAfter(d time.Duration, begin func()) {
	r.after(d, func() {
		r.w.took("a barrier waits for company")
		begin()
		r.work()
	})
}

// work lets the search server's worker run, until it ends or meets a slow read.
func (r *nodeRun) work() {
	if r.node.slow > 0 {
		d := r.diskTime()
		r.node.slowRead.Store(int64(d))
		r.node.slowWorkUntil = max(r.node.slowWorkUntil, r.w.now+d)
	}
	synctest.Wait()
	r.node.slowRead.Store(0)
}
