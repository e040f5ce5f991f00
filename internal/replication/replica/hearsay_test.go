package replica

import (
	"testing"
	"time"
)

// Control drops a member that its fellows have missed for a second, so none may go on missing one that is back.
func TestAFellowThatWasProvingItselfIsSoonHeardAgain(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Minute) // Pulls slow down.
	w.nodes[c].cut = true
	w.crash(a)
	w.start(a)
	w.await("b to miss a", func() bool { return w.nodes[b].replica.Report().Unanswered&1 != 0 })
	w.nodes[c].cut = false
	w.await("a proof", func() bool { return w.nodes[a].replica.Report().Proven })
	if !w.until(time.Second, func() bool { return w.nodes[b].replica.Report().Unanswered&1 == 0 }) {
		t.Error("b still misses a")
	}
}
