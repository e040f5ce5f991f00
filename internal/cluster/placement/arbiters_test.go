package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// zoneDown returns a world in three zones that has lost node 1's, and has begun the shrinks.
func zoneDown(machines int, version shardmap.ClusterVersion) *world {
	w := worldOf(machines, 3)
	w.Map.ClusterVersion = version
	w.setUp(false, inZoneOf(w, 1))
	w.run(5 * time.Second)
	return w
}

func inZoneOf(w *world, id nodeID) func(shardmap.Node) bool {
	return func(n shardmap.Node) bool { return n.Zone == w.Map.Node(id).Zone }
}

func (w *world) terms() (standing int) {
	for _, s := range w.Map.Shards {
		standing += count(s.Arbitration.Stands())
	}
	return standing
}

func TestAZonesLossGivesEachPairAnArbiterWithItsShrink(t *testing.T) {
	w := zoneDown(600, shardmap.VersionArbiters)
	pairsOf := map[nodeID]map[[2]nodeID]bool{}
	for _, s := range w.Map.Shards {
		a := s.Arbitration
		if !a.Stands() || !w.Nodes[a.Arbiter].Up || s.Holds(a.Arbiter) {
			t.Fatalf("shard %d of %v has %+v", s.ID, s.Members, a)
		}
		if pairsOf[a.Arbiter] == nil {
			pairsOf[a.Arbiter] = map[[2]nodeID]bool{}
		}
		if pairsOf[a.Arbiter][pairOf(s.Members)] = true; len(pairsOf[a.Arbiter]) > 2 {
			t.Errorf("node %d is the arbiter of over two pairs, and there are three pairs for every two nodes", a.Arbiter)
		}
	}
	if w.changes != 2*len(w.Map.Shards) { // a shrink and its commit
		t.Errorf("that took %d changes of %d shards", w.changes, len(w.Map.Shards))
	}
	w.setUp(true, inZoneOf(w, 1))
	w.run(10 * time.Second)
	if left := slices.IndexFunc(w.Map.Shards, func(s shardmap.Shard) bool { return s.Arbitration.Exists() }); left >= 0 || w.unhealthy() > 0 {
		t.Errorf("after the zone's return, %d shards are not healthy, and shard %d has a term", w.unhealthy(), left)
	}
}

func TestNoArbiterIsAppointedWhoseAbsenceCouldStopAllWrites(t *testing.T) {
	w := worldOf(4, 4)
	w.Map.ClusterVersion = shardmap.VersionArbiters
	w.setUp(false, only(1))
	if w.run(25 * time.Second); w.terms() > 0 {
		t.Errorf("%d pairs have arbiters, though every shard has one of each pair", w.terms())
	}
}

func TestFromSixNodesEveryPairHasAnArbiterAndASpare(t *testing.T) {
	for _, machines := range []int{6, 7, 8, 10, 11, 21, 31} {
		w := zoneDown(machines, shardmap.VersionArbiters)
		for _, when := range []string{"with a zone down", "once an arbiter has died too"} {
			w.run(20 * time.Second)
			for _, s := range w.Map.Shards {
				if a := s.Arbitration; len(s.Members) == 2 && (!a.Stands() || !w.Nodes[a.Arbiter].Up) {
					t.Errorf("%d nodes, %s: shard %d of %v has %+v", machines, when, s.ID, s.Members, a)
				}
			}
			w.setUp(false, only(w.Map.Shards[0].Arbitration.Arbiter))
		}
	}
}

func TestPairsGetArbitersWhenTheClusterVersionRises(t *testing.T) {
	w := zoneDown(12, shardmap.VersionReceipts)
	if w.run(time.Minute); w.terms() > 0 {
		t.Fatal("there are terms below their cluster version")
	}
	w.Map.ClusterVersion = shardmap.VersionArbiters
	if w.run(time.Second); w.terms() != len(w.Map.Shards) {
		t.Errorf("%d of %d pairs have arbiters", w.terms(), len(w.Map.Shards))
	}
}

func TestAnArbiterIsReplacedOnlyWhileBothMembersAreHeard(t *testing.T) {
	w := zoneDown(12, shardmap.VersionArbiters)
	w.run(time.Minute)
	first := w.Map.Shards[0].Arbitration
	w.setUp(false, only(first.Arbiter, first.Pair[0]))
	if w.run(10 * time.Second); w.Map.Shards[0].Arbitration != first {
		t.Fatalf("with a member away, %+v became %+v", first, w.Map.Shards[0].Arbitration)
	}
	w.setUp(true, only(first.Pair[0]))
	w.run(time.Second)
	if a := w.Map.Shards[0].Arbitration; !a.Stands() || !w.Nodes[a.Arbiter].Up {
		t.Errorf("with both members back, it has %+v", a)
	}
}

func TestAnArbiterThatAMemberCannotReachIsOutwaitedAndReplaced(t *testing.T) {
	w := zoneDown(12, shardmap.VersionArbiters)
	w.run(time.Minute)
	first := w.Map.Shards[0].Arbitration
	w.cleared = func(s shardmap.Shard, n nodeID) bool {
		return s.ID != 0 || n != first.Pair[0] || s.Arbitration.Arbiter != first.Arbiter
	}
	w.Outwaited = map[line.ShardID]shardmap.Epoch{0: first.Term - 1}
	if w.run(10 * time.Second); !w.Map.Shards[0].Arbitration.Dismissed {
		t.Fatalf("before the gateways were outwaited, it has %+v", w.Map.Shards[0].Arbitration)
	}
	w.Outwaited[0] = first.Term
	w.run(time.Second)
	if a := w.Map.Shards[0].Arbitration; !a.Stands() || a.Arbiter == first.Arbiter {
		t.Errorf("%+v became %+v", first, a)
	}
}

func TestAMemberThatAnswersAloneIsCopiedOnceItsFellowHasHadTimeToRestart(t *testing.T) {
	w := zoneDown(12, shardmap.VersionArbiters)
	w.run(time.Minute)
	s := &w.Map.Shards[0]
	w.setUp(false, only(s.Members[0]))
	if w.run(DefaultPolicy.ReplaceAfter); s.Learner != 0 || w.planner.NextCopies()[0].Obstacle != Grace {
		t.Fatalf("node %d is copying already, or the forecast is wrong: %+v", s.Learner, w.planner.NextCopies()[0])
	}
	if w.run(5 * time.Second); s.Learner == 0 || !s.Arbitration.Stands() {
		t.Errorf("it has the learner %d, and %+v", s.Learner, s.Arbitration)
	}
}

func TestAMemberThatAnswersAloneIsCopiedBeforeItsShrinkHasCommitted(t *testing.T) {
	for name, returns := range map[string]func(s shardmap.Shard) []nodeID{
		"the dropped node": func(s shardmap.Shard) []nodeID { return []nodeID{s.Leaving} },
		"the other member": func(s shardmap.Shard) []nodeID { return s.Members[:1] },
		"both":             func(s shardmap.Shard) []nodeID { return []nodeID{s.Leaving, s.Members[0]} },
	} {
		w := worldOf(30, 3)
		w.Map.ClusterVersion, w.ControlWhole = shardmap.VersionArbiters, true
		w.setUp(false, inZoneOf(w, 1))
		w.run(5 * time.Second)
		s := &w.Map.Shards[0]
		w.setUp(false, only(s.Members[0]))
		w.run(DefaultPolicy.ReplaceAfter + 5*time.Second)
		if s.Leaving == 0 || s.Learner == 0 || !s.Arbitration.Stands() {
			t.Fatalf("35 s after a member went, it is %+v", s)
		}
		first := s.Learner
		w.setUp(false, only(first))
		if w.run(10 * time.Second); s.Learner == 0 || s.Learner == first {
			t.Fatalf("after the learner %d died, it is %+v", first, s)
		}
		w.setUp(true, only(returns(*s)...))
		w.Outwaited = map[line.ShardID]shardmap.Epoch{0: s.Arbitration.Term}
		if w.report(); w.Nodes[s.Leaving].Up { // The world proves only members.
			w.Reports[0][s.Leaving] = shardmap.Report{Epoch: s.Epoch, Proven: true}
			for _, next := range w.planner.Plan(w.View, w.now) {
				w.Map.Shards[next.ID] = next
			}
		}
		if w.run(time.Minute); !s.Available(w.Reports[0]) || s.Arbitration.Dismissed {
			t.Errorf("after the return of %s, it is %+v", name, s)
		}
	}
}

func TestTermsMakeWayForAFenceOnlyWhenItCanBeSet(t *testing.T) {
	w := zoneDown(12, shardmap.VersionArbiters)
	w.run(time.Minute)
	w.Map.Growths = []shardmap.Growth{{Before: len(w.Map.Shards), After: len(w.Map.Shards), Step: 1}}
	if w.run(5 * time.Second); w.terms() != len(w.Map.Shards) {
		t.Fatalf("only %d terms stand, though the growth waits for the zone", w.terms())
	}
	for i := range w.Map.Shards {
		w.Map.Shards[i].Retired = nil // The zone's nodes have been removed.
	}
	w.planner.nextCopies = w.now + time.Hour
	var grower Grower
	for range 40 {
		w.run(round100ms)
		if fence := grower.Step(w.Map, w.Reports, w.now, 1); fence != nil {
			if i := slices.IndexFunc(w.Map.Shards, func(s shardmap.Shard) bool { return s.Arbitration.Exists() }); i >= 0 {
				t.Errorf("shard %d is fenced during a term", i)
			}
			return
		}
	}
	t.Error("the fence was never set")
}
