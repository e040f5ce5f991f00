package ingest

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// links is the real Network: one connection to each node of a map.
type links struct {
	byNode []*wire.Link // by NodeID; nil for a removed node
	nodeAt map[*wire.Link]shardmap.NodeID
}

func newLinks(pool *wire.Pool, m *shardmap.Map) links {
	l := links{byNode: make([]*wire.Link, len(m.Nodes)+1), nodeAt: map[*wire.Link]shardmap.NodeID{}}
	for _, node := range m.Nodes {
		if node.State != shardmap.Removed {
			link := pool.Link(wire.NodeTarget(m, node.ID))
			l.byNode[node.ID], l.nodeAt[link] = link, node.ID
		}
	}
	pool.Retain(func(t wire.Target) bool { return l.of(t.Node) != nil && l.of(t.Node).Target() == t })
	return l
}

func (l *links) of(node shardmap.NodeID) *wire.Link {
	if int(node) >= len(l.byNode) {
		return nil
	}
	return l.byNode[node]
}

func (l *links) Alive(node shardmap.NodeID) bool {
	link := l.of(node)
	return link != nil && link.Silence() < silentAfter
}

func (l *links) Send(node shardmap.NodeID, id uint64, m *msg.Write) bool {
	c := l.of(node).Conn()
	return c != nil && c.Queued() < maxQueuedBytes && c.Send(id, m) == nil
}

// tell sends a message that has no reply, if the node is connected and has room.
func (l *links) tell(node shardmap.NodeID, m msg.Message) {
	if link := l.of(node); link != nil {
		if c := link.Conn(); c != nil && c.Queued() < maxQueuedBytes {
			_ = c.Send(0, m) // If the connection has closed, the next one's greetings have any marks.
		}
	}
}
