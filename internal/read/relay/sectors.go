package relay

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A relay adds a round trip to every search, and spares the gateway about 80 µs a node. That pays from minNodes.
// Where nodes share machines the trip is mostly within one, and it pays from minNodesSharing. See journal/searching/early-start.md.
const minNodes, minNodesSharing = 96, 30

// Sectors divides the nodes into sets that relay for each other. None has more
// than size nodes. A size of 0 balances a gateway's packets against a relay's:
// 600 nodes make 21 sectors, and in a small cluster each node is its own.
//
// A sector lies within one zone, so a relay in a zone that is cut off holds up
// only nodes that are cut off too. The nodes of one machine stay together where they can.
func Sectors(m *shardmap.Map, size int) (sectors [][]*shardmap.Node) {
	var nodes []*shardmap.Node
	for i := range m.Nodes {
		if n := &m.Nodes[i]; n.State != shardmap.Removed && n.Address != "" {
			nodes = append(nodes, n)
		}
	}
	slices.SortStableFunc(nodes, func(a, b *shardmap.Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Machine, b.Machine))
	})
	size = cmp.Or(size, usualSize(nodes))
	for len(nodes) > 0 {
		inZone := 1
		for inZone < len(nodes) && nodes[inZone].Zone == nodes[0].Zone {
			inZone++
		}
		parts := (inZone + size - 1) / size
		for i := range parts {
			sectors = append(sectors, nodes[inZone*i/parts:inZone*(i+1)/parts])
		}
		nodes = nodes[inZone:]
	}
	return sectors
}

// usualSize takes nodes that are sorted by machine.
func usualSize(nodes []*shardmap.Node) int {
	machines := slices.CompactFunc(slices.Clone(nodes), func(a, b *shardmap.Node) bool { return a.Machine == b.Machine && a.Machine != "" })
	sharing := 2*len(machines) <= len(nodes)
	if len(nodes) < minNodesSharing || len(nodes) < minNodes && !sharing {
		return 1
	}
	return int(math.Ceil(1.25 * math.Sqrt(float64(len(nodes)))))
}
