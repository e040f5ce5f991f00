package placement

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// move takes one replica of a shard from one node to another.
type move struct {
	shard    int
	from, to nodeID
}

// bestMove returns the move that most improves the layout, among the movable
// shards and the nodes that are neither shunned nor too busy for the shard; both may be nil.
// A move either spreads a shard over more zones, or leaves the spread alone and
// evens out two loads, so a run of them ends. An avoided node gets a replica only for a zone that no other can add.
func (l *layout) bestMove(movable func(shard int) bool, shunned func(nodeID) bool, busy func(shard int, n nodeID) bool) (chosen move, found bool) {
	targets := l.byLoad()
	if shunned != nil {
		targets = slices.DeleteFunc(targets, shunned)
	}
	var top rank
	for shard, set := range l.sets {
		if len(set) != shardmap.Copies || !movable(shard) {
			continue
		}
		for _, from := range set {
			_, zoneClashes := l.clashes(from, set)
			mayImprove := zoneClashes > 0 && l.spread(set) < l.zones
			var stay []nodeID
			for _, to := range targets {
				gap := l.load(from) - l.load(to)
				if !mayImprove && gap < 2 || found && !mayImprove && (top[0] < 0 || -gap > top[1]) {
					break // the targets only get more loaded
				}
				if busy != nil && busy(shard, to) {
					continue
				}
				if stay == nil {
					stay = without(set, from)
				}
				machine, zone := l.clashes(to, stay)
				if machine > 0 || slices.Contains(set, to) || l.load(to) >= l.maxLoad || zone > zoneClashes || zone == zoneClashes && gap < 2 {
					continue
				}
				if l.nodes[to].avoided && (zone > 0 || zoneClashes == 0 || l.hasSoundInNewZone(stay)) {
					continue
				}
				r := rank{zone - zoneClashes, -gap}
				if found && slices.Compare(r[:2], top[:2]) > 0 {
					continue
				}
				r[2], r[3], r[4] = l.badPairs(to, stay), l.bonds(from, stay), l.lot(shard, to)
				if !found || r.less(top) {
					chosen, top, found = move{shard, from, to}, r, true
				}
			}
		}
	}
	return chosen, found
}

// spread counts the zones of set.
func (l *layout) spread(set []nodeID) int {
	zones := 0
	for i, n := range set {
		_, earlier := l.clashes(n, set[:i])
		zones += count(earlier == 0)
	}
	return zones
}

// bonds counts the replicas that n shares with the nodes of set. Moving where
// there are fewest soonest rids n of a peer.
func (l *layout) bonds(n nodeID, set []nodeID) int {
	total := 0
	for _, shard := range l.nodes[n].shards {
		for _, other := range set {
			total += count(slices.Contains(l.sets[shard], other))
		}
	}
	return total
}

// surplus returns the member that should make way for a fourth node. It is
// worked out afresh each time, so a new controller needs no record of a move.
func (l *layout) surplus(members []nodeID, newcomer nodeID, unwanted func(nodeID) bool) nodeID {
	all := append(slices.Clone(members), newcomer)
	var chosen nodeID
	var top rank
	for _, n := range members {
		machine, zone := l.clashes(n, all)
		r := rank{-machine, -count(unwanted(n)), -zone, -l.load(n), l.bonds(n, without(members, n))}
		if chosen == 0 || r.less(top) {
			chosen, top = n, r
		}
	}
	return chosen
}
