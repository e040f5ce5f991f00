package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestSmallZonesAreThoseThatShardsLeaveOut(t *testing.T) {
	for _, c := range []struct {
		sizes []int
		want  []string
	}{
		{[]int{10, 10, 1}, []string{"z2"}},
		{[]int{10, 10, 3}, []string{"z2"}},
		{[]int{10, 10, 4}, nil},
		{[]int{10, 10, 1, 1}, []string{"z2", "z3"}},
		{[]int{10, 10, 10, 1}, nil},
		{[]int{2, 1, 1}, nil},
	} {
		var nodes []shardmap.Node
		for zone, size := range c.sizes {
			for range size {
				id := len(nodes) + 1
				nodes = append(nodes, shardmap.Node{ID: nodeID(id), Machine: fmt.Sprint(id), Zone: fmt.Sprint("z", zone)})
			}
		}
		shards, _ := Initial(nodes, len(nodes))
		got, spanned := SmallZones(nodes, len(nodes)), surveyOf(nodes, shards).minZones
		if !slices.Equal(got, c.want) || (spanned < 3) != (got != nil) {
			t.Errorf("%v: got %v, and every shard spans %d zones", c.sizes, got, spanned)
		}
	}
	if got := SmallZones(fleet(20, 1, 2), 20); got != nil {
		t.Errorf("of two zones, got %v", got)
	}
}

// Copies into the remaining zones would leave each shard with two replicas in one of them.
func TestZonesThatFailInTurnLeaveEveryShardAvailable(t *testing.T) {
	w := worldOf(12, 3)
	for _, zone := range []string{"z0", "z1", "z2"} {
		inZone := func(n shardmap.Node) bool { return n.Zone == zone }
		w.setUp(false, inZone)
		w.run(2 * time.Minute)
		for i, s := range w.Map.Shards {
			if !s.Available(w.Reports[i]) {
				t.Fatalf("without %s: %+v", zone, s)
			}
		}
		w.setUp(true, inZone)
		w.run(6 * time.Second)
	}
}

func TestADeadZoneOfThreeIsReplacedOnlyAfterTheLongWait(t *testing.T) {
	w := worldOf(12, 3)
	w.setUp(false, func(n shardmap.Node) bool { return n.Zone == "z0" })
	w.run(DefaultPolicy.OutageReplaceAfter - time.Minute)
	if w.copies > 0 {
		t.Errorf("%d copies have been started", w.copies)
	}
	w.run(2*time.Minute + 12*copyTime)
	if n := w.unhealthy(); n > 0 {
		t.Errorf("%d shards are not healthy", n)
	}
}

func TestAZoneOfOneNodeIsLeftOutRatherThanOverloaded(t *testing.T) {
	nodes := fleet(21, 1, 2)
	nodes[0].Zone = "small"
	shards, _ := Initial(nodes, len(nodes))
	held := 0
	for _, s := range shards {
		held += count(s.IsMember(nodes[0].ID))
	}
	if zones := surveyOf(nodes, shards).minZones; held != 2*shardmap.Copies || zones != 2 {
		t.Errorf("the node holds %d replicas, and a shard spans %d zones", held, zones)
	}
}
