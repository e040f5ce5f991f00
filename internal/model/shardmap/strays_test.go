package shardmap

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

func TestALossThatMissedAGrowthIsFencedLate(t *testing.T) {
	stages := growthStages()
	grown := stages[len(stages)-1]
	for i, stage := range stages {
		if grown.MissedGrowth(&grown.Shards[0], stage) || stage.MissedGrowth(&stage.Shards[0], stages[max(0, i-1)]) {
			t.Errorf("after stage %d, one history has missed its own growth", i)
		}
		recovered := stage.Clone()
		recovered.Shards[0], _ = recovered.Shards[0].Outrank(1e9).Accept([]NodeID{1}, Doubt{Until: 1e9})
		m := Merge(recovered, grown)
		if missed := m.MissedGrowth(&m.Shards[0], recovered); missed != (stage != grown) {
			t.Errorf("after a loss at stage %d, missed is %t", i, missed)
		}
		if unfenced := stage.Shards[0].Fence.Shards == 0; unfenced && m.Strays().Until == 0 {
			t.Errorf("after a loss at stage %d, a gateway's own merge shows no strays", i)
		}
		m.Shards[0] = m.FenceLate(m.Shards[0], 2e9)
		if fence := m.Shards[0].Fence; m.MissedGrowth(&m.Shards[0], m) || fence.Step != m.GrowthStep() || fence.Shards != 2 {
			t.Errorf("after a loss at stage %d, the late fence is %+v", i, fence)
		}
	}
}

func TestTheCopiesOfAStrayAgreeOnItsHome(t *testing.T) {
	stages := growthStages()
	m := stages[len(stages)-1]
	if m.Strays().Until != 0 {
		t.Fatal("a plain growth leaves strays")
	}
	m.Shards[0] = m.FenceLate(m.Shards[0], 1000)
	rule := m.Strays()
	for n := range byte(20) {
		for _, minTime := range []int64{99, 100, 250, rule.Until + 1} {
			homes, _ := m.HomesFor(minTime)
			ref := line.BatchRef{ID: line.BatchID{n}, MinTime: minTime}
			home := Home(ref.ID, homes)
			for shard, b := range map[line.ShardID]line.Batch{0: {BatchRef: ref, Arrival: 900}, 1: {BatchRef: ref, Home: home, Diverted: home != 1, Arrival: 2000}} {
				rule.Shard = shard
				rule.Rehome(&b)
				if b.Home != home || b.Diverted != (home != shard) {
					t.Errorf("on shard %d, a batch whose home is %d is %+v", shard, home, b)
				}
			}
		}
		later := line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{n}, MinTime: rule.Until + 1}, Arrival: rule.Until + 1}
		rule.Rehome(&later)
		if later.Home != 0 || later.Diverted {
			t.Errorf("a later batch passes for a stray: %+v", later)
		}
	}
}

func TestOnlyALossBeforeAGrowthMakesCountsLookForUnsurveyedBatches(t *testing.T) {
	grow := func(m *Map) {
		m.BeginGrowth([]Shard{NewShard(line.ShardID(len(m.Shards)), []NodeID{1, 2, 3})})
		m.SearchNewShards()
		m.FenceOldShards(100)
		m.OpenNewShards(nil)
	}
	lose := func(m *Map) { m.Shards[0], _ = m.Shards[0].Outrank(2e18).Accept([]NodeID{1}, Doubt{Until: 50}) }
	restore := func(m *Map) { m.Shards[0] = m.Shards[0].Question(Doubt{Until: 50, Kind: DoubtRestore}) }
	expire := func(m *Map) {
		m.Shards[0], _ = m.Shards[0].Acknowledge(50)
		m.Shards[0].GivenUp = nil
		m.Shards[0], _ = m.Shards[0].Expire(60)
	}
	for name, c := range map[string]struct {
		steps []func(*Map)
		looks bool
	}{
		"growths":                      {steps: []func(*Map){grow, grow}},
		"a loss":                       {steps: []func(*Map){lose}},
		"a growth and a loss":          {steps: []func(*Map){grow, lose}},
		"a restore and a growth":       {steps: []func(*Map){restore, grow}},
		"an expired loss and a growth": {steps: []func(*Map){lose, grow, expire}},
		"a loss and a growth":          {steps: []func(*Map){lose, grow}, looks: true},
		"a loss between growths":       {steps: []func(*Map){grow, lose, grow}, looks: true},
	} {
		m := growthStages()[0]
		for _, step := range c.steps {
			step(m)
		}
		if rule := m.StraysToCount(); rule.Any() != c.looks || rule.Until != 0 {
			t.Errorf("after %s the rule is %+v", name, rule)
		}
	}
}

// Unkeyed batches lie anywhere, so those between two growths would pass for strays under a wider rule.
func TestOnlyABatchThatIsDatedAcrossAGrowthPassesForUnsurveyed(t *testing.T) {
	rule := Strays{Unsurveyed: 500, Growths: []Growth{
		{Before: 1, After: 2, Step: openStep, From: 100},
		{Before: 2, After: 4, Step: openStep, From: 600, Kept: []Span{{800, 900}}},
	}}
	for _, c := range []struct {
		arrival, minTime int64
		moves            bool
	}{{50, 50, false}, {300, 300, false}, {300, 850, false}, {550, 700, false}, {700, 700, false}, {50, 300, true}, {50, 700, true}, {300, 700, true}} {
		var moves bool
		for n := range byte(20) {
			b := line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{n}, MinTime: c.minTime}, Arrival: c.arrival}
			rule.Rehome(&b)
			moves = moves || b.Diverted
		}
		if moves != c.moves {
			t.Errorf("%+v: moves is %t", c, moves)
		}
	}
}

func TestStraysLastUntilEveryDatasetsHaveExpired(t *testing.T) {
	const day = 24 * time.Hour
	for retention, lasts := range map[time.Duration]bool{0: true, 400 * day: true, 2 * day: false} {
		stages := growthStages()
		m := stages[len(stages)-1]
		m.Shards[0] = m.FenceLate(m.Shards[0], int64(1000*day))
		m.Settings = settings.Of(
			settings.Datasets.Put("default", settings.Dataset{Retention: settings.Retention(day)}),
			settings.Datasets.Put("payments", settings.Dataset{Retention: settings.Retention(retention)}))
		m.MovePresent(int64(1010 * day))
		if rule := m.Strays(); rule.Any() != lasts {
			t.Errorf("after 10 days of a retention of %v, the rule is %+v", retention, rule)
		}
	}
}
