package node

import (
	"context"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// lineagePatience is how long a start waits for the peers' word on folders with no label. After that, only those folders wait.
const lineagePatience = 30 * time.Second

// lineageHandler answers AskLineage, and passes on the rest.
type lineageHandler struct {
	wire.Handler
	lineage func() *msg.Lineage
}

func (n *Node) withLineage(next wire.Handler) wire.Handler {
	return lineageHandler{next, sync.OnceValue(n.folders().Lineage)}
}

func (h lineageHandler) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if _, ok := m.(*msg.AskLineage); !ok {
		h.Handler.Handle(c, id, m)
		return
	}
	// The first answer reads the disk, which a connection's reader must not wait for.
	go func() { _ = c.Send(id, h.lineage()) }() // the peer asks again
}

// lineageAsker returns an identity.Folders.PeerLineage, which asks each peer once.
func (n *Node) lineageAsker(ctx context.Context, patience time.Duration) func(shardmap.NodeID) *msg.Lineage {
	answers, giveUpAt := map[shardmap.NodeID]*msg.Lineage{}, time.Now().Add(patience)
	return func(peer shardmap.NodeID) *msg.Lineage {
		if _, asked := answers[peer]; !asked {
			answers[peer] = n.askLineage(ctx, peer, giveUpAt)
		}
		return answers[peer]
	}
}

// askLineage makes at least one attempt, and returns nil if none succeeds.
func (n *Node) askLineage(ctx context.Context, peer shardmap.NodeID, giveUpAt time.Time) *msg.Lineage {
	const attemptTimeout = 2 * time.Second
	pool := wire.NewPool(wire.PoolConfig{Security: n.env.Security, Lane: wire.Control})
	defer pool.Close()
	for {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		reply, err := pool.Link(wire.NodeTarget(n.agent.Current(), peer)).Call(attempt, &msg.AskLineage{})
		cancel()
		if lineage, ok := reply.(*msg.Lineage); ok {
			return lineage
		}
		if ctx.Err() != nil || time.Now().After(giveUpAt) {
			n.env.Log.Debug("a peer has not vouched for this node's unlabelled folders", "peer", n.agent.Current().Name(peer), "error", err)
			return nil
		}
	}
}
