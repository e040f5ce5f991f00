package placement

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestDeletesDoNotMoveTheEndOfAGracePeriod(t *testing.T) {
	w := worldOf(12, 3)
	w.setUp(false, only(1))
	deleteFor := func(d time.Duration) {
		const gap = 7 * time.Second
		for range d / gap {
			w.run(gap)
			w.Map.Deletions = append(w.Map.Deletions, shardmap.Deletion{})
			w.Map.FenceDeletions()
		}
	}
	deleteFor(DefaultPolicy.ReplaceAfter)
	if w.copies != 0 {
		t.Errorf("%d copies began within the grace period", w.copies)
	}
	deleteFor(time.Minute)
	w.run(time.Second)
	w.expect(t, "after the grace period", 0, 3)
}
