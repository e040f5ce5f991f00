package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// describeCrowding has the crowded node report a disk with no room for a copy, until the faults end.
func (w *world) describeCrowding(v *placement.View) {
	if w.control.crowded == 0 || w.healing {
		return
	}
	v.ShardBytes = slices.Repeat([]uint64{1}, len(v.Map.Shards))
	for id := range v.Nodes {
		v.Nodes[id].SpareBytes = diskBytes
	}
	v.Nodes[w.control.crowded].Crowded, v.Nodes[w.control.crowded].SpareBytes = v.Nodes[w.control.crowded].Up, 0
}

// Of five nodes, n3 is alone in its zone and holds every shard. A storm begins as it starts to shed one.
func TestSeedsWithACrowdedNode(t *testing.T) {
	simulate(t, func() {
		for i := range max(seeds()/10, 1) {
			seed := *first + i
			w := newWorld(seed, func(p *plan) {
				p.weather, p.nodes, p.shards = storm, 5, 5
				p.early, p.strikeWrites, p.strikeMoves = true, false, false // until the move has begun
			})
			w.awaitHealthy("the start")
			w.control.crowded = 3
			shedding := func() bool {
				return slices.ContainsFunc(w.control.layout.Shards, func(s shardmap.Shard) bool { return s.Learner != 0 })
			}
			w.keepSending()
			if !w.runUntil(time.Minute, shedding) {
				w.failf("the crowded node sheds nothing:%s", w.status())
			}
			w.plan.strikeWrites, w.plan.strikeMoves = w.oneIn(2), true
			w.live()
			w.close()
			if w.violation != "" {
				t.Errorf("seed %d: %s", seed, w.violation)
			}
		}
	})
}
