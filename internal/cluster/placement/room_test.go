package placement

import (
	"testing"
	"time"
)

const diskBytes = 4000

// fill runs the world for a minute with replicas of those sizes, and disks that are judged as control judges them.
// It fails the test if one becomes full.
func (w *world) fill(t *testing.T, size func(shard int) uint64) {
	t.Helper()
	for range 60 {
		used, total := make([]uint64, len(w.Nodes)), uint64(0)
		w.ShardBytes = make([]uint64, len(w.readyAt))
		for shard, holders := range w.readyAt {
			w.ShardBytes[shard] = size(shard)
			total += size(shard)
			for n := range holders {
				used[n] += size(shard)
			}
		}
		w.ReplicaBytes = total / uint64(len(w.readyAt))
		margin := min(diskBytes/5, w.ReplicaBytes)
		for _, n := range w.Map.Nodes {
			if w.Nodes[n.ID].Up && used[n.ID] > diskBytes {
				t.Fatalf("%s needs %d of its %d bytes, with replicas of %d", n.Name, used[n.ID], diskBytes, w.ReplicaBytes)
			}
			free := diskBytes - min(diskBytes, used[n.ID])
			w.Nodes[n.ID].SpareBytes = free - min(free, margin)
			w.Nodes[n.ID].Crowded = free < diskBytes/20+margin/4
		}
		w.run(time.Second)
	}
}

func sized(bytes uint64) func(int) uint64 { return func(int) uint64 { return bytes } }

// repairedWhileSmall returns six nodes in three zones, of which one has died, and another has all six replicas of that zone.
func repairedWhileSmall(t *testing.T) *world {
	t.Helper()
	w := worldOf(6, 3)
	w.setUp(false, only(1))
	w.fill(t, sized(100))
	if got := w.survey(); got.maxLoad != 6 || got.minZones != 3 {
		t.Fatalf("after the repair: %+v", got)
	}
	return w
}

// After shards have been added, the first two hold nearly everything, and no disk has room for both.
func TestALargeReplicaGoesOnlyWhereItFits(t *testing.T) {
	grown := func(shard int) uint64 { return 10 + 2200*uint64(count(shard < 2)) }
	w := worldOf(6, 1)
	w.setUp(false, only(1))
	w.fill(t, grown)
	if w.unhealthy() != 1 || !w.planner.WantsRoom() {
		t.Errorf("%d shards are not healthy; wants room: %v", w.unhealthy(), w.planner.WantsRoom())
	}
	w.addNode(fleet(7, 1, 1)[6])
	w.fill(t, grown)
	if w.unhealthy() > 0 {
		t.Errorf("with an empty node, %d shards are not healthy", w.unhealthy())
	}
}

func TestBalancingMovesNoReplicaToADiskThatIsTooSmall(t *testing.T) {
	w := worldOf(6, 1)
	w.addNode(fleet(7, 1, 1)[6])
	w.ReplicaBytes, w.ShardBytes, w.Nodes[7].SpareBytes = 700, []uint64{2000, 2000, 10, 10, 10, 10}, 1000
	w.run(time.Minute)
	for i, s := range w.Map.Shards[:2] {
		if s.Holds(7) {
			t.Errorf("it has shard %d", i)
		}
	}
	if w.copies == 0 {
		t.Error("it got no small replica either")
	}
}

// The disks hold four full-grown replicas.
func TestRepairLeavesRoomForReplicasToGrow(t *testing.T) {
	w := repairedWhileSmall(t)
	for size := uint64(100); size <= diskBytes/4; size += 10 {
		w.fill(t, sized(size))
	}
	if got := w.survey(); got.maxLoad != 4 || w.unhealthy() > 0 {
		t.Errorf("%d shards are not healthy: %+v", w.unhealthy(), got)
	}
}

func TestAnInterruptedCopyNeedsRoomOnlyForTheRest(t *testing.T) {
	w := newTroubled(4)
	w.ReplicaBytes, w.ShardBytes, w.Nodes[4].SpareBytes = 1800, []uint64{2000}, 1000
	w.setUp(false, only(1))
	if w.until(time.Minute, wholeWithout(1)) {
		t.Fatal("a copy was made with no room")
	}
	w.LeftBytes = []map[int]uint64{4: {0: 1300}}
	if !w.until(time.Minute, wholeWithout(1)) {
		t.Errorf("got %+v", w.shard())
	}
}
