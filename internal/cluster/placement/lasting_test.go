package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// youngWorld has replicas of 100 bytes, which will grow to 1,000, on disks that can hold so many bytes of them.
func youngWorld(room uint64) *world {
	w := worldOf(12, 3)
	w.Map.ClusterVersion = shardmap.VersionArbiters
	w.ReplicaBytes, w.ShardGrowth = 100, slices.Repeat([]uint64{900}, len(w.Map.Shards))
	for n := range w.Nodes {
		w.Nodes[n].SpareBytes, w.Nodes[n].ReplicaRoomBytes = room-500, room
	}
	return w
}

func (w *world) refusedCopies() (refused int) {
	for _, next := range w.planner.NextCopies() {
		refused += count(next.Obstacle == NoLastingTarget)
	}
	return refused
}

func inZone(zone string) func(shardmap.Node) bool {
	return func(n shardmap.Node) bool { return n.Zone == zone }
}

func TestSurvivorsTakeOnlyTheCopiesThatTheyCanKeep(t *testing.T) {
	for room, copies := range map[uint64]int{3500: 0, 4500: 8, 5000: 12} {
		w := youngWorld(room)
		w.setUp(false, inZone("z2"))
		w.run(DefaultPolicy.OutageReplaceAfter + 5*time.Minute)
		if w.copies != copies || w.refusedCopies() != 12-copies || uint64(w.survey().maxLoad)*1000 > room {
			t.Errorf("with room for %d there were %d copies and %d refusals, and a node has %d replicas", room, w.copies, w.refusedCopies(), w.survey().maxLoad)
		}
		clear(w.ShardGrowth) // The operator shortens the retention.
		if w.run(time.Minute); w.unhealthy() > 0 {
			t.Errorf("with room for %d, %d shards stay short once they have stopped growing", room, w.unhealthy())
		}
	}
}

func TestTheForecastHoldsUpNoOtherRepair(t *testing.T) {
	w := youngWorld(3500)
	w.setUp(false, only(1))
	if w.run(2 * time.Minute); w.unhealthy() > 0 {
		t.Errorf("%d shards of one dead node stay short", w.unhealthy())
	}

	w = youngWorld(3500)
	w.setUp(false, inZone("z2"))
	w.run(time.Minute)
	w.setUp(false, only(w.Map.Shards[0].Members[0]))
	if w.run(2 * time.Minute); w.copies != 3 {
		t.Errorf("three shards have one replica in reach, and there were %d copies", w.copies)
	}
}

func TestTheForecastHoldsUpNoAcceptedLoss(t *testing.T) {
	w := youngWorld(3500)
	w.setUp(false, inZone("z2"))
	w.run(time.Minute)
	w.setUp(false, only(w.Map.Shards[0].Members...))
	w.run(time.Minute)
	if changes := w.planner.AcceptLoss(w.View, shardmap.Doubt{Until: 1}); len(changes) != 3 || len(changes[0].Members) != shardmap.Copies {
		t.Errorf("three shards are stranded, and the changes are %+v", changes)
	}
}
