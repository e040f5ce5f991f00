package fanout

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/relay"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// relayTerm is how long a gateway keeps a sector's relay. Relaying slows a node,
	// and a slow relay makes its whole sector look slow, so the duty moves on.
	relayTerm = time.Second
	// stuckAfter is when a relay that has passed nothing back is given no more requests.
	stuckAfter = 100 * time.Millisecond
	// directFor is how long a node is asked directly after a relay could not reach it.
	directFor = time.Second
)

// route is the ways to one node: its own link, or a relay in its sector.
type route struct {
	id          shardmap.NodeID
	link        *wire.Link
	sector      atomic.Pointer[sector]
	directUntil atomic.Int64
	echoing     atomic.Bool // an Echo awaits its answer

	// These describe the node as a relay.
	carried    sync.Map     // a path's heard, for each node that it has relayed to. Their requests end with its connection.
	quietSince atomic.Int64 // when it was given a request, if it has said nothing since; or 0
}

func routeTo(n *scatter.Node) *route { return n.Link.(*route) }

func link(n *scatter.Node) *wire.Link { return routeTo(n).link }

// fit reports whether the node can be given requests to relay.
func (r *route) fit(now scatter.Time) bool {
	since := scatter.Time(r.quietSince.Load())
	return r.link.Up() && (since == 0 || now-since < stuckAfter)
}

// sector is a set of nodes that relay for each other.
type sector struct {
	number int // from 1
	nodes  []*scatter.Node
	draws  atomic.Uint64 // Gateways start it apart, so that they mostly use different relays.
	term   atomic.Pointer[term]
}

// term is one node's spell as a sector's relay. The relay is nil if no node was fit.
type term struct {
	relay *scatter.Node
	until scatter.Time
}

// assignSectors gives each node its sector.
func (c *Cluster) assignSectors(m *shardmap.Map, byID map[shardmap.NodeID]*scatter.Node) {
	for i, members := range relay.Sectors(m, c.tree.SectorSize) {
		s := &sector{number: i + 1}
		s.draws.Store(c.tree.Seed + m.Version)
		for _, member := range members {
			if n := byID[member.ID]; n != nil {
				s.nodes = append(s.nodes, n)
			}
		}
		for _, n := range s.nodes {
			routeTo(n).sector.Store(s)
		}
	}
}

// relay returns the node to relay through, or nil if there is none.
func (s *sector) relay(now scatter.Time) *scatter.Node {
	if s == nil || len(s.nodes) == 1 {
		return nil
	}
	t := s.term.Load()
	if t == nil || now >= t.until || t.relay != nil && !routeTo(t.relay).fit(now) {
		t = s.elect(now)
		s.term.Store(t)
	}
	return t.relay
}

// elect draws a relay from the quickest third of the nodes that are fit.
func (s *sector) elect(now scatter.Time) *term {
	type candidate struct {
		node *scatter.Node
		cost time.Duration
	}
	draw := s.draws.Add(1) * 0x9e3779b97f4a7c15 >> 32
	var candidates []candidate
	for i := range s.nodes { // The start varies, so that ties fall differently each time.
		n := s.nodes[(uint64(i)+draw>>8)%uint64(len(s.nodes))]
		if routeTo(n).fit(now) && !n.Silent(now) && !n.Slow(now) {
			candidates = append(candidates, candidate{n, n.Cost(now)})
		}
	}
	if len(candidates) == 0 {
		return &term{until: now + stuckAfter}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.cost, b.cost) })
	quickest := candidates[:(len(candidates)+2)/3]
	return &term{quickest[draw%uint64(len(quickest))].node, now + relayTerm}
}

// path is how a request goes to a node.
type path struct {
	node *scatter.Node
	// relay is the node at conn's other end, or nil if the request goes straight to its node.
	relay *scatter.Node
	conn  *wire.Conn
	// heard is when the node last said anything through the relay, to any search.
	heard *atomic.Int64
}

func direct(n *scatter.Node) path { return path{node: n, conn: link(n).Conn()} }

// relayed returns the path through the relay of a node's sector, or else the direct one.
func relayed(n *scatter.Node, now scatter.Time) path {
	to := routeTo(n)
	via := to.sector.Load().relay(now)
	if via == nil || now < scatter.Time(to.directUntil.Load()) {
		return direct(n)
	}
	carried := &routeTo(via).carried
	heard, ok := carried.Load(n)
	if !ok {
		heard, _ = carried.LoadOrStore(n, new(atomic.Int64))
	}
	return path{node: n, relay: via, conn: link(via).Conn(), heard: heard.(*atomic.Int64)}
}

// open reports whether a relayed path that was taken before can be taken to n again.
func (p path) open(n *scatter.Node, now scatter.Time) bool {
	return p.node == n && p.relay != nil && routeTo(p.relay).fit(now) && link(p.relay).Conn() == p.conn &&
		now >= scatter.Time(routeTo(n).directUntil.Load())
}
