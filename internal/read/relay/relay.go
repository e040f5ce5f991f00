// Package relay lets a gateway reach a sector of about 30 nodes with one packet,
// and hear from it in a few. Any node of the sector hands the requests on, and
// bundles the replies.
//
// A relay decides nothing, and decodes neither requests nor replies. Hedging,
// credit and the merge stay with the gateway, whose hedges go round a stuck
// relay. journal/searching/tree.md has the measurements.
package relay

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// idleHeartbeat paces the pings to a node that owes nothing. Most of a relay's links are such.
const idleHeartbeat = 15 * time.Second

// Gateways share the relay's connections, and each numbers its own searches. So
// a frame's ID gains the gateway's number, above the search's.
const (
	searchBits  = 40
	maxSearch   = 1<<searchBits - 1
	maxGateways = 1 << (63 - searchBits)
)

// Every message from a gateway but a Cancel or a standby is a request, and every reply but Working is final.
var cancelKind, workingKind = new(msg.Cancel).Kind(), new(msg.Working).Kind()

// Relay is the wire.Handler for a node's msg.Relayed.
type Relay struct {
	// SectorSize is as in Sectors. Set it before Follow, and as the gateways do.
	SectorSize int

	pool    *wire.Pool
	relayed prometheus.Counter
	// followed is the last map that Follow was given.
	followed *shardmap.Map

	mu         sync.Mutex
	links      map[shardmap.NodeID]*wire.Link
	byConn     map[*wire.Conn]*gateway
	byNumber   map[uint64]*gateway
	lastNumber uint64
}

// New returns a relay that reaches no node yet. The caller must Close it.
func New(security wire.Security, metrics prometheus.Registerer) *Relay {
	r := &Relay{byConn: map[*wire.Conn]*gateway{}, byNumber: map[uint64]*gateway{}}
	r.relayed = promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "shardlight_relayed_requests_total",
		Help: "Shard requests that this node has handed on for a gateway.",
	})
	r.pool = wire.NewPool(wire.PoolConfig{
		Security: security, Lane: wire.Search, Handler: replies{r}, Opaque: true, Idle: r.idle, IdleHeartbeat: idleHeartbeat,
	})
	return r
}

// Close ends the connections to the nodes.
func (r *Relay) Close() { r.pool.Close() }

// Follow connects to the sector of the named node, which is this one. Its own
// requests take the same way as the others', so that their replies share packets. Calls must not overlap.
func (r *Relay) Follow(m *shardmap.Map, name string) {
	same := m.SameSites(r.followed)
	r.followed = m
	if same {
		return
	}
	links, keep := map[shardmap.NodeID]*wire.Link{}, map[wire.Target]bool{}
	for _, sector := range Sectors(m, r.SectorSize) {
		if len(sector) > 1 && slices.ContainsFunc(sector, func(n *shardmap.Node) bool { return n.Name == name }) {
			for _, n := range sector {
				target := wire.NodeTarget(m, n.ID)
				links[n.ID], keep[target] = r.pool.Link(target), true
			}
		}
	}
	r.mu.Lock()
	r.links = links
	r.mu.Unlock()
	r.pool.Retain(func(t wire.Target) bool { return keep[t] })
}

// Handle passes on one message from a gateway.
func (r *Relay) Handle(c *wire.Conn, search uint64, m msg.Message) {
	relayed, ok := m.(*msg.Relayed)
	if !ok {
		return
	}
	defer release(relayed.Message)
	request := relayed.Message.Kind() != cancelKind && !relayed.Unanswered
	r.mu.Lock()
	defer r.mu.Unlock()
	g := r.gateway(c)
	var to *wire.Conn
	if link := r.links[relayed.Node]; link != nil && search <= maxSearch {
		to = link.Conn()
	}
	if !request && !relayed.Unanswered && !g.awaits(to, search) {
		return // The reply is on its way already.
	}
	if to == nil || to.Hold(g.number<<searchBits|search, relayed.Message) != nil {
		if request {
			g.sendLoss(relayed.Node)
		}
		return
	}
	h := g.handoverTo(to)
	if request {
		r.relayed.Inc()
		h.leeway = max(h.leeway, min(relayed.Leeway, msg.MaxLeeway))
		g.asked(h, relayed.Node, search)
	}
}

// release frees the memory of a message that has been passed on or dropped.
func release(m msg.Message) {
	if opaque, ok := m.(*msg.Opaque); ok {
		scratch.Free(opaque.Buffer)
	}
}

func (r *Relay) gateway(c *wire.Conn) *gateway {
	g := r.byConn[c]
	if g == nil {
		for r.lastNumber++; r.byNumber[r.lastNumber%maxGateways] != nil; {
			r.lastNumber++
		}
		g = newGateway(c, r.lastNumber%maxGateways)
		r.byConn[c], r.byNumber[g.number] = g, g
	}
	return g
}

// Closed forgets a gateway. The nodes finish what it asked, within its budget.
func (r *Relay) Closed(c *wire.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if g := r.byConn[c]; g != nil {
		delete(r.byConn, c)
		delete(r.byNumber, g.number)
	}
}

// idle reports whether a node owes no reply.
func (r *Relay) idle(node *wire.Conn) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, g := range r.byConn {
		if g.debts[node] != nil {
			return false
		}
	}
	return true
}

// replies is the handler of the connections to the nodes.
type replies struct{ *Relay }

func (r replies) Handle(from *wire.Conn, id uint64, m msg.Message) {
	if due := r.hold(from, id, m); due != nil {
		due.sendReplies()
	}
}

// hold queues a reply for its gateway, which it returns if the bundle should leave now.
func (r replies) hold(from *wire.Conn, id uint64, m msg.Message) *gateway {
	r.mu.Lock()
	defer r.mu.Unlock()
	g, search := r.byNumber[id>>searchBits], id&maxSearch
	if g == nil || !g.awaits(from, search) {
		release(m)
		return nil
	}
	leeway := g.hold(from, search, m)
	if m.Kind() != workingKind {
		g.answered(from, search, 1)
	}
	if g.bundle.add(g.open[search], len(g.open), leeway) {
		return g
	}
	return nil
}

func (r replies) Closed(from *wire.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// The order is fixed so that a simulation can be replayed.
	for _, g := range slices.SortedFunc(maps.Values(r.byConn), func(a, b *gateway) int { return cmp.Compare(a.number, b.number) }) {
		if debt := g.debts[from]; debt != nil {
			for search, requests := range debt.requests {
				g.answered(from, search, requests)
			}
			g.sendLoss(debt.node)
		}
	}
}
