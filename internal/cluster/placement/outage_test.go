package placement

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestAFourthZoneTakesOverFromADeadOneAFewShardsAtATime(t *testing.T) {
	const nodes = 120
	w := worldOf(nodes, 4)
	w.setUp(false, func(n shardmap.Node) bool { return n.Zone == "z0" })
	w.run(DefaultPolicy.ReplaceAfter)
	w.expect(t, "during the usual wait", 90, 0)
	w.run(30*time.Second + 8*copyTime)
	w.expect(t, "a minute after the zone died, and the time to copy", 0, 90)
	if got := w.survey(); got.minZones != 3 || w.mostAtOnce > nodes/nodesPerMove {
		t.Errorf("got %+v, with %d copies at once", got, w.mostAtOnce)
	}
}

func TestEarlyCopiesNeverCostAShardItsNextZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.IntRange(3, 4).Draw(t, "zones")
		w := worldOf(zones*rapid.IntRange(3, 6).Draw(t, "nodes in a zone"), zones)
		for range 3 {
			zone := fmt.Sprint("z", rapid.IntRange(0, zones-1).Draw(t, "zone"))
			inZone := func(n shardmap.Node) bool { return n.Zone == zone }
			w.setUp(false, inZone)
			w.run(time.Duration(rapid.IntRange(10, 70).Draw(t, "seconds")) * time.Second)
			for _, s := range w.Map.Shards {
				if got := surveyOf(w.Map.Nodes, []shardmap.Shard{s}); got.minZones != len(s.Members) {
					t.Fatalf("without %s, %+v spans %d zones", zone, s, got.minZones)
				}
			}
			w.setUp(true, inZone)
			w.run(20 * time.Second)
		}
	})
}

func TestADrainDoesNotWaitForADeadZone(t *testing.T) {
	w := worldOf(30, 3)
	w.Map.ClusterVersion = shardmap.VersionArbiters
	w.setUp(false, func(n shardmap.Node) bool { return n.Zone == "z0" })
	w.run(time.Minute)
	drained := w.Map.Shards[0].Members[0]
	w.Map.Node(drained).State = shardmap.Draining
	w.run(time.Minute)
	pairs := 0
	for _, s := range w.Map.Shards {
		pairs += count(len(s.Members) == 2)
		if s.Involves(drained) {
			t.Errorf("still on the node: %+v", s)
		}
	}
	if want := len(w.Map.Shards) - shardmap.Copies; pairs != want {
		t.Errorf("%d shards still wait for the zone, want %d", pairs, want)
	}
}
