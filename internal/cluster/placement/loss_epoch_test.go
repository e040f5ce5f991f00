package placement

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Control's map is older than that of the nodes that are down, as after a recovery.
func TestAnAcceptedLossOutranksEpochsThatControlHasMissed(t *testing.T) {
	accept := func(at time.Time) *shardmap.Map {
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
	now := time.Unix(1_800_000_000, 0)
	for name, missed := range map[string]*shardmap.Map{"repairs": worldOf(6, 1).Map.Clone(), "another loss": accept(now.Add(-time.Hour))} {
		missed.Shards[0].Epoch += 100
		merged := shardmap.Merge(accept(now), missed).Shards[0]
		if merged.LastDoubt().Until != now.UnixNano() || merged.Doubted <= missed.Shards[0].Epoch {
			t.Errorf("after %s, the returning nodes undo the loss: %+v", name, merged)
		}
	}
}
