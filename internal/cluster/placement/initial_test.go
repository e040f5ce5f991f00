package placement

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// fleet deals machines into zones in turn.
func fleet(machines, nodesEach, zones int) []shardmap.Node {
	var nodes []shardmap.Node
	for i := range machines * nodesEach {
		machine := i / nodesEach
		nodes = append(nodes, shardmap.Node{
			ID: nodeID(i + 1), Name: fmt.Sprint("n", i), Machine: fmt.Sprint("m", machine), Zone: fmt.Sprint("z", machine%zones),
		})
	}
	return nodes
}

// survey is what a placement comes to.
type survey struct {
	minLoad, maxLoad      int // of the active nodes
	minZones, minMachines int // of a shard
	meanPeers             float64
}

func surveyOf(nodes []shardmap.Node, shards []shardmap.Shard) survey {
	s := survey{minLoad: len(shards), minZones: 3, minMachines: 3}
	loads, pairs := map[nodeID]int{}, map[[2]nodeID]bool{}
	for _, shard := range shards {
		zones, machines := map[string]bool{}, map[string]bool{}
		for _, n := range shard.Members {
			loads[n]++
			zones[nodes[n-1].Zone], machines[nodes[n-1].Machine] = true, true
			for _, peer := range without(shard.Members, n) {
				pairs[[2]nodeID{n, peer}] = true
			}
		}
		s.minZones, s.minMachines = min(s.minZones, len(zones)), min(s.minMachines, len(machines))
	}
	for _, n := range nodes {
		if n.State == shardmap.Active {
			s.minLoad, s.maxLoad = min(s.minLoad, loads[n.ID]), max(s.maxLoad, loads[n.ID])
		}
	}
	s.meanPeers = float64(len(pairs)) / float64(len(loads))
	return s
}

func TestInitial(t *testing.T) {
	for _, c := range []struct {
		machines, nodesEach, zones, shards int
		want                               survey // meanPeers may be a little lower
	}{
		{3, 1, 1, 3, survey{3, 3, 1, 3, 2}},
		{3, 1, 3, 64, survey{64, 64, 3, 3, 2}},
		{4, 1, 1, 4, survey{3, 3, 1, 3, 3}},
		{12, 1, 2, 12, survey{3, 3, 2, 3, 2}},
		{12, 1, 4, 12, survey{3, 3, 3, 3, 2}},
		{12, 1, 3, 3, survey{0, 1, 3, 3, 2}},
		{18, 1, 3, 18, survey{3, 3, 3, 3, 2}},
		{21, 1, 3, 21, survey{3, 3, 3, 3, 4}},
		{600, 1, 3, 600, survey{3, 3, 3, 3, 6}},
		{100, 6, 1, 600, survey{3, 3, 1, 3, 6}},
		{100, 6, 3, 600, survey{2, 4, 3, 3, 6}},
		{1000, 1, 1, 1000, survey{3, 3, 1, 3, 6}},
		{1000, 1, 5, 4096, survey{12, 13, 3, 3, 6.2}},
	} {
		nodes := fleet(c.machines, c.nodesEach, c.zones)
		shards, err := Initial(nodes, c.shards)
		if err != nil {
			t.Fatal(err)
		}
		got := surveyOf(nodes, shards)
		if got.meanPeers > c.want.meanPeers-0.2 {
			got.meanPeers = max(got.meanPeers, c.want.meanPeers)
		}
		if got != c.want {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}

func TestInitialNeedsThreeMachines(t *testing.T) {
	if _, err := Initial(fleet(2, 5, 1), 10); err == nil {
		t.Error("ten nodes on two machines were accepted")
	}
}

func TestStrayZoneDoesNotGetEveryShard(t *testing.T) {
	nodes := fleet(60, 1, 2)
	nodes[0].Zone = "misspelt"
	shards, _ := Initial(nodes, 60)
	if got := surveyOf(nodes, shards); got.maxLoad > 6 || got.minZones < 2 {
		t.Errorf("got %+v", got)
	}
}

func drawNodes(t *rapid.T) []shardmap.Node {
	var nodes []shardmap.Node
	for machine := range rapid.IntRange(3, 12).Draw(t, "machines") {
		zone := rapid.IntRange(0, 3).Draw(t, "zone")
		for range rapid.IntRange(1, 3).Draw(t, "nodes") {
			nodes = append(nodes, shardmap.Node{ID: nodeID(len(nodes) + 1), Machine: fmt.Sprint(machine), Zone: fmt.Sprint(zone)})
		}
	}
	return nodes
}

func TestInitialOnUnevenFleets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := drawNodes(t)
		shards, err := Initial(nodes, rapid.IntRange(1, 40).Draw(t, "shards"))
		if got := surveyOf(nodes, shards); err != nil || got.minMachines != 3 {
			t.Fatalf("%+v, %v", got, err)
		}
		w := newWorld(nodes, slices.Clone(shards))
		w.run(2 * DefaultPolicy.ReplaceAfter)
		if w.copies != 0 {
			t.Fatalf("a new cluster made %d moves", w.copies)
		}
	})
}

func TestSmallerZoneSharesItsExtraLoad(t *testing.T) {
	nodes := fleet(125, 8, 3) // one zone has a machine fewer
	shards, _ := Initial(nodes, len(nodes))
	if most := mostOnAMachine(nodes, shards); most != 25 {
		t.Errorf("a machine has %d replicas, where 25 would do", most)
	}
}

func mostOnAMachine(nodes []shardmap.Node, shards []shardmap.Shard) (most int) {
	loads := map[string]int{}
	for _, s := range shards {
		for _, n := range s.Members {
			loads[nodes[n-1].Machine]++
			most = max(most, loads[nodes[n-1].Machine])
		}
	}
	return most
}
