package placement

import (
	"fmt"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Initial places a new cluster's shards on nodes, whose IDs count from 1.
func Initial(nodes []shardmap.Node, shards int) ([]shardmap.Shard, error) {
	if machines := Machines(nodes); machines < shardmap.Copies {
		return nil, fmt.Errorf("a cluster needs nodes on %d machines, and has them on %d", shardmap.Copies, machines)
	}
	l := newLayout(nodes, shards, func(nodeID) bool { return true })
	return l.placeFrom(0), nil
}

// placeFrom places the shards from first on, which have never existed.
func (l *layout) placeFrom(first int) []shardmap.Shard {
	var copysets [][]nodeID
	for shard := first; shard < len(l.sets); shard++ {
		set := l.idleCopyset(copysets)
		if set == nil {
			set = l.newCopyset(shard)
			copysets = append(copysets, set)
		}
		for _, n := range set {
			l.add(shard, n)
		}
	}
	// Whatever the planner would move later is free to move now.
	isNew := func(shard int) bool { return shard >= first }
	for m, ok := l.bestMove(isNew, nil, nil); ok; m, ok = l.bestMove(isNew, nil, nil) {
		l.remove(m.shard, m.from)
		l.add(m.shard, m.to)
	}
	var placed []shardmap.Shard
	for i, set := range l.sets[first:] {
		placed = append(placed, shardmap.NewShard(line.ShardID(first+i), slices.Sorted(slices.Values(set))))
	}
	return placed
}

// Machines counts the machines that have an active node.
func Machines(nodes []shardmap.Node) int {
	machines := map[string]bool{}
	for _, n := range nodes {
		if n.State == shardmap.Active {
			machines[n.Machine] = true
		}
	}
	return len(machines)
}

// idleCopyset returns a copyset whose nodes are all among the least loaded, and need no further copyset, or
// nil. Using those up first leaves the odd nodes out to mix with each other,
// where they would otherwise break up one copyset after another.
func (l *layout) idleCopyset(copysets [][]nodeID) []nodeID {
	least, leastInZone := math.MaxInt, make([]int, len(l.nodes)) // by zone, whether or not it is usable
	for zone := range leastInZone {
		leastInZone[zone] = math.MaxInt
	}
	for _, n := range l.usable {
		zone := l.nodes[n].zone
		least, leastInZone[zone] = min(least, l.load(n)), min(leastInZone[zone], l.load(n))
	}
	busy := func(n nodeID) bool {
		if l.zones == shardmap.Copies { // each zone takes one of everything, whatever its size
			return l.load(n) > leastInZone[l.nodes[n].zone] || l.load(n) >= l.maxLoad
		}
		return l.load(n) > least
	}
	for _, set := range copysets {
		if !slices.ContainsFunc(set, busy) && !slices.ContainsFunc(set, func(n nodeID) bool { return l.load(n) < l.width }) {
			return set
		}
	}
	return nil
}

// newCopyset draws on the zones and machines with the most room, so that none
// is left over at the end with nobody to pair with.
func (l *layout) newCopyset(shard int) []nodeID {
	zoneRoom, machineRoom := make([]int, len(l.nodes)), make([]int, len(l.nodes))
	least := l.load(slices.MinFunc(l.usable, func(a, b nodeID) int { return l.load(a) - l.load(b) }))
	for _, n := range l.usable {
		zoneRoom[l.nodes[n].zone] += count(l.load(n) == least)
		machineRoom[l.nodes[n].machine] += count(l.load(n) == least)
	}
	var set []nodeID
	for range shardmap.Copies {
		set = append(set, l.best(set, func(n nodeID) ties {
			return ties{l.badPairs(n, set), -zoneRoom[l.nodes[n].zone], -machineRoom[l.nodes[n].machine], l.machineLoad(n), l.lot(shard, n)}
		}))
	}
	return set
}
