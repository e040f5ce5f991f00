package placement

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// acceptedAt returns the map of a cluster that has accepted a loss at some time.
func acceptedAt(at time.Time) *shardmap.Map {
	w := worldOf(6, 1)
	members := w.Map.Shards[0].Members
	w.setUp(false, only(members[0], members[1]))
	w.run(time.Minute)
	m := w.Map.Clone()
	for _, s := range w.planner.AcceptLoss(w.View, shardmap.Doubt{Until: at.UnixNano()}) {
		m.Shards[s.ID] = s
	}
	return m
}

// Control's map is older than that of the nodes that are down, as after a recovery.
func TestAnAcceptedLossOutranksEpochsThatControlHasMissed(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for name, missed := range map[string]*shardmap.Map{"repairs": worldOf(6, 1).Map.Clone(), "another loss": acceptedAt(now.Add(-time.Hour))} {
		missed.Shards[0].Epoch += 100
		merged := shardmap.Merge(acceptedAt(now), missed).Shards[0]
		if merged.LastDoubt().Until != now.UnixNano() || merged.Doubted <= missed.Shards[0].Epoch {
			t.Errorf("after %s, the returning nodes undo the loss: %+v", name, merged)
		}
	}
}

func TestAnAcceptedLossOutranksOneThatControlMissedOnALaterClock(t *testing.T) {
	known.Bug(t, "bug-second-loss-on-an-earlier-clock.md", func(t *testing.T) {
		now := time.Unix(1_800_000_000, 0)
		latest := acceptedAt(now)
		if merged := shardmap.Merge(latest, acceptedAt(now.Add(time.Hour))).Shards[0]; merged.LastDoubt().Until != now.UnixNano() {
			t.Errorf("the returning nodes undo the loss of epoch %d: %+v", latest.Shards[0].Epoch, merged)
		}
	})
}
