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
			w.Nodes[n.ID].SpareBytes, w.Nodes[n.ID].Crowded = free-min(free, margin), free < margin/2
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

// The disks hold four full-grown replicas.
func TestRepairLeavesRoomForReplicasToGrow(t *testing.T) {
	w := repairedWhileSmall(t)
	for size := uint64(100); size <= diskBytes/4; size += 10 {
		w.fill(t, sized(size))
	}
	if got := w.survey(); got.maxLoad != 4 || w.unhealthy() > 0 {
		t.Errorf("%d shards are not healthy: %+v", w.unhealthy(), got)
	}
	// The spread comes back with the room.
	w.fill(t, sized(100))
	if got := w.survey(); got.minZones != 3 {
		t.Errorf("once the replicas had shrunk: %+v", got)
	}
}

func TestReplicasThatFitKeepTheirSpread(t *testing.T) {
	w := repairedWhileSmall(t)
	w.changes = 0
	w.fill(t, sized(600))
	if w.changes > 0 {
		t.Errorf("%d changes", w.changes)
	}
}

func TestOneReplicaIsMovedIfThatIsEnough(t *testing.T) {
	w := repairedWhileSmall(t)
	w.fill(t, sized(600))
	for n := range w.Nodes {
		w.Nodes[n].Crowded = w.Nodes[n].SpareBytes == 0
	}
	w.run(copyTime + diskLag) // the disk's figure is that old
	w.fill(t, sized(620))
	if got := w.survey(); got.maxLoad != 5 {
		t.Errorf("got %+v", got)
	}
}

func TestEvenlyCrowdedNodesMoveNothing(t *testing.T) {
	w := worldOf(9, 3)
	w.fill(t, sized(1300))
	if !w.Nodes[1].Crowded || w.changes > 0 {
		t.Errorf("%d changes, with %+v", w.changes, w.Nodes[1])
	}
}

func TestALargeReplicaIsNotMovedToAndFro(t *testing.T) {
	w := repairedWhileSmall(t)
	uneven := func(shard int) uint64 { return 330 + 950*uint64(count(shard < 2)) }
	w.fill(t, uneven)
	if w.survey().maxLoad == 6 {
		t.Fatal("nothing was moved")
	}
	w.changes = 0
	w.fill(t, uneven)
	if w.changes > 0 {
		t.Errorf("%d more changes", w.changes)
	}
}

func TestANewNodeBesideACrowdedOneCostsNoZone(t *testing.T) {
	w := worldOf(6, 3)
	w.Nodes[1].Crowded = true
	for _, n := range fleet(9, 1, 3)[7:] {
		n.ID = nodeID(len(w.Map.Nodes) + 1)
		w.addNode(n)
	}
	w.ReplicaBytes = 100
	for n := 2; n < len(w.Nodes); n++ {
		w.Nodes[n].SpareBytes = diskBytes
	}
	w.run(5 * time.Minute)
	if got := w.survey(); got.minZones != 3 || got.minLoad == 0 {
		t.Errorf("got %+v", got)
	}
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

// A node first measures its disk before it has opened its replicas, and one of an earlier build tells no sizes.
func TestAReplicaOfUnknownSizeIsNotShed(t *testing.T) {
	w := repairedWhileSmall(t)
	w.changes = 0
	clear(w.ShardBytes)
	w.Nodes[4].Crowded, w.Nodes[4].SpareBytes = true, 0
	w.run(time.Minute)
	if w.changes > 0 {
		t.Errorf("%d changes", w.changes)
	}
}

func TestAQuickMoveIsWaitedForToo(t *testing.T) {
	w := repairedWhileSmall(t)
	w.Nodes[4].Crowded, w.Nodes[4].SpareBytes = true, 0
	for range diskLag / round100ms {
		w.run(round100ms)
		for shard, s := range w.Map.Shards {
			if s.Learner != 0 {
				w.readyAt[shard][s.Learner] = 0
			}
		}
	}
	if got := w.survey(); got.maxLoad != 5 {
		t.Errorf("got %+v", got)
	}
}
