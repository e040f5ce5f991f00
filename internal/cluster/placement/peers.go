package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A node's peers are the nodes with which it shares a shard. With two, failures seldom meet in a shard. But searches then cannot
// leave a group of three, so the slowest group sets the whole cluster's capacity. With six, they flow from a slow node to its peers,
// and on to theirs. See journal/cluster/six-peers.md.

// nodesPerCopyset keeps a node's peers to a fifth of the cluster, so that is the most often that a second failure meets the first.
const nodesPerCopyset = 10

// widthFor returns how many copysets each node should be in. Each gives it two peers.
func widthFor(nodes []shardmap.Node) int {
	active := 0
	for _, n := range nodes {
		active += count(n.State == shardmap.Active)
	}
	return min(max(active/nodesPerCopyset, 1), shardmap.Copies)
}

// wantsPeers reports whether n's next replica should bring it new peers. In a large cluster one replica
// more than the width does, since a repair that tied two nodes by two shards would make the busiest pair.
func (l *layout) wantsPeers(n nodeID) bool { return l.width > 1 && l.load(n) <= l.width }

// badPairs counts the nodes of set that n had better not join: its peers while it wants more, and otherwise all but its peers.
func (l *layout) badPairs(n nodeID, set []nodeID) int {
	total, wantsPeers := 0, l.wantsPeers(n)
	for _, other := range set {
		isPeer := slices.ContainsFunc(l.nodes[n].shards, func(s int) bool { return slices.Contains(l.sets[s], other) })
		total += count(isPeer == wantsPeers)
	}
	return total
}

// lot settles the last tie between nodes for a shard, as if at random. In the order of their IDs, the nodes
// would close into small rings that searches cannot leave, and each zone's repairs would fall on the same ring.
func (l *layout) lot(shard int, n nodeID) int {
	if l.width == 1 {
		return 0
	}
	return int(rand.NewPCG(uint64(shard), uint64(n)).Uint64() >> 33)
}
