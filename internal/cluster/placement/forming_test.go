package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// newSurvivor returns a shard that has just started over from node 3. Its other members take a minute to copy it.
func newSurvivor(t *testing.T) *troubled {
	w := newTroubled(7)
	w.copyTime = time.Minute
	w.setUp(false, only(1, 2))
	w.wait(10 * time.Second)
	w.acceptLoss(t)
	w.bend = func(_ nodeID, report *shardmap.Report) { report.Proven = report.Proven && report.Synced }
	w.wait(time.Second)
	return w
}

func (w *troubled) acceptLoss(t *testing.T) {
	t.Helper()
	changes := w.planner.AcceptLoss(w.View, shardmap.Doubt{Until: 1})
	if len(changes) != 1 {
		t.Fatalf("no loss can be accepted in %+v", w.shard())
	}
	w.Map.Shards[0] = changes[0]
}

// hinder makes a node that control hears a hindrance to a forming shard, in each of the ways that it can be.
var hinder = map[string]func(w *troubled, bad nodeID){
	"unreachable": func(w *troubled, bad nodeID) {
		w.reaches = func(_, to nodeID) bool { return to != bad && w.Nodes[to].Up }
		w.bend = func(_ nodeID, report *shardmap.Report) { report.Proven = report.Proven && !w.shard().IsMember(bad) }
	},
	"unopened": func(w *troubled, bad nodeID) {
		w.bend = func(n nodeID, report *shardmap.Report) {
			report.Proven = report.Proven && !w.shard().IsMember(bad)
			if n == bad {
				*report = shardmap.Report{Failing: true}
			}
		}
	},
}

func TestAFormingShardWaitsForItsOnlySurvivor(t *testing.T) {
	w := newSurvivor(t)
	w.setUp(false, only(3))
	if w.until(30*time.Second, func(s shardmap.Shard) bool { return !s.IsMember(3) }) {
		t.Fatalf("the shard went on from unfinished copies: %+v", w.shard())
	}
	if !w.planner.Stranded(0) {
		t.Error("the operator has no way on")
	}
	w.setUp(true, only(3))
	if !w.until(2*time.Minute, shardmap.Shard.Settled) || !w.shard().IsMember(3) {
		t.Errorf("after the survivor returned: %+v", w.shard())
	}
}

func TestOnlyAnOperatorGivesUpASurvivor(t *testing.T) {
	for name, hinder := range hinder {
		t.Run(name, func(t *testing.T) {
			w := newSurvivor(t)
			hinder(w, 3)
			if w.until(uselessPatience+time.Minute, func(s shardmap.Shard) bool { return !s.IsMember(3) }) {
				t.Fatalf("got %+v", w.shard())
			}
			w.acceptLoss(t)
			if !w.until(3*time.Minute, shardmap.Shard.Settled) || !slices.Contains(w.shard().GivenUp, 3) {
				t.Errorf("got %+v", w.shard())
			}
		})
	}
}

func TestAFormingShardReplacesARecruit(t *testing.T) {
	w := newSurvivor(t)
	recruit := w.shard().Members[1]
	w.setUp(false, only(recruit))
	if !w.until(2*time.Minute, shardmap.Shard.Settled) || w.shard().IsMember(recruit) || !w.shard().IsMember(3) {
		t.Errorf("got %+v", w.shard())
	}
}

func TestASurvivorMayGoOnceItsLinesArePooled(t *testing.T) {
	s, _ := shardmap.NewShard(0, []nodeID{1, 2, 3}).Accept([]nodeID{3, 4, 5}, shardmap.Doubt{Until: 1})
	s, ok := s.Reform([]nodeID{4, 5, 6}, shardmap.Reports{4: {Epoch: s.Epoch, Proven: true}})
	if !ok || !s.Indispensable(4) || s.Indispensable(5) || s.Indispensable(6) || !s.Holds(3) {
		t.Errorf("got %+v, %v", s, ok)
	}
}

func TestANewShardFormsWithoutAMemberThatHindersIt(t *testing.T) {
	for name, hinder := range hinder {
		for _, nodes := range []int{3, 4} {
			w := newTroubled(nodes)
			w.Map.Shards[0] = shardmap.NewShard(0, []nodeID{1, 2, 3})
			w.seen[0] = w.shard()
			hinder(w, 1)
			if !w.until(time.Minute, shardmap.Shard.Serving) || len(w.shard().Members) != nodes-1 {
				t.Errorf("%s, among %d nodes: %+v", name, nodes, w.shard())
			}
		}
	}
}

func TestANodeThatNeverOpensItsReplicaCanBeGivenUp(t *testing.T) {
	for name, hinder := range map[string]func(*troubled, nodeID){
		"it fails to": hinder["unopened"],
		"it hangs":    func(w *troubled, bad nodeID) { w.opening = bad },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTroubled(5)
			hinder(w, 2)
			bend := w.bend
			w.bend = func(n nodeID, report *shardmap.Report) {
				bend(n, report)
				if n == 1 && len(w.shard().Doubts) == 0 {
					report.Proven, report.Lost = false, true
				}
			}
			w.wait(uselessPatience / 2)
			if w.planner.Stranded(0) {
				t.Error("a passing fault of the disk invites the operator to accept a loss")
			}
			w.wait(uselessPatience)
			w.acceptLoss(t)
			if !w.until(time.Minute, shardmap.Shard.Serving) || !slices.Contains(w.shard().GivenUp, 2) {
				t.Errorf("got %+v", w.shard())
			}
		})
	}
}
