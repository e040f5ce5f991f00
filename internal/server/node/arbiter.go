package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// arbitration drives the node's arbiter.
type arbitration struct {
	wake chan struct{}

	mu sync.Mutex
	// breaks counts the breaks in the node's continuity that the arbiter has been told of.
	breaks uint64
}

// arbitrated returns the members of the pairs whose arbiter the node is.
func arbitrated(a *host.Assignment) map[wire.Target]bool {
	members := map[wire.Target]bool{}
	for i := range a.Shards {
		term := a.Shards[i].Arbitration
		for _, id := range term.Pair {
			if term.Stands() && term.Arbiter == a.Self && a.Node(id) != nil {
				members[wire.NodeTarget(a.Map, id)] = true
			}
		}
	}
	return members
}

func (n *Node) wakeArbiter() {
	select {
	case n.arbitration.wake <- struct{}{}:
	default:
	}
}

// pollPairs sends the arbiter's polls until ctx ends. The first to each member dials it.
func (n *Node) pollPairs(ctx context.Context) error {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	for {
		polls, next := n.replicas.Arbiter.Polls(time.Now(), random)
		for _, poll := range polls {
			n.send(poll, true)
		}
		var due <-chan time.Time
		if !next.IsZero() {
			due = time.After(time.Until(next))
		}
		select {
		case <-due:
		case <-n.arbitration.wake:
		case <-ctx.Done():
			return nil
		}
	}
}

// checkArbitersContinuity comes before a plea, so that a restored process vouches for nobody on what it knew.
func (n *Node) checkArbitersContinuity() {
	n.arbitration.mu.Lock()
	defer n.arbitration.mu.Unlock()
	if breaks := n.continuity.count(); breaks != n.arbitration.breaks {
		n.arbitration.breaks = breaks
		n.replicas.Arbiter.Interrupted()
		n.wakeArbiter()
	}
}

// vouches is as in msg.Heartbeat.
func (n *Node) vouches() (vouches []shardmap.Vouch) {
	n.replicas.Arbiter.Vouching(func(shard line.ShardID, term shardmap.Epoch, member shardmap.NodeID) {
		vouches = append(vouches, shardmap.Vouch{Shard: shard, Term: term, Member: member})
	})
	return vouches
}
