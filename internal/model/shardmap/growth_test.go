package shardmap

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// growthStages returns each map of a growth from one shard to two, whose first fence is lifted.
func growthStages() []*Map {
	members := []NodeID{1, 2, 3}
	maps := []*Map{{Cluster: "c", Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3}}, Shards: []Shard{NewShard(0, members)}}}
	for _, change := range []func(*Map){
		func(m *Map) { m.BeginGrowth([]Shard{NewShard(1, members)}) },
		(*Map).SearchNewShards,
		func(m *Map) { m.FenceOldShards(50) },
		(*Map).SearchNewShards,
		func(m *Map) { m.FenceOldShards(100) },
		func(m *Map) { m.OpenNewShards([]Span{{200, 300}}) },
	} {
		m := maps[len(maps)-1].Clone()
		change(m)
		maps = append(maps, m)
	}
	return maps
}

func TestAMergeNeverUndoesAGrowth(t *testing.T) {
	stages := growthStages()
	for i, later := range stages {
		for _, earlier := range stages[:i] {
			recovered := earlier.Clone()
			recovered.Version = 99 // A control that lost its state has counted on from here.
			m, err := Decode(Merge(recovered, later).Encode())
			if err != nil || m.GrowthStep() != later.GrowthStep() || len(m.Shards) != 2 || m.Shards[0].Fence.Step != later.Shards[0].Fence.Step {
				t.Errorf("stage %d became %+v: %v", i, m, err)
			}
			if later.CommonSum() == earlier.CommonSum() {
				t.Errorf("control would not ask for stage %d", i)
			}
		}
	}
}

func TestHomesFor(t *testing.T) {
	stages := growthStages()
	for minTime, want := range map[int64][]int{ // 0 is undecided
		49: {1, 1, 1, 1, 1, 1, 1}, 99: {1, 1, 1, 0, 1, 1, 1}, 100: {1, 1, 1, 0, 1, 0, 2}, 300: {1, 1, 1, 0, 1, 0, 1}, 301: {1, 1, 1, 0, 1, 0, 2},
	} {
		for i, m := range stages {
			if shards, decided := m.HomesFor(minTime); shards != want[i] || decided != (shards != 0) {
				t.Errorf("time %d at stage %d: %d shards, decided %t", minTime, i, shards, decided)
			}
		}
	}
}

func TestASurveyNeedsEveryKeeper(t *testing.T) {
	m := growthStages()[3]
	m.Shards[0].Retired = []NodeID{4}
	reports := Reports{}
	for node := range NodeID(4) {
		if _, done := m.Surveyed([]Reports{reports}); done {
			t.Fatalf("done after %d reports", node)
		}
		reports[node+1] = Report{Epoch: m.Shards[0].Epoch, Surveyed: true, Ahead: FewSpans{{60, 60 + int64(node)}}}
	}
	if times, done := m.Surveyed([]Reports{reports}); !done || !slices.Equal(times, []Span{{60, 63}}) {
		t.Errorf("got %v, %t", times, done)
	}
}

func TestFewSpansCoverEveryTime(t *testing.T) {
	var sent, got Report
	var times []int64
	for range 200 {
		times = append(times, 1+rand.Int64N(1<<rand.IntN(40)))
		sent.Ahead.Add(times[len(times)-1])
	}
	if err := pb.Decode(pb.Append(nil, &sent), &got); err != nil {
		t.Fatal(err)
	}
	for _, time := range times {
		if !slices.ContainsFunc(got.Ahead.All(), func(s Span) bool { return s.Has(time) }) {
			t.Fatalf("%v lacks %d", got.Ahead, time)
		}
	}
}
