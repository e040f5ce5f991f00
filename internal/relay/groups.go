package relay

import (
	"slices"

	"github.com/shardlight/shardlight/internal/shardmap"
)

const (
	// maxGroup bounds a node's connections, and the shards that a paused relay holds up.
	maxGroup = 16
	// minSaved is the fewest packets a search must save to make up for the hop.
	minSaved = 24
)

// Groups lists the sets of nodes that relay for each other: those that share a
// machine. There are none in a cluster that would gain too little.
func Groups(m *shardmap.Map) (groups [][]*shardmap.Node) {
	machines := map[string][]*shardmap.Node{}
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.State != shardmap.Removed && n.Machine != "" && n.Address != "" {
			machines[n.Machine] = append(machines[n.Machine], n)
		}
	}
	saved := 0
	for _, nodes := range machines {
		for group := range slices.Chunk(nodes, maxGroup) {
			if len(group) > 1 {
				groups, saved = append(groups, group), saved+len(group)-1
			}
		}
	}
	if saved < minSaved {
		return nil
	}
	return groups
}
