package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/shardmap"
)

// unreachableAfter is longer than a restart takes.
const unreachableAfter = 5 * time.Second

// reach remembers since when each peer's link has been down. Control hears a
// node by that node's own connection, so it cannot see a closed port itself.
type reach struct {
	mu        sync.Mutex
	downSince map[shardmap.NodeID]time.Time
}

// unreachable lists the fellow members to which the node cannot connect.
func (n *Node) unreachable() (peers []shardmap.NodeID) {
	down := map[shardmap.NodeID]time.Time{}
	for _, s := range n.allSlots() {
		v := n.view.Load()
		for _, id := range v.shard(s.shard).Members {
			if id != v.self && !n.urgent.Link(v.Node(id).Address).Up() {
				down[id] = time.Now()
			}
		}
	}
	n.reach.mu.Lock()
	defer n.reach.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(down)) {
		if since, ok := n.reach.downSince[id]; ok {
			if down[id] = since; time.Since(since) >= unreachableAfter {
				peers = append(peers, id)
			}
		}
	}
	n.reach.downSince = down
	return peers
}
