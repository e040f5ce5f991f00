package control

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// lateNodes lists the nodes that most of the gateways which have been searching find slow. A slow gateway has no say.
func (r *roster) lateNodes() (late []shardmap.NodeID) {
	votes, voters := map[shardmap.NodeID]int{}, 0
	for key, s := range r.gateways {
		if s.up && s.beat.Searching && !r.slowGateways.isSlow(key) {
			voters++
			for _, id := range s.beat.SlowNodes {
				votes[id]++
			}
		}
	}
	for id, n := range votes {
		if 2*n > voters && r.current.Node(id) != nil {
			late = append(late, id)
		}
	}
	slices.Sort(late)
	return late
}
