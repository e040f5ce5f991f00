package sim

import (
	"testing"
	"time"
)

// Seed 25000010647, with -pairs. One disk is emptied and repaired. Later another node runs twice for a while.
func TestANodeRunsTwiceAfterAnotherWasRepaired(t *testing.T) {
	simulate(t, func() {
		w := newScriptedWorld(3, 2)
		defer w.close()
		repaired, doubled := w.nodes[0], w.nodes[1]
		w.awaitHealthy("the start")
		w.flood(10) // The gateway keeps its marks of this first run.
		w.run(time.Second)
		w.replaceDisk(repaired)
		w.awaitHealthy("a disk is emptied")

		_, end := w.startElsewhere(doubled)
		w.plan.searchGap = 20 * time.Millisecond
		w.keepSearching()
		for range 20 {
			w.send(w.newRequest(1), w.gateways[1])
			w.run(100 * time.Millisecond)
		}
		end()
		w.recover()
		if w.violation != "" {
			t.Error(w.violation)
		}
	})
}
