package shardmap

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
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
