package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// unreachableAfter is longer than a restart takes.
const unreachableAfter = 5 * time.Second

// reach remembers since when each peer's link has been down. Control hears a
// node by that node's own connection, so it cannot see a closed port itself.
type reach struct {
	// callers holds the IDs of the peers that have connected to this run of the node,
	// at the address that it advertises.
	callers sync.Map

	mu        sync.Mutex
	downSince map[shardmap.NodeID]time.Time
}

// unreachable lists the members and learners of its shards to which the node cannot connect.
func (n *Node) unreachable() (peers []shardmap.NodeID) {
	down := map[shardmap.NodeID]time.Time{}
	for _, d := range n.replicas.All() {
		a := n.replicas.Assignment()
		shard := a.Entry(d.Shard)
		for _, id := range append([]shardmap.NodeID{shard.Learner}, shard.Members...) {
			if id != 0 && id != a.Self && !n.urgent.Link(wire.NodeTarget(a.Map, id)).Up() {
				down[id] = time.Now()
			}
		}
	}
	n.reach.mu.Lock()
	defer n.reach.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(down)) {
		if since, ok := n.reach.downSince[id]; ok {
			down[id] = since
			if time.Since(since) >= unreachableAfter {
				peers = append(peers, id)
			}
		}
	}
	n.reach.downSince = down
	return peers
}

// reaches lists those of the map's ProbeTargets to which the node is connected.
func (n *Node) reaches() []shardmap.NodeID {
	a := n.replicas.Assignment()
	if a == nil {
		return nil
	}
	return slices.DeleteFunc(a.ProbeTargets(a.Self), func(id shardmap.NodeID) bool { return !n.urgent.Link(wire.NodeTarget(a.Map, id)).Up() })
}

// unreachedBy returns a fellow member of the shard that has yet to connect to this
// run of the node, or 0. A node proves itself over its own connections, so it can
// be proven while its address or host name still leads its peers elsewhere.
func (n *Node) unreachedBy(a *host.Assignment, shard shardmap.Shard) shardmap.NodeID {
	if !shard.IsMember(a.Self) {
		return 0
	}
	for _, id := range shard.Members {
		_, called := n.reach.callers.Load(id)
		if id != a.Self && !called {
			return id
		}
	}
	return 0
}

// fullReports adds to the replicas' reports what only the node knows.
func (n *Node) fullReports() []shardmap.Report {
	reports := n.reports()
	a, hung := n.replicas.Assignment(), n.disk.hangs.Hung()
	for i := range reports {
		reports[i].Failing = reports[i].Failing || hung
		reports[i].Unreached = n.unreachedBy(a, a.Entry(reports[i].Shard)) != 0
		reports[i].Slow = n.disk.pace.Slow()
	}
	return reports
}
