package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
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

// The gateway's last batch was held up, and so expires before the one that it saved just before.
func TestRevertedMemoryBehindAnExpiredMarkGivesNoWrongAnswer(t *testing.T) {
	known.Bug(t, "bug-last-mark-expires-first.md", func(t *testing.T) {
		w := newWorld(t, 1)
		revert, late := w.checkpoint(a), []*writing{w.write(), w.write()}
		w.run(time.Second)
		var gateway SavedMarks
		w.nodes[c].cut = true
		w.saveThrough(&gateway, a, b)
		late[0].send(a, b)
		w.await("saved", func() bool { return late[0].saved })
		gateway.Record(0, late[0].batch, &late[0].quorum)

		w.nodes[b].cut, w.nodes[c].cut = true, false
		revert()
		for _, wr := range late {
			wr.send(a, c)
		}
		w.await("saved", func() bool { return late[1].saved })
		w.expireThrough(late[1].batch, a, c)
		w.outrun()
		w.examine(a, &msg.Ask{Marks: gateway.Of(0)})
		w.read(a)
	})
}
