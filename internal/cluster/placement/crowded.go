package placement

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// The spread over zones can give a node up to twice its share of the replicas, while they are small.
// If they then grow, its disk fills first, and it would be dropped from all of its shards at once. So a
// crowded node gives up replicas until it has room or is down to its share, even if their shards lose a zone.

// shedPause lets a replica that has moved be deleted, and the disk show it, before another is moved.
const shedPause = 2 * diskLag

// share is the most replicas that a node would have if all were loaded alike.
func (r *round) share() int {
	nodes := 0
	for _, n := range r.Map.Nodes {
		nodes += count(r.Nodes[n.ID].Up && n.State == shardmap.Active)
	}
	return (shardmap.Copies*len(r.Map.Shards) + nodes - 1) / max(1, nodes)
}

// overfilled reports whether the node is crowded, and a member of more than its share of the shards.
func (r *round) overfilled(n nodeID) bool {
	if !r.Nodes[n].Crowded {
		return false
	}
	if r.excess == nil {
		r.excess = slices.Repeat([]int{-r.share()}, len(r.Nodes))
		for i := range r.Map.Shards {
			for _, member := range r.Map.Shards[i].Members {
				r.excess[member]++
			}
		}
	}
	return r.excess[n] > 0
}

// shed moves replicas off overfilled nodes, one at a time from each. One of unknown size stays, since it could fill the next disk.
func (c *copier) shed() {
	for n, copies := range c.copies {
		if copies > 0 && c.conduct[n].hasShed {
			c.conduct[n].shedFrom = c.now + shedPause
		}
	}
	ready := func(n nodeID) bool { return c.overfilled(n) && c.copies[n] == 0 && c.now >= c.conduct[n].shedFrom }
	for i, size := range c.ShardBytes {
		members := c.Map.Shards[i].Members
		at := slices.IndexFunc(members, ready)
		if at < 0 || size == 0 || !c.movable(i) || !c.hasSpare(c.Map.Shards[i], members[at]) {
			continue
		}
		from := members[at]
		if to := c.target(i, from, movesPerNode); to != 0 && to != from {
			c.conduct[from].hasShed, c.conduct[from].shedFrom = true, c.now+shedPause
			c.start(i, from, to)
		}
	}
}

// wouldRefill reports whether a move to the node might only have to be undone. Replicas differ in size once
// shards have been added, so one that has shed gets no more than its share until it has room for as many again.
func (c *copier) wouldRefill(n nodeID) bool {
	load := c.intended().load(n)
	return c.conduct[n].hasShed && load >= c.share() && !c.fits(n, uint64(load)*c.ReplicaBytes)
}
