package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// cutZone cuts each link of the first node's zone at a time of its own, and runs on
// until well after the last. The controller is in that zone, or outside it.
func (w *world) cutZone(seed uint64, spread time.Duration, controllerInside bool) (inside func(nodeID) bool) {
	const controller = 0
	start := w.now
	inside = func(n nodeID) bool {
		if n == controller {
			return controllerInside
		}
		return w.Map.Node(n).Zone == w.Map.Nodes[0].Zone
	}
	w.reaches = func(a, b nodeID) bool {
		link := rand.NewPCG(seed, uint64(min(a, b))<<32|uint64(max(a, b)))
		return inside(a) == inside(b) || w.now-start < time.Duration(link.Uint64()%uint64(spread))
	}
	for w.now < start+spread+10*time.Second {
		for _, n := range w.Map.Nodes {
			w.Nodes[n.ID].Up = w.reaches(controller, n.ID)
		}
		w.run(round100ms)
	}
	return inside
}

func TestASpreadingCutLeavesEachShardTwoMembersOutsideIt(t *testing.T) {
	for seed := range uint64(24) {
		w := worldOf([]int{3, 6, 60}[seed%3], 3)
		controllerInside := seed%4 != 0
		inside := w.cutZone(seed, time.Duration(1+seed)*time.Second, controllerInside)
		for _, s := range w.Map.Shards {
			outside := slices.DeleteFunc(slices.Clone(s.Members), inside)
			if len(outside) != 2 || s.Learner != 0 {
				t.Fatalf("seed %d: shard %d has members %v, of which %v are outside the cut, and the learner %d", seed, s.ID, s.Members, outside, s.Learner)
			}
			if !controllerInside && len(s.Members) != 2 {
				t.Fatalf("seed %d: shard %d has not dropped the member that nobody reaches", seed, s.ID)
			}
		}
	}
}

func TestANodeThatOnlyControlMissesIsKept(t *testing.T) {
	w := worldOf(9, 3)
	w.reaches = func(nodeID, nodeID) bool { return true }
	w.setUp(false, only(4))
	w.run(5 * time.Minute)
	if w.changes != 0 || w.planner.CutOff() {
		t.Errorf("%d changes, and the controller takes itself to be cut off: %t", w.changes, w.planner.CutOff())
	}
}

// A member's last report before a cut may be of an earlier epoch than it has taken up.
func TestAnOldReportAloneDropsNoMember(t *testing.T) {
	w := worldOf(3, 3)
	late := w.Map.Shards[0].Members[0]
	report := w.Reports[0][late]
	report.Epoch--
	w.Reports[0][late] = report
	for end := w.now + time.Minute; w.now < end; w.now += round100ms {
		if changes := w.planner.Plan(w.View, w.now); len(changes) > 0 {
			t.Fatalf("the planner made the change %+v", changes[0])
		}
	}
}

func TestAControllerThatMissesManyWorkingNodesWaitsLonger(t *testing.T) {
	w := worldOf(30, 3)
	zone := w.Map.Nodes[0].Zone
	w.reaches = func(_, to nodeID) bool { return to != 1 }
	w.setUp(false, func(n shardmap.Node) bool { return n.Zone == zone })
	w.run(DefaultPolicy.ReplaceAfter - time.Second)
	if w.changes != 0 || !w.planner.CutOff() {
		t.Fatalf("%d changes, and the controller takes itself to be cut off: %t", w.changes, w.planner.CutOff())
	}
	w.run(2 * time.Second)
	for _, s := range w.Map.Shards {
		if s.IsMember(1) || len(s.Members) < shardmap.Copies && !s.Holds(1) {
			t.Errorf("shard %d has members %v, and only node 1 is dead", s.ID, s.Members)
		}
	}
}

func TestRepeatedOutagesStartNoCopies(t *testing.T) {
	w := worldOf(999, 3)
	zone := w.Map.Nodes[0].Zone
	for _, hit := range []func(shardmap.Node) bool{
		func(n shardmap.Node) bool { return n.Zone == zone },
		func(shardmap.Node) bool { return true },
		func(n shardmap.Node) bool { return n.Zone == zone },
		func(n shardmap.Node) bool { return n.Zone == zone },
	} {
		w.setUp(false, hit)
		w.run(5 * time.Second)
		w.setUp(true, hit)
		w.run(2 * time.Second)
	}
	if w.copies != 0 || w.unhealthy() != 0 {
		t.Errorf("%d copies were started, and %d shards are not healthy", w.copies, w.unhealthy())
	}
}

// BenchmarkRound times one round of planning for 1,000 nodes, of which there are ten a second.
func BenchmarkRound(b *testing.B) {
	for _, name := range []string{"healthy", "zone silent"} {
		b.Run(name, func(b *testing.B) {
			w := worldOf(1000, 3)
			w.setUp(name == "healthy", func(n shardmap.Node) bool { return n.Zone == w.Map.Nodes[0].Zone })
			w.run(5 * time.Second)
			for b.Loop() {
				w.now += time.Millisecond
				w.planner.nextCopies = 0
				Upkeep(w.View, w.planner.Plan(w.View, w.now))
			}
		})
	}
}
