package sim

import (
	"context"
	"net/http"
	"slices"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/ingest"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/search"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/wire"
)

// silentAfter follows ingest.Writer.
const silentAfter = 1500 * time.Millisecond

// gateway is a gateway's machine.
type gateway struct {
	site
	savedMap *shardmap.Map
	run      *gatewayRun // the latest
}

// gatewayRun is one run of a gateway's program. It is the router's Network, and
// the search service's source of maps and its stand-in for TCP.
type gatewayRun struct {
	*process
	gateway *gateway
	agent   agent
	layout  *shardmap.Map

	router  *ingest.Router
	ticking bool
	links   []*link                 // for writes, by node ID
	shardOf map[uint64]line.ShardID // by the router's ID for a flight
	heard   uint64                  // the flight of the latest reply

	ctx        context.Context
	close      func()
	mux        *http.ServeMux
	subscriber func(*shardmap.Map)
	searching  bool
}

func (w *world) startGateway(g *gateway) {
	if g.running() {
		return
	}
	r := &gatewayRun{process: g.launch(w), gateway: g, links: []*link{nil}, shardOf: map[uint64]line.ShardID{}, mux: http.NewServeMux()}
	g.run, r.router = r, ingest.NewRouter(r, nil)
	r.router.OnDivert = func() { w.took("a batch is diverted") }
	for _, n := range w.nodes {
		r.links = append(r.links, r.dial(&n.site, wire.Ingest, func(e *end) {
			e.onClose = func() { r.router.Disconnected(n.id) }
			e.onMessage = func(id uint64, m msg.Message) {
				r.heard = id
				r.router.Reply(w.now, n.id, id, m)
			}
		}))
	}

	service := search.New(search.Config{Maps: r, Security: wire.Security{Fake: r}, MemoryBytes: w.plan.searchBytes})
	service.Routes(r.mux)
	ctx, cancel := context.WithCancel(context.Background())
	r.ctx, r.close = ctx, func() {
		cancel()
		service.Close()
		synctest.Wait()
	}
	synctest.Wait()
	w.cleanups = append(w.cleanups, r.close)
	r.agent.start(r.process, 0, nil, r.follow)
	if g.savedMap != nil {
		r.follow(g.savedMap)
	}
}

func (r *gatewayRun) follow(m *shardmap.Map) {
	if r.layout == nil || m.Version > r.layout.Version {
		r.layout, r.gateway.savedMap = m, m
		r.router.SetMap(m)
		r.subscriber(m)
	}
}

// write calls done as ingest.Writer would return, unless the gateway dies first.
func (r *gatewayRun) write(b line.Batch, keyed bool, timeout time.Duration, done func(line.ShardID, error)) {
	if r.layout == nil {
		done(0, ingest.ErrUnavailable)
		return
	}
	r.router.Start(r.w.now, r.w.now+timeout, &b, keyed, func(err error) { done(r.shardOf[r.heard], err) })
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
	e.send(id, m)
	return true
}

// Current implements shardmap.Source.
func (r *gatewayRun) Current() *shardmap.Map { return r.layout }

// Subscribe implements shardmap.Source.
func (r *gatewayRun) Subscribe(f func(*shardmap.Map)) { r.subscriber = f }

// Watch implements wire.Fake.
func (r *gatewayRun) Watch(l *wire.Link) {
	n := r.w.nodes[slices.IndexFunc(r.w.nodes, func(n *node) bool { return n.name == l.Addr() })]
	r.dial(&n.site, wire.Search, func(e *end) {
		conn := l.ConnectFake(e.sendFromAnyGoroutine)
		e.onMessage = func(id uint64, m msg.Message) {
			conn.Deliver(id, m)
			synctest.Wait()
		}
		e.onClose = func() {
			conn.Break()
			synctest.Wait()
		}
	}).dropped = l.Dropped
}
