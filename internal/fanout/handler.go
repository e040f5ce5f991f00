package fanout

import (
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/scatter"
	"github.com/shardlight/shardlight/internal/wire"
)

// handler hands each reply to its search.
type handler struct{ *Cluster }

func (h handler) Opened(c *wire.Conn) {
	h.nodesMu.Lock()
	defer h.nodesMu.Unlock()
	if n := h.nodes[c.Link().Addr()]; n != nil && link(n) == c.Link() {
		c.Value = n
		n.Forgive()
		n.SetUp(true)
		_ = c.Send(0, &msg.Clock{}) // whose reply says whether the node relays
	}
}

func (h handler) Handle(c *wire.Conn, id uint64, m msg.Message) {
	from, _ := c.Value.(*scatter.Node)
	if from == nil {
		return
	}
	switch m := m.(type) {
	case msg.Reply:
		h.deliver(from, id, m)
	case *msg.Relayed:
		if reply, ok := m.Message.(msg.Reply); ok {
			h.deliver(h.view.Load().byID[m.Node], id, reply)
		}
	case *msg.RelayLost:
		if node := h.view.Load().byID[m.Node]; node != nil {
			routeTo(node).directUntil.Store(int64(Now() + directFor))
			h.broken(node)
		}
	case *msg.Clock:
		routeTo(from).relays.Store(m.Relays)
	}
}

// deliver takes a reply. Its node is nil if it has left the map.
func (h handler) deliver(node *scatter.Node, id uint64, reply msg.Reply) {
	now := Now()
	_, working := reply.(*msg.Working)
	_, refusal := reply.(*msg.ReadRefused)
	if node != nil {
		node.Heard(now, !working)
	}
	if in, ok := h.inboxes.Load(id); ok {
		in.(*inbox).put(id, event{reply: reply, at: now}, refusal)
	}
}

func (h handler) Closed(c *wire.Conn) {
	from, _ := c.Value.(*scatter.Node)
	if from == nil {
		return
	}
	from.SetUp(false)
	h.broken(from)
	if via := routeTo(from); via.relays.Swap(false) {
		via.carried.Range(func(node, _ any) bool {
			via.carried.Delete(node)
			h.broken(node.(*scatter.Node))
			return true
		})
	}
}

// broken fails what every search has asked of a node.
func (h handler) broken(node *scatter.Node) {
	node.Forgive()
	for id, in := range h.inboxes.Range {
		in.(*inbox).put(id.(uint64), event{broken: node, at: Now()}, true)
	}
}
