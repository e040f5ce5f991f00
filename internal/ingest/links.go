package ingest

import (
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/wire"
)

// links is the real Network: one connection to each node of a map.
type links struct {
	byNode []*wire.Link // by NodeID; nil for a removed node
	nodeAt map[*wire.Link]shardmap.NodeID
}

func newLinks(pool *wire.Pool, m *shardmap.Map) links {
	l := links{byNode: make([]*wire.Link, len(m.Nodes)+1), nodeAt: map[*wire.Link]shardmap.NodeID{}}
	addresses := map[string]bool{}
	for _, node := range m.Nodes {
		if node.State == shardmap.Removed {
			continue
		}
		// A new node may have taken over the address of a dead one.
		link := pool.Link(node.Address)
		if other, taken := l.nodeAt[link]; taken {
			if node.Down && !m.Node(other).Down {
				continue
			}
			l.byNode[other] = nil
		}
		l.byNode[node.ID], l.nodeAt[link], addresses[node.Address] = link, node.ID, true
	}
	pool.Retain(func(addr string) bool { return addresses[addr] })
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
