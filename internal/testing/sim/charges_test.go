package sim

import (
	"testing"
	"time"
)

// Seed 25000010647, with -pairs. One disk is emptied and repaired. Later another node runs twice for a while.
func TestANodeRunsTwiceAfterAnotherWasRepaired(t *testing.T) {
	simulate(t, func() {
		for seed := range uint64(20) {
			w := newWorld(seed, func(p *plan) {
				*p = plan{weather: storm, nodes: 3, shards: 1, gateways: 2, policy: p.policy, hop: time.Millisecond, tie: 1, backlog: 100, auditOneIn: 1}
			})
			w.runTwiceAfterARepair()
			w.close()
			if w.violation != "" {
				t.Errorf("seed %d: %s", seed, w.violation)
			}
		}
	})
}

func (w *world) runTwiceAfterARepair() {
	repaired, doubled := w.nodes[0], w.nodes[1]
	w.awaitHealthy("the start")
	w.flood(10) // The first gateway keeps its marks of this first run.
	w.run(time.Second)
	w.replaceDisk(repaired)
	w.awaitHealthy("a disk is emptied")

	first, end := w.startElsewhere(doubled)
	w.redirect(first, nil)
	w.plan.searchGap = 10 * time.Millisecond
	w.keepSearching()
	for range 20 {
		w.send(w.newRequest(1), w.gateways[1])
		w.run(100 * time.Millisecond)
	}
	end()
	w.recover()
}
