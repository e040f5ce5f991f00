// Package placement decides which nodes hold which shards. It has no sockets
// and no clock: it is given the map, the replicas' reports and the time.
//
// In order of importance, a placement
//
//  1. never puts two replicas of a shard on one machine;
//  2. gives no node more than twice the mean number of replicas;
//  3. spreads each shard over as many zones as there are, unless that would fill one node's disk before the others;
//  4. keeps the nodes' loads within one replica of each other;
//  5. gives each node few peers, so that two failures seldom meet in one shard, but in a large cluster enough to share its searches;
//  6. spreads a lost machine's replicas over the others.
//
// Nine nodes in three zones hold nine shards as three separate copysets:
//
//	shards 0 3 6: a1 b1 c1    shards 1 4 7: a2 b2 c2    shards 2 5 8: a3 b3 c3
//
// Safety is not decided here. Every step is one of shardmap.Shard's
// transitions, which refuse whatever could lose a line.
package placement

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

type nodeID = shardmap.NodeID

// layout is a placement being worked on: where each shard is or is headed.
type layout struct {
	nodes    []site     // by node ID; 0 is unused
	usable   []nodeID   // those that may take a replica
	sets     [][]nodeID // by shard
	zones    int        // among the usable nodes
	allZones int        // among all nodes
	maxLoad  int
	width    int // the copysets that each node should be in
	// machines holds each machine's totals, by its number.
	machines []struct{ usable, load int }
}

// site is a node, with its zone and machine as small numbers.
type site struct {
	zone, machine int
	shards        []int
	avoided       bool // it is the last resort, short of a shard's losing a zone
}

func newLayout(nodes []shardmap.Node, shards int, usable func(nodeID) bool) *layout {
	l := &layout{nodes: make([]site, len(nodes)+1), sets: make([][]nodeID, shards), width: widthFor(nodes)}
	zones, machines, usableZones := map[string]int{}, map[string]int{}, map[int]bool{}
	l.machines = make([]struct{ usable, load int }, len(nodes))
	for _, n := range nodes {
		l.nodes[n.ID] = site{zone: number(zones, n.Zone), machine: number(machines, n.Machine)}
		if usable(n.ID) {
			l.usable = append(l.usable, n.ID)
			l.machines[l.nodes[n.ID].machine].usable++
			usableZones[l.nodes[n.ID].zone] = true
		}
	}
	l.zones, l.allZones = len(usableZones), len(zones)
	if count := len(l.usable); count > 0 {
		l.maxLoad = 2 * ((shardmap.Copies*shards + count - 1) / count)
	}
	return l
}

func number(seen map[string]int, name string) int {
	if _, ok := seen[name]; !ok {
		seen[name] = len(seen)
	}
	return seen[name]
}

func (l *layout) load(n nodeID) int { return len(l.nodes[n].shards) }

// machineLoad returns the mean load on a usable node's machine, in thousandths.
func (l *layout) machineLoad(n nodeID) int {
	m := l.machines[l.nodes[n].machine]
	return 1000 * m.load / m.usable
}

func (l *layout) add(shard int, n nodeID) {
	l.machines[l.nodes[n].machine].load++
	l.sets[shard] = append(l.sets[shard], n)
	l.nodes[n].shards = append(l.nodes[n].shards, shard)
}

func (l *layout) remove(shard int, n nodeID) {
	l.machines[l.nodes[n].machine].load--
	l.sets[shard] = without(l.sets[shard], n)
	l.nodes[n].shards = without(l.nodes[n].shards, shard)
}

// clashes counts the nodes of set, n aside, that share n's machine and its zone.
func (l *layout) clashes(n nodeID, set []nodeID) (machine, zone int) {
	for _, other := range set {
		if other != n {
			machine += count(l.nodes[other].machine == l.nodes[n].machine)
			zone += count(l.nodes[other].zone == l.nodes[n].zone)
		}
	}
	return machine, zone
}

// rank orders the choices open to a placement. Lower is better.
type rank [8]int

// ties is the end of a rank.
type ties [5]int

func (r rank) less(other rank) bool { return slices.Compare(r[:], other[:]) < 0 }

// best returns the usable node that should join set, or 0 if no machine is
// left. tieBreak orders nodes that are alike in zone and load. It is none of except.
func (l *layout) best(set []nodeID, tieBreak func(nodeID) ties, except ...nodeID) nodeID {
	var chosen nodeID
	var top rank
	for _, n := range l.usable {
		zone, ok := l.mayJoin(n, set, except)
		if !ok {
			continue
		}
		passedOver := l.nodes[n].avoided && (zone > 0 || l.hasSoundInNewZone(set, except...))
		r := rank{2*count(passedOver) + count(l.load(n) >= l.maxLoad), zone, l.load(n)}
		if chosen != 0 && slices.Compare(r[:3], top[:3]) > 0 {
			continue
		}
		rest := tieBreak(n)
		copy(r[3:], rest[:])
		if chosen == 0 || r.less(top) {
			chosen, top = n, r
		}
	}
	return chosen
}

func (l *layout) mayJoin(n nodeID, set, except []nodeID) (zoneClashes int, ok bool) {
	machine, zone := l.clashes(n, set)
	return zone, machine == 0 && !slices.Contains(set, n) && !slices.Contains(except, n)
}

// hasSoundInNewZone reports whether a node that is not avoided, nor one of except, could add a zone to set.
func (l *layout) hasSoundInNewZone(set []nodeID, except ...nodeID) bool {
	return slices.ContainsFunc(l.usable, func(n nodeID) bool {
		zone, ok := l.mayJoin(n, set, except)
		return ok && zone == 0 && !l.nodes[n].avoided
	})
}

// fill makes set the shard's, with as many more nodes as it lacks and can get, other than except.
func (l *layout) fill(shard int, set []nodeID, except ...nodeID) []nodeID {
	for _, n := range l.sets[shard] {
		l.remove(shard, n)
	}
	for _, n := range set {
		l.add(shard, n)
	}
	for len(l.sets[shard]) < shardmap.Copies {
		n := l.best(l.sets[shard], func(n nodeID) ties { return ties{l.badPairs(n, l.sets[shard]), l.machineLoad(n), l.lot(shard, n)} }, except...)
		if n == 0 {
			break
		}
		l.add(shard, n)
	}
	return l.sets[shard]
}

// byLoad returns the usable nodes, the least loaded first.
func (l *layout) byLoad() []nodeID {
	return slices.SortedStableFunc(slices.Values(l.usable), func(a, b nodeID) int { return cmp.Compare(l.load(a), l.load(b)) })
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func without[T comparable](items []T, drop T) []T {
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return item == drop })
}
