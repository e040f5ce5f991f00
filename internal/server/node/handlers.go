package node

import (
	"time"

	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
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
type ingestHandler struct {
	*Node
	searches *serve.Server
}

func (h ingestHandler) Handle(c *wire.Conn, id uint64, m msg.Message) {
	switch m := m.(type) {
	case *msg.ShowMarks:
		h.greet(m)
	case *msg.Write:
		h.write(c, id, m)
	case *msg.Diverting:
		if h.replicas.Get(m.Home) != nil {
			h.searches.Diverting(m)
		}
	case *msg.MapUpdate:
		h.agent.TakeMap(m.Delta)
	case *msg.AskHeld:
		if !m.Lease {
			go func() { _ = c.SendNow(id, h.held(m)) }() // It may read the disk. The gateway sees a closed connection.
		} else if progress := h.agent.GrantLease(); progress.Version > 0 {
			_ = c.Send(id, &msg.Held{Progress: progress}) // The gateway asks again.
		}
	}
}

// held answers a gateway that is looking for a request's first try. The zero answer says nothing.
func (h ingestHandler) held(m *msg.AskHeld) *msg.Held {
	if m.Exchange {
		h.surveys.Merge(m.Surveys)
		return &msg.Held{Surveys: h.surveys.Bytes()}
	}
	if d := h.replicas.Get(m.Shard); d != nil {
		return d.Held(m)
	}
	return new(msg.Held)
}

func (h ingestHandler) write(c *wire.Conn, id uint64, w *msg.Write) {
	h.noticeSlowDisk(c)
	size, start := int64(len(w.Batch.Payload)), time.Now()
	reply := func(m msg.Message) {
		h.writeBytes.Add(-size)
		h.metrics.writeEnded(m, time.Since(start))
		if confirm, ok := m.(*msg.Confirm); ok {
			confirm.Machine = h.machine
		}
		_ = c.SendNow(id, m) // a gateway that lost the connection sends again
	}
	switch d, queued := h.replicas.Get(w.Shard), h.writeBytes.Add(size); {
	case d == nil:
		reply(&msg.Refuse{Reason: h.replicas.Absence(w.Shard)})
	case queued > maxWriteBytes:
		reply(&msg.Refuse{Reason: msg.ReasonBusy})
	default:
		d.Write(w, func(m msg.Message) { h.backpressure.reply(w, d.Store.Behind, c, func() { reply(m) }) })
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
	if _, ok := m.(*msg.Plea); ok {
		h.checkArbitersContinuity()
	}
	route := request.Header()
	send := func(m msg.Message) {
		if c.Queued() > maxReplyBacklog {
			m = &msg.PeerRefusal{Route: *route, Reason: msg.ReasonBusy}
		}
		_ = c.SendNow(id, m) // the peer sees the connection close
	}
	if h.urgent {
		h.replicas.Serve(request, true, send)
		return
	}
	h.replicas.Serve(request, false, func(m msg.Message) {
		if delay := h.replyDelay(*route, m); delay > 0 {
			time.AfterFunc(delay, func() { send(m) })
		} else {
			send(m)
		}
	})
}

func (h requestHandler) Opened(c *wire.Conn) {
	if h.urgent && c.Dialled() == h.env.Advertise {
		h.reach.callers.Store(c.Peer().Node, true)
		h.agent.ReportNow()
	}
}

func (requestHandler) Closed(*wire.Conn) {}

// replyHandler takes peers' replies on one lane.
type replyHandler struct {
	*Node
	urgent bool
}

func (h replyHandler) Handle(_ *wire.Conn, _ uint64, m msg.Message) {
	if listing, ok := m.(*msg.Listing); ok && !h.urgent && listing.Left > 0 && h.mayListSlowly(listing.Shard) {
		time.AfterFunc(h.copies.hold(len(listing.Refs)*listedBatchBytes, time.Now()), func() { h.replicas.Receive(listing) })
	} else if reply, ok := m.(msg.Peer); ok {
		h.replicas.Receive(reply)
	}
}

func (h replyHandler) Opened(c *wire.Conn) { h.replicas.Connected(c.Peer().Node, h.urgent, true) }

func (h replyHandler) Closed(c *wire.Conn) { h.replicas.Connected(c.Peer().Node, h.urgent, false) }

func (n *Node) newPool(lane wire.Lane) *wire.Pool {
	config := wire.PoolConfig{
		Security: n.env.Security, Lane: lane, Handler: replyHandler{n, lane == wire.Peer}, Heartbeat: peerHeartbeat,
		Self: func() wire.Identity { return n.agent.Identity() },
	}
	if lane == wire.Peer {
		config.Log = n.env.Log // one lane is enough to say that a peer is down
	}
	return wire.NewPool(config)
}

func (n *Node) pools() []*wire.Pool { return []*wire.Pool{n.urgent, n.bulk} }
