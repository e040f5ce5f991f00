package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// deferring returns a world in which shard 0 has dropped c, 10 s after it died.
func deferring(t *testing.T) (w *world, b, c nodeID) {
	w = worldOf(12, 3)
	w.ControlWhole = true
	b, c = w.Map.Shards[0].Members[1], w.Map.Shards[0].Members[2]
	w.setUp(false, only(c))
	w.run(10 * time.Second)
	if s := w.Map.Shards[0]; s.Leaving != c {
		t.Fatalf("the commit is not deferred: %+v", s)
	}
	return w, b, c
}

func TestADeferredCommitIsMadeAsSoonAsItIsNeeded(t *testing.T) {
	for name, event := range map[string]func(w *world, b, c nodeID){
		"a member restarts":        func(w *world, b, _ nodeID) { w.Reports[0][b] = shardmap.Report{} },
		"a control member is down": func(w *world, _, _ nodeID) { w.ControlWhole = false },
		"the node is drained":      func(w *world, _, c nodeID) { w.Map.Node(c).State = shardmap.Draining },
		"the node returns empty":   func(w *world, _, c nodeID) { w.Reports[0][c] = shardmap.Report{Lost: true} },
	} {
		w, b, c := deferring(t)
		event(w, b, c)
		changes := w.planner.Plan(w.View, w.now)
		if len(changes) == 0 || changes[0].ID != 0 || !slices.Contains(changes[0].Retired, c) {
			t.Errorf("%s: %+v", name, changes)
		}
	}
}

func TestADeferredCommitDelaysNoCopy(t *testing.T) {
	w, _, _ := deferring(t)
	w.run(DefaultPolicy.ShrinkAfter + DefaultPolicy.ReplaceAfter - 8*time.Second)
	if w.Map.Shards[0].Learner == 0 {
		t.Errorf("no copy has started: %+v", w.Map.Shards[0])
	}
}

func TestADeferredCommitOutlastsADeleteAndCostsTheSurvivorNoDoubt(t *testing.T) {
	w, b, c := deferring(t)
	w.setUp(false, only(b))
	w.Map.Shards[0].Epoch++
	w.Map.Shards[0].Deletions++
	w.run(time.Minute)
	changes := w.planner.AcceptLoss(w.View, shardmap.Doubt{Until: 1})
	if len(changes) == 0 || changes[0].Doubted != 0 || changes[0].Leaving != b || !slices.Contains(changes[0].Retired, c) {
		t.Errorf("got %+v", changes)
	}
}

// The node's first failure still dates its wait for a copy, since another shard lacks it.
func TestACommitIsDeferredAnewForANodeThatHadRejoinedOnlySomeShards(t *testing.T) {
	t.Parallel()
	w, _, c := deferring(t)
	w.run(15 * time.Second)
	w.setUp(true, only(c))
	slow := 1 + slices.IndexFunc(w.Map.Shards[1:], func(s shardmap.Shard) bool { return slices.Contains(s.Retired, c) })
	w.readyAt[slow][c] = w.now + time.Hour
	w.run(5 * time.Second)
	if !w.Map.Shards[0].Healthy(w.Reports[0]) || w.Map.Shards[slow].Learner != c {
		t.Fatalf("the node should be in shard 0, and catching up in shard %d: %+v", slow, w.Map.Shards)
	}
	w.setUp(false, only(c))
	w.run(22 * time.Second)
	if s := w.Map.Shards[0]; s.Leaving != c {
		t.Fatalf("the commit is not deferred: %+v", s)
	}
	w.run(3 * time.Second)
	if s := w.Map.Shards[0]; s.Learner == 0 {
		t.Errorf("no copy has started: %+v", s)
	}
}

func TestACommitIsDeferredAfterAShrinkThatComesLate(t *testing.T) {
	t.Parallel()
	w := worldOf(12, 3)
	w.ControlWhole = true
	b, c := w.Map.Shards[0].Members[1], w.Map.Shards[0].Members[2]
	w.setUp(false, only(c))
	w.pause(only(b), 22*time.Second)
	w.run(10 * time.Second)
	if s := w.Map.Shards[0]; s.Leaving != c {
		t.Errorf("the commit is not deferred: %+v", s)
	}
}
