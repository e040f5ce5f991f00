package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// witnesses records which of those who may know of a later state of the node's disk this run has heard.
type witnesses struct {
	// latest is the version of a map that was the latest at some time since the start, or 0.
	latest atomic.Uint64
	// greeted holds the IDs of the gateways that have shown their marks, until all are heard.
	greeted sync.Map
}

func (n *Node) awaitLatestMap(ctx context.Context) error {
	needed := func() bool {
		return slices.ContainsFunc(n.replicas.All(), func(d *driver) bool { return d.Report().Unwitnessed })
	}
	n.witnesses.latest.Store(n.agent.AwaitLatestMap(ctx, needed))
	n.wake()
	return nil
}

func (n *Node) greet(m *msg.ShowMarks) {
	if m.Gateway == 0 {
		n.replicas.ShowMarks(m)
	} else if n.replicas.AwaitsWitnesses() {
		n.witnesses.greeted.Store(m.Gateway, true)
		n.wake()
	}
}

// checkWitnesses is for each map that the open replicas have followed.
func (n *Node) checkWitnesses(m *shardmap.Map) {
	unheard := func(g shardmap.Gateway) bool {
		_, greeted := n.witnesses.greeted.Load(g.ID)
		return !greeted && !g.Excused
	}
	latest := n.witnesses.latest.Load()
	if n.replicas.AwaitsWitnesses() && latest != 0 && m.Version >= latest && !slices.ContainsFunc(m.Gateways, unheard) {
		n.replicas.Witnessed()
	}
}
