// Package relay lets a gateway reach all the nodes of one machine with one
// packet each way. Any of them hands the requests on, and gathers the replies.
//
// A relay decides nothing, and looks into no request. Hedging, credit and the
// merge stay with the gateway, to which a stuck relay looks like a slow machine.
// journal/relay.md has the measurements.
package relay

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/wire"
)

// linger is the longest that a reply waits for the others.
const linger = 2 * time.Millisecond

// Gateways share the relay's connections, and each numbers its own searches. So
// a frame's ID gains the gateway's number, above the search's.
const (
	searchBits  = 40
	maxSearch   = 1<<searchBits - 1
	maxGateways = 1 << (63 - searchBits)
)

// Relay is the wire.Handler for a node's msg.Relayed.
type Relay struct {
	pool    *wire.Pool
	relayed prometheus.Counter

	mu         sync.Mutex
	links      map[shardmap.NodeID]*wire.Link
	byConn     map[*wire.Conn]*gateway
	byNumber   map[uint64]*gateway
	lastNumber uint64
}

// gateway is the state of one connection from a gateway.
type gateway struct {
	conn   *wire.Conn
	number uint64
	// owed counts the unanswered requests on each connection to a node.
	owed   map[*wire.Conn]debt
	unsent []*wire.Conn // hold requests; the reader's
	timer  *time.Timer  // set while replies linger
}

type debt struct {
	node     shardmap.NodeID
	requests int
}

// New returns a relay that reaches no node yet. The caller must Close it.
func New(security wire.Security, metrics prometheus.Registerer) *Relay {
	r := &Relay{byConn: map[*wire.Conn]*gateway{}, byNumber: map[uint64]*gateway{}}
	r.relayed = promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "shardlight_relayed_requests_total",
		Help: "Shard requests that this node has handed on for a gateway.",
	})
	r.pool = wire.NewPool(wire.PoolConfig{Security: security, Lane: wire.Search, Handler: replies{r}})
	return r
}

// Close ends the connections to the nodes.
func (r *Relay) Close() { r.pool.Close() }

// Follow connects to the group of the named node, which is this one. Its own
// requests take the same way as the others', so that one packet has every reply.
func (r *Relay) Follow(m *shardmap.Map, name string) {
	links, keep := map[shardmap.NodeID]*wire.Link{}, map[string]bool{}
	for _, group := range Groups(m) {
		if slices.ContainsFunc(group, func(n *shardmap.Node) bool { return n.Name == name }) {
			for _, n := range group {
				links[n.ID], keep[n.Address] = r.pool.Link(n.Address), true
			}
		}
	}
	r.mu.Lock()
	r.links = links
	r.mu.Unlock()
	r.pool.Retain(func(addr string) bool { return keep[addr] })
}

// Handle passes on one message from a gateway.
func (r *Relay) Handle(c *wire.Conn, id uint64, m msg.Message) {
	relayed, ok := m.(*msg.Relayed)
	if !ok {
		return
	}
	_, request := relayed.Message.(msg.Request)
	r.mu.Lock()
	defer r.mu.Unlock()
	g := r.gateway(c)
	var to *wire.Conn
	if link := r.links[relayed.Node]; link != nil && id <= maxSearch {
		to = link.Conn()
	}
	if to == nil || to.Hold(g.number<<searchBits|id, relayed.Message) != nil {
		if request {
			_ = c.Send(0, &msg.RelayLost{Node: relayed.Node}) // the gateway sees a closed connection
		}
		return
	}
	if request {
		r.relayed.Inc()
		g.owed[to] = debt{relayed.Node, g.owed[to].requests + 1}
	}
	// A search and its count must reach a node together, to share a barrier.
	if g.unsent == nil {
		c.Defer(g.send)
	}
	if !slices.Contains(g.unsent, to) {
		g.unsent = append(g.unsent, to)
	}
}

func (g *gateway) send() {
	for _, to := range g.unsent {
		to.FlushNow()
	}
	g.unsent = nil
}

func (r *Relay) gateway(c *wire.Conn) *gateway {
	g := r.byConn[c]
	if g == nil {
		for r.lastNumber++; r.byNumber[r.lastNumber%maxGateways] != nil; {
			r.lastNumber++
		}
		g = &gateway{conn: c, number: r.lastNumber % maxGateways, owed: map[*wire.Conn]debt{}}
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

// replies is the handler of the connections to the nodes.
type replies struct{ *Relay }

func (r replies) Handle(from *wire.Conn, id uint64, m msg.Message) {
	if g := r.hold(from, id, m); g != nil {
		g.conn.FlushNow()
	}
}

// hold queues a reply for its gateway, which it returns if nothing more is owed.
func (r replies) hold(from *wire.Conn, id uint64, m msg.Message) *gateway {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := r.byNumber[id>>searchBits]
	if g == nil {
		return nil
	}
	d, ok := g.owed[from]
	if !ok {
		return nil
	}
	_ = g.conn.Hold(id&maxSearch, &msg.Relayed{Node: d.node, Message: m}) // the gateway sees a closed connection
	if _, working := m.(*msg.Working); !working {
		if d.requests--; d.requests > 0 {
			g.owed[from] = d
		} else {
			delete(g.owed, from)
		}
	}
	if len(g.owed) == 0 {
		if g.timer != nil {
			g.timer.Stop()
			g.timer = nil
		}
		return g
	}
	if g.timer == nil {
		g.timer = time.AfterFunc(linger, func() {
			r.mu.Lock()
			g.timer = nil
			r.mu.Unlock()
			g.conn.FlushNow()
		})
	}
	return nil
}

func (r replies) Closed(from *wire.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, g := range r.byConn {
		if d, ok := g.owed[from]; ok {
			delete(g.owed, from)
			_ = g.conn.Send(0, &msg.RelayLost{Node: d.node}) // the gateway sees a closed connection
		}
	}
}
