package sim

import (
	"flag"
	"testing"
	"time"
)

var largeNodes = flag.Int("nodes", 0, "run TestLargeCluster on so many nodes, with as many shards")

// A large cluster has a seed's usual faults, and then loses a zone.
func TestLargeCluster(t *testing.T) {
	if *largeNodes == 0 {
		t.Skip("give -tags large and -nodes")
	}
	simulate(t, func() {
		for seed := *first; seed < *first+seeds(); seed++ {
			w := newWorld(seed, func(p *plan) { p.nodes, p.shards, p.sectorSize, p.searchBytes = *largeNodes, *largeNodes, 0, 0 })
			w.liveAndRecover()
			if !w.stopped && len(w.doubted()) == 0 {
				(&ordeal{world: w, a: w.nodes[0]}).cutZone()
			}
			w.close()
			t.Logf("seed %d, %s: %d faults, %d answers and %d acknowledgements in %v", seed, w.plan.weather, w.faults, w.answers, len(w.acks), w.now.Round(time.Second))
			if w.violation != "" {
				t.Errorf("seed %d: %.2000s", seed, w.violation)
			}
		}
	})
}
