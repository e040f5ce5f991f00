package placement

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A node that has taken over the replicas of a dead one in its zone fills sooner than the others, and balancing
// cannot help if only that zone keeps the shards in three. A full disk would leave all of its shards at once.
// So a crowded node sheds them one at a time to the other zones, and balancing brings them back when there is room.
// See journal/bugs/fixed/bug-repair-fills-a-disk.md.

// mayShed reports whether the replica on from, one of members, should move to the node to, though the shard loses a zone.
func (r *round) mayShed(l *layout, shard int, members []nodeID, from, to nodeID) bool {
	if !r.Nodes[from].Crowded || l.spread(members) < shardmap.Copies || l.load(from)-l.load(to) < 2 {
		return false
	}
	stay := without(members, from)
	// If a fellow has as many replicas, it is the cluster that is short of room, and giving up zones would not mend that.
	// If a fellow is to leave, the shard could end in one zone.
	if slices.ContainsFunc(stay, func(n nodeID) bool { return l.load(n) >= l.load(from) || r.unwanted(n) }) {
		return false
	}
	return !slices.ContainsFunc(l.usable, func(n nodeID) bool {
		machine, zone := l.clashes(n, stay)
		return n != from && machine+zone == 0 && !slices.Contains(stay, n) && r.fits(n, r.need(n, shard))
	})
}

// observeChanges notes the nodes that are about to lose a replica, or may be.
func (r *round) observeChanges() {
	for _, s := range r.Map.Shards {
		if s.Learner != 0 || !s.Settled() || len(s.Retired) > 0 {
			for _, n := range s.Keepers() {
				r.conduct[n].changedAt = r.now
			}
		}
	}
}

// shed moves one replica off each crowded node whose disk shows the effect of earlier moves.
// It takes the largest that fits elsewhere, so that the fewest shards lose a zone.
func (c *copier) shed() {
	for _, node := range c.Map.Nodes {
		from := node.ID
		if !c.Nodes[from].Crowded || c.copies[from] > 0 || c.now-c.conduct[from].changedAt <= diskLag {
			continue
		}
		l := c.intended()
		var chosen move
		var size uint64 // a replica of unknown size has 0, and stays, since it could be moved to and fro
		for _, shard := range l.nodes[from].shards {
			if shard >= len(c.ShardBytes) || c.ShardBytes[shard] <= size || !c.movable(shard) {
				continue
			}
			members := c.Map.Shards[shard].Members
			to := c.bestFor(shard, without(members, from), movesPerNode, from)
			if to != 0 && !c.avoided(to) && !c.busy(to, shard, movesPerNode) && c.mayShed(l, shard, members, from, to) {
				chosen, size = move{shard, from, to}, c.ShardBytes[shard]
			}
		}
		if size > 0 {
			c.start(chosen.shard, chosen.from, chosen.to)
		}
	}
}
