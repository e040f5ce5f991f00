package fanout

import (
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// idleHeartbeat paces the pings to a node that is not late with a reply. Behind
// relays most links carry only hedges, and pings would be most of a gateway's packets.
const idleHeartbeat = 4 * time.Second

// handler hands each reply to its search.
type handler struct{ *Cluster }

func (h handler) Opened(c *wire.Conn) {
	h.nodesMu.Lock()
	defer h.nodesMu.Unlock()
	if n := h.nodes[c.Link().Target()]; n != nil && link(n) == c.Link() {
		c.Value = n
		routeTo(n).quietSince.Store(0)
		n.Forgive()
		n.SetUp(true)
	}
}

// idle reports whether nothing is overdue on a connection.
func (h handler) idle(c *wire.Conn) bool {
	h.nodesMu.Lock()
	defer h.nodesMu.Unlock()
	n, now := h.nodes[c.Link().Target()], Now()
	return n == nil || !n.Silent(now) && routeTo(n).fit(now)
}

func (h handler) Handle(c *wire.Conn, id uint64, m msg.Message) {
	from, _ := c.Value.(*scatter.Node)
	if from == nil {
		return
	}
	switch m := m.(type) {
	case msg.Reply:
		h.deliver(from, id, event{reply: m})
	case *msg.Relayed:
		routeTo(from).quietSince.Store(0)
		h.unwrap(c, from, id, m)
	case *msg.RelayLost:
		routeTo(from).quietSince.Store(0)
		if node := h.topology.Load().byID[m.Node]; node != nil {
			routeTo(node).directUntil.Store(int64(Now() + directFor))
			h.broken(path{node: node, relay: from, conn: c})
		}
	}
}

// unwrap takes a relayed reply. It decodes none whose search has ended.
func (h handler) unwrap(c *wire.Conn, relay *scatter.Node, id uint64, m *msg.Relayed) {
	node, opaque := h.topology.Load().byID[m.Node], m.Message.(*msg.Opaque)
	if heard, ok := routeTo(relay).carried.Load(node); ok {
		heard.(*atomic.Int64).Store(int64(Now()))
	}
	if _, wanted := h.inboxes.Load(id); !wanted {
		noteReply(node, opaque, Now())
		scratch.Free(opaque.Buffer)
		return
	}
	opened, _ := opaque.Open()
	if reply, ok := opened.(msg.Reply); ok {
		h.deliver(node, id, event{reply: reply, relay: relay, relayTimes: m.Times})
	} else {
		c.Close() // as for a malformed frame
	}
}

// noteReply credits a node with a reply. The node is nil if it has left the map.
func noteReply(node *scatter.Node, reply msg.Message, now scatter.Time) {
	if node != nil {
		node.Heard(now, reply.Kind() != (*msg.Working)(nil).Kind())
	}
}

func (h handler) deliver(node *scatter.Node, id uint64, e event) {
	e.at = Now()
	noteReply(node, e.reply, e.at)
	_, refusal := e.reply.(*msg.ReadRefused)
	if in, ok := h.inboxes.Load(id); ok {
		// The readers run on all cores, and an export's merge on one.
		if lines, ok := e.reply.(*msg.Lines); ok {
			_ = lines.Expand() // If that fails, the search finds out.
		}
		in.(*inbox).put(id, e, refusal)
	}
}

func (h handler) Closed(c *wire.Conn) {
	from, _ := c.Value.(*scatter.Node)
	if from == nil {
		return
	}
	from.SetUp(false)
	carried := &routeTo(from).carried
	for node := range carried.Range {
		carried.Delete(node)
		node.(*scatter.Node).Forgive()
	}
	h.broken(path{node: from, conn: c})
}

// broken fails what every search has sent along a path.
func (h handler) broken(p path) {
	p.node.Forgive()
	for id, in := range h.inboxes.Range {
		in.(*inbox).put(id.(uint64), event{broken: &p, at: Now()}, true)
	}
}
