package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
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

// lossOf returns a shard that has started over on some members, and whose doubt has been acknowledged.
func lossOf(s shardmap.Shard, at time.Time, members ...nodeID) shardmap.Shard {
	s, _ = s.Outrank(at.UnixNano()).Accept(members, shardmap.Doubt{Until: at.UnixNano()})
	s, _ = s.Acknowledge(at.UnixNano())
	return s
}

func TestAMergeUndoesNoLossWhateverTheClocksSaid(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	first := shardmap.NewShard(0, []nodeID{1, 2, 3})
	repaired, ahead := first, lossOf(first, now.Add(time.Hour), 1, 2, 3)
	repaired.Epoch += 100
	for name, test := range map[string]struct{ missed, latest shardmap.Shard }{
		"an hour back":           {lossOf(first, now.Add(time.Hour), 1, 2), lossOf(first, now, 3, 4, 5)},
		"a millisecond back":     {lossOf(first, now.Add(time.Millisecond), 1, 2), lossOf(first, now, 3, 4, 5)},
		"at 1970":                {repaired, lossOf(first, time.Unix(0, 0), 3, 4, 5)},
		"behind an earlier loss": {lossOf(ahead, now.Add(time.Millisecond), 1, 2), lossOf(ahead, now.Add(time.Minute), 3, 4, 5)},
	} {
		w := worldOf(6, 1)
		w.Map.Shards[0] = test.missed
		changes := Rejoin(w.View, []shardmap.Shard{test.missed, test.latest}, shardmap.Doubt{Until: now.UnixNano()})
		if len(changes) != 1 {
			t.Errorf("%s: the returning nodes undo the loss", name)
			continue
		}
		s := changes[0]
		pooled := slices.Concat(s.Members, s.GivenUp)
		overlooked := slices.ContainsFunc([]nodeID{1, 2, 3, 4, 5}, func(n nodeID) bool { return !slices.Contains(pooled, n) })
		if overlooked || !s.InDoubt() || s.Doubted <= test.missed.Epoch || !slices.Contains(s.Doubts, test.latest.LastDoubt()) {
			t.Errorf("%s: got %+v", name, s)
		}
		if s.MayUndo(test.missed) || s.MayUndo(test.latest) {
			t.Errorf("%s: a further offer would start the shard over again: %+v", name, s)
		}
	}
}

func TestAMergeOfOneHistoryStartsNothingOver(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	first := shardmap.NewShard(0, []nodeID{1, 2, 3})
	lost := lossOf(first, now, 3, 4, 5)
	repaired := lost
	repaired.Epoch += 100
	restored, _ := repaired.Question(shardmap.Doubt{Until: now.Add(time.Hour).UnixNano()}).Acknowledge(0)
	lostAgain, _ := restored.Outrank(now.UnixNano()).Accept([]nodeID{6}, shardmap.Doubt{Until: now.UnixNano()})
	for _, history := range [][]shardmap.Shard{{first, lost}, {first, lost, repaired}, {first, lost, repaired, restored}, {first, restored, lostAgain}} {
		w := worldOf(6, 1)
		w.Map.Shards[0] = history[len(history)-1]
		if changes := Rejoin(w.View, history, shardmap.Doubt{Until: now.UnixNano()}); len(changes) > 0 {
			t.Errorf("%+v became %+v", w.Map.Shards[0], changes[0])
		}
	}
}
