package node

import (
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/wire"
)

const (
	// maxWriteBytes bounds the unconfirmed payloads of all of a node's replicas
	// together: four replicas' full queues. Past it a write is refused as busy.
	maxWriteBytes = 128 << 20
	// maxReplyBacklog is what may wait on one peer's connection before large
	// replies turn into refusals. It leaves room for a largest frame.
	maxReplyBacklog = wire.MaxQueuedBytes / 4
	// peerHeartbeat is slow, since barriers and pulls have their own timeouts. It
	// only replaces a connection that a cut has left stuck.
	peerHeartbeat = 2 * time.Second
)

// ingestHandler takes gateways' writes.
type ingestHandler struct{ *Node }

func (h ingestHandler) Handle(c *wire.Conn, id uint64, m msg.Message) {
	w, ok := m.(*msg.Write)
	if !ok {
		return
	}
	size, start := int64(len(w.Batch.Payload)), time.Now()
	reply := func(m msg.Message) {
		h.writeBytes.Add(-size)
		h.metrics.writeEnded(m, time.Since(start))
		_ = c.SendNow(id, m) // a gateway that lost the connection sends again
	}
	switch s, queued := h.slot(w.Shard), h.writeBytes.Add(size); {
	case s == nil:
		reply(&msg.Refuse{Reason: h.absence(w.Shard)})
	case queued > maxWriteBytes:
		reply(&msg.Refuse{Reason: msg.ReasonBusy})
	default:
		s.event(func() {
			s.replica.Write(&w.Batch, func(m msg.Message) { h.backpressure.reply(s.store.Behind, c, func() { reply(m) }) })
		})
	}
}

func (ingestHandler) Closed(*wire.Conn) {}

// requestHandler takes peers' requests on one lane.
type requestHandler struct {
	*Node
	urgent bool
}

func (h requestHandler) Handle(c *wire.Conn, id uint64, m msg.Message) {
	request, ok := m.(msg.Peer)
	if !ok {
		return
	}
	route := request.Header()
	reply := func(m msg.Message) {
		if c.Queued() > maxReplyBacklog {
			m = &msg.Rebuff{Route: *route, Reason: msg.ReasonBusy}
		}
		_ = c.SendNow(id, m) // the peer sees the connection close
	}
	switch v, s := h.view.Load(), h.slot(route.Shard); {
	case v == nil || route.Cluster != v.cluster || route.Asked != v.self:
		reply(&msg.Rebuff{Route: *route, Reason: msg.ReasonNotMember})
	case s == nil:
		reply(&msg.Rebuff{Route: *route, Reason: h.absence(route.Shard), Config: v.shard(route.Shard)})
	default:
		s.event(func() { s.replica.Serve(request, h.urgent, reply) })
	}
}

func (requestHandler) Closed(*wire.Conn) {}

// replyHandler takes peers' replies on one lane.
type replyHandler struct {
	*Node
	urgent bool
}

func (h replyHandler) Handle(_ *wire.Conn, _ uint64, m msg.Message) {
	if reply, ok := m.(msg.Peer); ok {
		if s := h.slot(reply.Header().Shard); s != nil {
			s.event(func() { s.replica.Receive(reply) })
		}
	}
}

func (h replyHandler) Opened(c *wire.Conn) { h.connected(c, true) }

func (h replyHandler) Closed(c *wire.Conn) { h.connected(c, false) }

func (h replyHandler) connected(c *wire.Conn, up bool) {
	for _, peer := range h.view.Load().Nodes {
		if peer.Address == c.Link().Addr() {
			for _, s := range h.allSlots() {
				s.event(func() { s.replica.Connected(peer.ID, h.urgent, up) })
			}
		}
	}
}

func (n *Node) newPool(lane wire.Lane) *wire.Pool {
	config := wire.PoolConfig{
		Security: n.env.Security, Lane: lane, Handler: replyHandler{n, lane == wire.Peer}, Heartbeat: peerHeartbeat,
	}
	if lane == wire.Peer {
		config.Log = n.env.Log // one lane is enough to say that a peer is down
	}
	return wire.NewPool(config)
}

func (n *Node) pools() []*wire.Pool { return []*wire.Pool{n.urgent, n.bulk} }
