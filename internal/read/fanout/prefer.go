package fanout

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// preferences orders each shard's nodes, the one to ask first. Every gateway makes the same choice, so that
// one replica's caches stay warm. A job waits for the busiest node, so that is given as few shards as can be.
//
// A member that has been dropped keeps its place until it is replaced. No other shard then moves,
// and the survivors share its searches. See journal/searching/sick-machines.md.
func preferences(shards []shardmap.Shard) [][]shardmap.NodeID {
	a := assignment{choices: make([][]shardmap.NodeID, len(shards)), served: map[shardmap.NodeID][]int{}}
	for i := range shards {
		a.choices[i] = places(&shards[i])
		for _, n := range a.choices[i] {
			a.served[n] = nil
		}
	}
	for i := range shards {
		a.add(i)
	}
	for n, served := range a.served {
		for _, i := range served { // The order is rotated, so that hedges too are spread over the nodes.
			at := slices.Index(a.choices[i], n)
			a.choices[i] = slices.Concat(a.choices[i][at:], a.choices[i][:at])
		}
	}
	return a.choices
}

// places lists a shard's members and, if it is short, the one that it dropped last.
func places(s *shardmap.Shard) []shardmap.NodeID {
	nodes := slices.Clone(s.Members)
	if n := dropped(s); n != 0 {
		nodes = append(nodes, n)
	}
	slices.Sort(nodes)
	return nodes
}

// dropped returns the node that keeps a place in a short shard, or 0.
func dropped(s *shardmap.Shard) shardmap.NodeID {
	switch {
	case len(s.Members) == shardmap.Copies:
		return 0
	case s.Leaving == 0 && len(s.Retired) > 0:
		return s.Retired[len(s.Retired)-1]
	default:
		return s.Leaving
	}
}

// samePlaces reports whether the shards have the same members and places in both lists.
func samePlaces(a, b []shardmap.Shard) bool {
	same := len(a) == len(b)
	for i := 0; same && i < len(a); i++ {
		same = slices.Equal(a[i].Members, b[i].Members) && dropped(&a[i]) == dropped(&b[i])
	}
	return same
}

// assignment gives each shard to one of its choices.
type assignment struct {
	choices [][]shardmap.NodeID
	served  map[shardmap.NodeID][]int
}

// add assigns the next shard, by an augmenting path: if its own nodes are taken, a chain of earlier
// shards each move to another of theirs, and the load falls on the least loaded node that any chain reaches.
func (a *assignment) add(shard int) {
	type move struct {
		shard int
		from  shardmap.NodeID // 0 for the new shard
	}
	var queue []shardmap.NodeID
	reachedBy := map[shardmap.NodeID]move{}
	offer := func(m move) {
		for _, n := range a.choices[m.shard] {
			if _, seen := reachedBy[n]; !seen {
				reachedBy[n], queue = m, append(queue, n)
			}
		}
	}
	offer(move{shard: shard})
	var best shardmap.NodeID
	for i := 0; i < len(queue); i++ {
		n := queue[i]
		if best == 0 || len(a.served[n]) < len(a.served[best]) {
			best = n
		}
		if mean := shard / len(a.served); len(a.served[best]) <= mean {
			break
		}
		for _, other := range a.served[n] {
			offer(move{other, n})
		}
	}
	for to := best; to != 0; to = reachedBy[to].from {
		m := reachedBy[to]
		a.served[to] = append(a.served[to], m.shard)
		if m.from != 0 {
			a.served[m.from] = slices.DeleteFunc(a.served[m.from], func(s int) bool { return s == m.shard })
		}
	}
}
