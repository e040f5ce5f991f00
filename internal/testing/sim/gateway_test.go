package sim

import (
	"cmp"
	"context"
	"net/http"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/explore"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// silentAfter follows ingest.Writer.
const silentAfter = 1500 * time.Millisecond

// gateway is a gateway's machine.
type gateway struct {
	site
	savedMap *shardmap.Map
	disk     *gatewayDisk // nil if it is empty
	run      *gatewayRun  // the latest
	// deafUntil holds up the maps that the gateway is sent.
	deafUntil time.Duration
}

// gatewayRun is one run of a gateway's program. It is the router's Network, and
// the search service's source of maps.
type gatewayRun struct {
	*process
	gateway *gateway
	agent   agent
	layout  *shardmap.Map
	version atomic.Uint64 // the layout's, for searches

	router  *ingest.Router
	ticking bool
	links   []*link                 // for writes, by node ID
	shardOf map[uint64]line.ShardID // by the router's ID for a flight
	floorOf map[uint64]int64        // likewise
	heard   uint64                  // the flight of the latest reply

	ctx        context.Context
	close      func()
	service    *search.Service
	mux        *http.ServeMux
	subscriber func(*shardmap.Map)
	searching  int

	intake *realIntake // nil unless the history has receipts
}

func (w *world) startGateway(g *gateway) {
	if g.running() {
		return
	}
	r := &gatewayRun{process: g.launch(w), gateway: g, links: []*link{nil}, shardOf: map[uint64]line.ShardID{}, floorOf: map[uint64]int64{}, mux: http.NewServeMux()}
	g.run, r.router = r, ingest.NewRouter(r, nil)
	r.router.Saved = r.keepMarks()
	r.router.OnDivert = func() { w.took("a batch is diverted") }
	tell := func(node shardmap.NodeID, m msg.Message) {
		if e := r.links[node].end; e != nil {
			e.send(0, m)
		}
	}
	r.router.ShowMarks = func(arbiter shardmap.NodeID, m *msg.ShowMarks) { tell(arbiter, m) }
	r.router.TellHome = func(member shardmap.NodeID, m *msg.Diverting) { tell(member, m) }
	for _, n := range w.nodes {
		r.links = append(r.links, r.dial(&n.site, wire.Ingest, func(e *end) {
			e.onClose = func() { r.router.Disconnected(n.id) }
			e.onMessage = func(id uint64, m msg.Message) {
				r.heard = id
				r.router.Reply(w.now, n.id, id, m)
			}
			for _, m := range r.router.Greetings(n.id) {
				e.send(0, m)
			}
		}))
	}

	service := search.New(search.Config{
		Maps: r, Tree: fanout.Tree{SectorSize: w.plan.sectorSize, Seed: uint64(g.index), TrainWait: w.plan.trainWait, AlwaysRaces: w.plan.races},
		Saved: r.router.Saved, Security: wire.Security{Fake: searchLane{r.process}}, MemoryBytes: w.plan.searchBytes, HasStanding: r.hasStanding,
	})
	r.service = service
	service.Routes(r.mux)
	explore.Routes(r.mux, service)
	ctx, cancel := context.WithCancel(context.Background())
	stopIntake := func() {}
	if w.plan.receipts {
		stopIntake = r.startIntake()
	}
	r.ctx, r.close = ctx, func() {
		cancel()
		stopIntake()
		service.Close()
		synctest.Wait()
	}
	synctest.Wait()
	w.cleanups = append(w.cleanups, r.close)
	r.agent.start(r.process, 0, nil, r.follow)
	r.after(askInterval, r.askNodesWhileCutOff)
	if g.savedMap != nil {
		r.follow(g.savedMap)
	}
}

func (r *gatewayRun) follow(m *shardmap.Map) {
	if wait := r.gateway.deafUntil - r.w.now; wait > 0 && r.layout != nil {
		r.after(wait, func() { r.follow(m) })
		return
	}
	if r.layout == nil || m.Version > r.layout.Version {
		r.layout, r.gateway.savedMap = m, m
		r.router.SetMap(m)
		r.subscriber(m)
		r.version.Store(m.Version)
		if r.intake != nil {
			r.w.reviewLeases()
			r.intake.follow(m)
		}
	}
}

// write calls done as ingest.Writer would return, unless the gateway dies first.
func (r *gatewayRun) write(b line.Batch, timeout time.Duration, done func(line.ShardID, error)) {
	if r.layout == nil {
		done(0, ingest.ErrUnavailable)
		return
	}
	arrival, known := r.arrivalTime()
	if !known && timeout <= ingest.TickEvery {
		done(0, ingest.ErrUnavailable)
		return
	}
	if !known {
		r.after(ingest.TickEvery, func() { r.write(b, timeout-ingest.TickEvery, done) })
		return
	}
	b.Arrival = arrival
	r.router.Start(r.w.now, r.w.now+timeout, &b, func(err error) {
		if err == nil {
			r.checkMachines()
		}
		done(r.shardOf[r.heard], err)
	})
	r.tick()
}

func (r *gatewayRun) tick() {
	if r.ticking || r.router.InFlight() == 0 {
		return
	}
	r.ticking = true
	r.after(ingest.TickEvery, func() {
		r.ticking = false
		r.router.Tick(r.w.now)
		r.tick()
	})
}

// Alive implements ingest.Network.
func (r *gatewayRun) Alive(node shardmap.NodeID) bool {
	e := r.links[node].end
	return e != nil && e.silence() < silentAfter
}

// Send implements ingest.Network. A connection that is backed up has no room.
func (r *gatewayRun) Send(node shardmap.NodeID, id uint64, m *msg.Write) bool {
	e := r.links[node].end
	if e == nil || len(e.peer.inbox) >= r.w.plan.backlog {
		return false
	}
	r.shardOf[id] = m.Shard
	r.w.noteCopy(&m.Batch)
	floor := floorOf(r.layout, &m.Batch)
	r.floorOf[id] = min(floor, cmp.Or(r.floorOf[id], floor))
	e.send(id, m)
	return true
}

// Current implements shardmap.Source.
func (r *gatewayRun) Current() *shardmap.Map { return r.layout }

// Subscribe implements shardmap.Source.
func (r *gatewayRun) Subscribe(f func(*shardmap.Map)) { r.subscriber = f }
