package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func (w *world) expect(t *testing.T, when string, unhealthy, copies int) {
	t.Helper()
	if w.unhealthy() != unhealthy || w.copies != copies {
		t.Fatalf("%s: %d shards unhealthy after %d copies, want %d after %d", when, w.unhealthy(), w.copies, unhealthy, copies)
	}
}

func TestQuickRestartChangesNothing(t *testing.T) {
	w := worldOf(12, 3)
	w.setUp(false, only(1))
	w.run(2 * time.Second)
	w.setUp(true, only(1))
	w.run(time.Minute)
	if w.changes != 0 {
		t.Errorf("%d changes", w.changes)
	}
}

func TestSilentNodeIsDroppedAndTakenBack(t *testing.T) {
	w := worldOf(12, 3)
	w.setUp(false, only(1))
	w.run(4 * time.Second)
	for _, s := range w.Map.Shards {
		if s.IsMember(1) || !s.Settled() {
			t.Fatalf("after 4 s: %+v", s)
		}
	}
	w.run(20 * time.Second)
	w.setUp(true, only(1))
	w.run(time.Second)
	w.expect(t, "a second after it returned", 0, 0)
}

func TestDeadNodeIsReplacedInItsZone(t *testing.T) {
	w := worldOf(12, 3)
	w.setUp(false, only(1))
	w.run(time.Minute)
	w.expect(t, "after the grace period", 0, 3)
	if got := w.survey(); got.minZones != 3 || got.maxLoad != 4 {
		t.Errorf("got %+v", got)
	}

	w.setUp(true, only(1))
	w.run(time.Minute)
	w.expect(t, "after it returned", 0, 6)
	if got := w.survey(); got != (survey{3, 3, 3, 3, 2}) {
		t.Errorf("the copysets did not form again: %+v", got)
	}
}

func TestCopyIsDroppedIfTheNodeReturns(t *testing.T) {
	w := worldOf(12, 3)
	before := slices.Clone(w.Map.Shards)
	w.setUp(false, only(1))
	for w.copies == 0 {
		w.run(round100ms)
	}
	w.setUp(true, only(1))
	w.run(time.Minute)
	w.expect(t, "after it returned", 0, 3)
	for i, s := range w.Map.Shards {
		if s.IsMember(1) != before[i].IsMember(1) {
			t.Errorf("got %+v", s)
		}
	}
}

func TestZoneOutageCopiesNothingAtFirst(t *testing.T) {
	inZone := func(n shardmap.Node) bool { return n.Zone == "z1" }
	w := worldOf(30, 3)
	w.setUp(false, inZone)
	w.run(10 * time.Minute)
	w.expect(t, "during the outage", 30, 0)
	w.setUp(true, inZone)
	w.run(time.Second)
	w.expect(t, "after it", 0, 0)

	w.setUp(false, inZone)
	w.run(17 * time.Minute)
	w.expect(t, "when the zone stays away", 0, 30)
	w.setUp(true, inZone)
	w.run(5 * time.Minute)
	if got := w.survey(); got.minZones != 3 || got.maxLoad != 3 || w.mostOnANode > repairsPerNode {
		t.Errorf("got %+v, with %d copies to one node", got, w.mostOnANode)
	}
}

func TestZoneThatReturnsSlowlyCopiesNothing(t *testing.T) {
	w := worldOf(60, 3)
	w.setUp(false, func(n shardmap.Node) bool { return n.Zone == "z1" })
	w.run(2 * time.Minute)
	for id := 2; id <= 60; id += 3 {
		w.setUp(true, only(nodeID(id)))
		w.run(5 * time.Second)
	}
	w.expect(t, "after the last node", 0, 0)
}

func TestStragglerOfAnOutageIsReplaced(t *testing.T) {
	w := worldOf(60, 3)
	w.setUp(false, func(n shardmap.Node) bool { return n.Zone == "z1" })
	w.run(2 * time.Minute)
	w.setUp(true, func(n shardmap.Node) bool { return n.ID != 2 })
	w.run(40 * time.Second)
	w.expect(t, "a grace period after the others returned", 0, 3)
}

func TestDeadMachineIsSpreadOverOthers(t *testing.T) {
	nodes := fleet(75, 8, 3)
	shards, _ := Initial(nodes, len(nodes))
	w := newWorld(nodes, shards)
	w.setUp(false, func(n shardmap.Node) bool { return n.Machine == "m1" })
	w.run(time.Minute)
	w.expect(t, "after the grace period", 0, 24)
	if most := mostOnAMachine(nodes, w.Map.Shards); most != 25 {
		t.Errorf("a machine that had 24 replicas has %d", most)
	}
}

func TestCopiesWaitForRoom(t *testing.T) {
	w := worldOf(12, 3)
	w.ReplicaBytes = 100
	w.Nodes[4].SpareBytes = 99
	w.setUp(false, only(1))
	w.run(time.Minute)
	w.expect(t, "with no room anywhere", 3, 0)
	if !w.planner.WantsRoom() {
		t.Error("the planner does not say why")
	}
	w.Nodes[4].SpareBytes = 100 // the world's disks never fill, so it stays at that
	w.run(time.Minute)
	w.expect(t, "with room for one at a time", 0, 3)
	if w.mostAtOnce != 1 || w.planner.WantsRoom() {
		t.Errorf("%d copies at once; wants room: %v", w.mostAtOnce, w.planner.WantsRoom())
	}
}

func TestCopiesDoNotOverfillASharedDisk(t *testing.T) {
	const room = 12 // replicas, of the 30 that are lost
	nodes := fleet(6, 10, 3)
	shards, _ := Initial(nodes, len(nodes))
	w := newWorld(nodes, shards)
	w.ReplicaBytes = 1
	w.setUp(false, func(n shardmap.Node) bool { return n.Machine == "m0" })
	for range 40 {
		for _, n := range nodes { // only the zone's other machine has any, and it looks every 5 s
			if n.Machine == "m3" {
				w.Nodes[n.ID].SpareBytes = uint64(max(0, room+30-w.whole("m3")))
			}
		}
		w.run(5 * time.Second)
	}
	if got := w.whole("m3") - 30; got != room || !w.planner.WantsRoom() {
		t.Errorf("%d copies went to a disk with room for %d", got, room)
	}
}

// whole counts the replicas that are wholly on a machine's disk.
func (w *world) whole(machine string) (total int) {
	for _, copies := range w.readyAt {
		for n, readyAt := range copies {
			total += count(readyAt <= w.now && w.Map.Node(n).Machine == machine)
		}
	}
	return total
}

func TestFormingShardIsNeverLeftToOneMember(t *testing.T) {
	for machines, healthy := range map[int]bool{3: false, 5: true} {
		w := worldOf(machines, 1)
		s := &w.Map.Shards[0]
		*s, _ = s.Accept(s.Members, shardmap.Doubt{})
		w.setUp(false, only(s.Members[0], s.Members[1]))
		for range 200 {
			w.run(round100ms)
			if len(s.Members) < 2 {
				t.Fatalf("%d machines: %+v", machines, s)
			}
		}
		if s.Healthy(w.Reports[0]) != healthy {
			t.Errorf("%d machines: %+v", machines, s)
		}
	}
}

func TestControlCutOffConcludesNothing(t *testing.T) {
	w := worldOf(30, 3)
	for _, up := range []bool{false, true} {
		for id := range 30 { // over about two seconds
			w.setUp(up, only(nodeID(id+1)))
			w.run(round100ms * time.Duration(id%2))
		}
		w.run(20 * time.Minute)
	}
	if w.changes != 0 {
		t.Errorf("%d changes", w.changes)
	}
}

func TestGrowingMovesOnlyWhatItMust(t *testing.T) {
	w := worldOf(30, 3)
	for _, n := range fleet(45, 1, 3)[30:] {
		w.addNode(n)
	}
	w.run(3 * time.Minute)
	w.expect(t, "after growing by half", 0, 30)
	if got := w.survey(); got.minLoad != 2 || got.maxLoad != 2 || got.minZones != 3 || got.meanPeers > 4 || w.mostAtOnce > 4 {
		t.Errorf("got %+v, with %d copies at once", got, w.mostAtOnce)
	}
}

func TestDrain(t *testing.T) {
	w := worldOf(7, 1)
	w.Map.Nodes[2].State = shardmap.Draining
	w.run(time.Minute)
	for _, s := range w.Map.Shards {
		if s.Holds(3) {
			t.Errorf("still on the node: %+v", s)
		}
	}
	w.expect(t, "after draining", 0, 3)
}

func TestTwoDeadWaitForTheOperator(t *testing.T) {
	w := worldOf(6, 1)
	members := w.Map.Shards[0].Members
	w.setUp(false, only(members[0], members[1]))
	w.run(time.Hour)
	if !w.planner.Stranded(0) || w.planner.Stranded(1) || w.changes != 0 {
		t.Fatalf("%d changes; shard 0 is %+v", w.changes, w.Map.Shards[0])
	}
	for _, s := range w.planner.AcceptLoss(w.View, shardmap.Doubt{Until: 1}) {
		if !s.IsMember(members[2]) || len(s.Doubts) != 1 {
			t.Errorf("got %+v", s)
		}
		w.Map.Shards[s.ID] = s
	}
	w.run(time.Minute)
	if w.unhealthy() != 0 {
		t.Errorf("got %+v", w.Map.Shards)
	}
}

func TestNoLossIsOfferedWhileANodeOpensItsReplica(t *testing.T) {
	w := worldOf(6, 1)
	members := w.Map.Shards[0].Members
	w.setUp(false, only(members[0]))
	w.opening = members[1]
	w.run(time.Minute)
	if changes := w.planner.AcceptLoss(w.View, shardmap.Doubt{Until: 1}); w.planner.Stranded(0) || len(changes) > 0 {
		t.Fatalf("the operator may do %+v", changes)
	}
	w.setUp(false, only(members[1]))
	w.run(time.Minute)
	if !w.planner.Stranded(0) {
		t.Error("stopping the node does not strand the shard")
	}
}

// Whatever happens, and however often the controller changes, the cluster ends
// up healthy and then stays still.
func TestAnyHistorySettles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := drawNodes(t)
		shards, _ := Initial(nodes, rapid.IntRange(1, 20).Draw(t, "shards"))
		w := newWorld(nodes, shards)
		for range rapid.IntRange(1, 12).Draw(t, "events") {
			id := nodeID(rapid.IntRange(1, len(w.Map.Nodes)).Draw(t, "node"))
			switch rapid.SampledFrom([]string{"flip", "flip", "flip", "drain", "add", "elect"}).Draw(t, "event") {
			case "flip":
				w.Nodes[id].Up = !w.Nodes[id].Up
			case "drain":
				w.Map.Nodes[id-1].State = shardmap.Draining
				if Machines(w.Map.Nodes) < 3 {
					w.Map.Nodes[id-1].State = shardmap.Active
				}
			case "add":
				next := len(w.Map.Nodes) + 1
				w.addNode(shardmap.Node{ID: nodeID(next), Machine: fmt.Sprint("new", next), Zone: w.Map.Node(id).Zone})
			case "elect":
				w.planner = NewPlanner(DefaultPolicy)
			}
			w.run(rapid.SampledFrom([]time.Duration{round100ms, 3200 * time.Millisecond, 11 * time.Second, 34 * time.Second}).Draw(t, "wait"))
			if w.survey().minMachines < 2 {
				t.Fatalf("two replicas share a machine: %+v", w.Map.Shards)
			}
		}
		w.setUp(true, func(shardmap.Node) bool { return true })
		for before := -1; before != w.changes; w.run(40 * time.Second) {
			before = w.changes
			if w.now > time.Hour {
				t.Fatalf("still moving: %+v", w.Map.Shards)
			}
		}
		if w.unhealthy() != 0 || w.survey().minMachines != 3 {
			t.Fatalf("got %+v", w.Map.Shards)
		}
		for _, s := range w.Map.Shards {
			for _, n := range s.Members {
				if w.draining(n) {
					t.Fatalf("node %d was not drained: %+v", n, s)
				}
			}
		}
	})
}

// BenchmarkPlan times one round at 1,000 nodes, from the moment that 200 vanish
// until their replicas have been replaced.
func BenchmarkPlan(b *testing.B) {
	w := worldOf(1000, 5)
	w.setUp(false, func(n shardmap.Node) bool { return n.Zone == "z1" })
	for b.Loop() {
		w.run(round100ms)
	}
}
