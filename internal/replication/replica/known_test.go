package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// c has come back whole, but control has yet to add it.
func TestAPairThatLosesAMemberUsesTheOneThatReturned(t *testing.T) {
	known.Bug(t, "bug-pair-needs-both.md", func(t *testing.T) {
		w := newWorld(t, 1)
		w.save(a, b, c)
		w.crash(c)
		w.shrink(c)
		w.start(c)
		w.run(time.Second)
		w.nodes[b].cut = true
		w.run(time.Minute)
		w.expectRead(a, 0)
	})
}

func TestLateEvidenceOfARollbackThatWasMadeGoodStrandsNothing(t *testing.T) {
	known.Bug(t, "bug-late-evidence-strands.md", func(t *testing.T) {
		w := newWorld(t, 1)
		w.run(time.Second)
		oldB := w.nodes[b].disk.Clone()
		marks := w.restoreUnnoticed()
		for range maxProofs {
			w.empty(c)
			w.reboot(a)
		}
		w.restart(b, oldB)
		w.awaitHealthy()
		w.expectExcused(marks)
	})
}
