package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// sickWorld is a world in which control also quarantines.
type sickWorld struct {
	*world
	quarantiner *Quarantiner
}

func sickWorldOf(machines, zones int) *sickWorld {
	return &sickWorld{worldOf(machines, zones), NewQuarantiner(DefaultPolicy)}
}

func (w *sickWorld) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.world.run(5 * round100ms)
		for _, n := range w.Map.Nodes {
			w.Nodes[n.ID].Reaches = slices.DeleteFunc(w.Map.ProbeTargets(n.ID), func(to nodeID) bool { return w.reaches != nil && !w.reaches(n.ID, to) })
		}
		for id, quarantine := range w.quarantiner.Plan(w.View, w.now) {
			w.Map.Node(id).SetQuarantine(quarantine, w.Nodes[id].Run)
		}
	}
}

func (w *sickWorld) elect() {
	w.planner, w.quarantiner = NewPlanner(DefaultPolicy), NewQuarantiner(DefaultPolicy)
}

func (w *sickWorld) replicasOn(n nodeID) (replicas int) {
	for _, s := range w.Map.Shards {
		replicas += count(s.Holds(n))
	}
	return replicas
}

func (w *sickWorld) expect(t *testing.T, when string, n nodeID, replicas int) {
	t.Helper()
	if w.replicasOn(n) != replicas || w.unhealthy() > 0 || w.survey().minZones < 3 {
		t.Fatalf("%s, the node has %d replicas, %d shards are unhealthy, and one spans %d zones", when, w.replicasOn(n), w.unhealthy(), w.survey().minZones)
	}
}

func TestANodeThatNoPeerReachesIsReplaced(t *testing.T) {
	const isolated = 4
	for name, reaches := range map[string]func(from, to nodeID) bool{
		"both ways":     func(from, to nodeID) bool { return from != isolated && to != isolated },
		"a closed port": func(_, to nodeID) bool { return to != isolated },
	} {
		w := sickWorldOf(9, 3)
		w.reaches = reaches
		w.run(time.Minute)
		w.expect(t, name+": after a minute", isolated, 0)
		w.elect()
		w.run(10 * time.Minute)
		if w.copies != 3 {
			t.Errorf("%s: there were %d copies", name, w.copies)
		}
		w.reaches = nil
		w.run(time.Minute)
		w.expect(t, name+": once it is reached", isolated, 3)
	}
}

func TestAHealthyNodeIsNotBlamedByTwoThatCannotConnect(t *testing.T) {
	w := sickWorldOf(9, 3)
	broken := w.Map.Shards[0].Members[:2]
	w.reaches = func(from, _ nodeID) bool { return !slices.Contains(broken, from) }
	if w.run(10 * time.Minute); w.changes > 0 {
		t.Errorf("shards changed %d times", w.changes)
	}
}

func TestAZoneThatIsCutFromItsPeersIsNotEmptied(t *testing.T) {
	for machines, mostCopies := range map[int]int{6: 3, 30: 0} {
		w := sickWorldOf(machines, 3)
		w.reaches = func(from, to nodeID) bool { return (w.Map.Node(from).Zone == "z0") == (w.Map.Node(to).Zone == "z0") }
		if w.run(5 * time.Minute); w.copies > mostCopies {
			t.Errorf("%d machines made %d copies", machines, w.copies)
		}
		w.reaches = nil
		w.run(time.Minute)
		w.expect(t, "once the cut has healed", 1, 3)
	}
}

func TestASlowNodeIsEmptiedUntilItRestartsOrAnHourHasPassed(t *testing.T) {
	const slow = 4
	for _, restarts := range []bool{true, false} {
		w := sickWorldOf(9, 3)
		w.Nodes[slow].Run = 1
		for range 120 {
			w.Nodes[slow].Late = w.replicasOn(slow) > 0
			w.run(time.Second / 2)
			if slices.ContainsFunc(w.Map.Shards, func(s shardmap.Shard) bool { return len(s.Members) < shardmap.Copies }) {
				t.Fatal("a shard is short of members")
			}
		}
		w.elect()
		w.run(10 * time.Minute)
		w.expect(t, "under a new controller", slow, 0)
		if restarts {
			w.Nodes[slow].Run++
		} else {
			w.now += slowQuarantineLasts
		}
		w.run(time.Minute)
		w.expect(t, "in the end", slow, 3)
	}
}

// A reboot of the slow machine does that, if the controller is on it.
func TestASlowNodeThatRestartsBetweenTwoControllersReturns(t *testing.T) {
	const slow = 4
	w := sickWorldOf(9, 3)
	w.Nodes[slow].Run, w.Nodes[slow].Late = 1, true
	w.run(time.Minute)
	w.expect(t, "while it is slow", slow, 0)
	w.Nodes[slow].Run, w.Nodes[slow].Late = 2, false
	w.elect()
	w.run(time.Minute)
	w.expect(t, "after the reboot", slow, 3)
}

func TestLatenessWithAnotherCauseMovesNothing(t *testing.T) {
	late := func(w *sickWorld, nodes ...nodeID) *sickWorld {
		for _, n := range nodes {
			w.Nodes[n].Late = true
		}
		return w
	}
	costly, bereft := sickWorldOf(60, 3), sickWorldOf(30, 3)
	bereft.setUp(false, func(n shardmap.Node) bool { return n.Zone == "z1" })
	for name, w := range map[string]*sickWorld{
		"an overload":             late(sickWorldOf(30, 3), 1, 5, 9, 13),
		"a costly shard":          late(costly, costly.Map.Shards[0].Members[:2]...),
		"a lost zone":             late(bereft, 1),
		"the only node of a zone": late(sickWorldOf(4, 3), 2),
	} {
		w.run(5 * time.Minute)
		if w.copies > 0 || slices.ContainsFunc(w.Map.Nodes, func(n shardmap.Node) bool { return n.Quarantine != shardmap.NoQuarantine }) {
			t.Errorf("%s: a node is quarantined, or there were copies: %d", name, w.copies)
		}
	}
}

func TestACopyToAnIsolatedSpareGoesElsewhere(t *testing.T) {
	w := sickWorldOf(9, 3)
	spare := w.Map.Nodes[0]
	spare.ID, spare.Name, spare.Machine = 10, "spare", "spare"
	w.addNode(spare)
	for _, s := range w.Map.Shards {
		w.Nodes[spare.ID].Unreachable = append(w.Nodes[spare.ID].Unreachable, s.Members...)
	}
	w.opening = spare.ID // Its copies never end.
	w.setUp(false, only(1))
	w.run(2 * time.Minute)
	w.expect(t, "after two minutes", spare.ID, 0)
}

func TestALateNodeKeepsItsReplicasWhileTheClusterIsStrained(t *testing.T) {
	const late = 4
	for name, strain := range map[string]func(w *sickWorld, on bool){
		"a rush": func(w *sickWorld, on bool) {
			for n := range 10 {
				w.Nodes[10+n].Busy = on
			}
		},
		"an outage in other shards": func(w *sickWorld, on bool) {
			w.setUp(!on, func(n shardmap.Node) bool {
				shares := func(s shardmap.Shard) bool { return s.IsMember(late) && s.IsMember(n.ID) }
				return n.Zone == "z1" && !slices.ContainsFunc(w.Map.Shards, shares)
			})
		},
	} {
		for _, quarantined := range []bool{false, true} {
			w := sickWorldOf(45, 3)
			w.Nodes[late].Late = true
			strain(w, true)
			if quarantined { // just before the strain
				w.Map.Node(late).SetQuarantine(shardmap.SlowSearches, 0)
			}
			w.run(5 * time.Minute)
			if w.copies > 0 || !quarantined && w.Map.Node(late).Quarantine != shardmap.NoQuarantine {
				t.Errorf("%s: the node is quarantined, or there were copies: %d", name, w.copies)
			}
			strain(w, false)
			w.run(2 * time.Minute)
			w.expect(t, "after "+name, late, 0)
		}
	}
}

func TestAPairOfLateNodesGetsAQuickThirdDuringAnOutage(t *testing.T) {
	w := sickWorldOf(45, 3)
	w.setUp(false, inZone("z2"))
	w.run(10 * time.Second)
	pair := w.Map.Shards[0].Members
	for _, n := range w.Map.Nodes {
		// One member of many other pairs is late too.
		w.Nodes[n.ID].Late = slices.Contains(pair, n.ID) || n.Zone == "z0" && w.replicasOn(n.ID) > 0 && !slices.ContainsFunc(w.Map.Shards, func(s shardmap.Shard) bool {
			return s.IsMember(n.ID) && (s.IsMember(pair[0]) || s.IsMember(pair[1]))
		})
	}
	w.run(2 * time.Minute)
	if members := w.Map.Shards[0].Members; w.copies != 1 || len(members) != shardmap.Copies || w.Nodes[members[2]].Late {
		t.Errorf("there were %d copies, and the shard has %v", w.copies, members)
	}
}
