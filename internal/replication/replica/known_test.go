package replica

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// c has come back whole, but control has yet to add it.
func TestAPairThatLosesAMemberUsesTheOneThatReturned(t *testing.T) {
	known.Bug(t, "bug-pair-needs-both.md", func(t *testing.T) {
		pairWithOneCutOff(t).expectRead(a, 0)
	})
}

func TestEvidenceOlderThanEveryProofStrandsNothingBesideARebuild(t *testing.T) {
	known.Bug(t, "bug-late-evidence-strands.md", func(t *testing.T) {
		w, marks := forgottenProofBesideARebuild(t)
		w.expectExcused(marks)
	})
}

// The simulation's seed 25000010647, in which b ran twice. a's disk was made good before b's went back.
func TestARollbackSoonAfterAnotherNodesRepairStrandsNothing(t *testing.T) {
	known.Bug(t, "bug-charge-mixes-old-and-new-marks.md", func(t *testing.T) {
		w := rollBackSoonAfterARepair(t)
		w.awaitHealthy()
		w.expectRead(c, 0)
	})
}
