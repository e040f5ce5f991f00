package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A fence gives every old shard a new epoch, and holds up keyed batches that are dated ahead.
func TestNoFenceIsSetWhileARetiredNodeCouldNotStoreIt(t *testing.T) {
	m := &shardmap.Map{Nodes: fleet(3, 1, 3), Shards: []shardmap.Shard{{Epoch: 4, Members: []nodeID{1, 2}, Retired: []nodeID{3}}}}
	m.BeginGrowth([]shardmap.Shard{{ID: 1, Epoch: 4, Members: []nodeID{1, 2}}})
	m.SearchNewShards()
	well := shardmap.Report{Epoch: 4, Proven: true, Synced: true}
	reports := []shardmap.Reports{{1: well, 2: well, 3: {Epoch: 2, Failing: true}}, {1: well, 2: well}}

	var g Grower
	for now := time.Duration(0); now < time.Minute; now += round100ms {
		if g.Step(m, reports, now, 0) != nil {
			t.Fatalf("the growth takes a step after %v", now)
		}
	}
	if awaited := m.GrowthAwaits(reports); !slices.Equal(awaited, []nodeID{3}) {
		t.Errorf("the growth is said to wait for %v", awaited)
	}

	reports[0][3] = shardmap.Report{Epoch: 4}
	g.Step(m, reports, time.Minute, 0)(m)
	if !m.LastGrowth().Fenced() {
		t.Errorf("once the disk works, the growth is %+v", m.LastGrowth())
	}
}

func TestNoFenceIsSetWhileANodeMayHoldLostLines(t *testing.T) {
	m := &shardmap.Map{Nodes: fleet(3, 1, 3), Shards: []shardmap.Shard{{Epoch: 4, Members: []nodeID{1, 2}}}}
	m.BeginGrowth([]shardmap.Shard{{ID: 1, Epoch: 4, Members: []nodeID{1, 2}}})
	m.SearchNewShards()
	m.Nodes[2].Unchecked = 7
	well := shardmap.Report{Epoch: 4, Proven: true, Synced: true}
	reports := []shardmap.Reports{{1: well, 2: well}, {1: well, 2: well}}

	var g Grower
	for now := time.Duration(0); now < time.Minute; now += round100ms {
		if g.Step(m, reports, now, 0) != nil {
			t.Fatalf("the growth takes a step after %v", now)
		}
	}
	if awaited := m.GrowthAwaits(reports); !slices.Equal(awaited, []nodeID{3}) {
		t.Errorf("the growth is said to wait for %v", awaited)
	}
	m.Nodes[2].Unchecked = 0
	if g.Step(m, reports, time.Minute, 0) == nil {
		t.Error("the growth waits for a node that has been checked")
	}
}
