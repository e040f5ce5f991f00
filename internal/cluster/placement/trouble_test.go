package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// troubled is a world of one shard, on nodes 1 to 3, whose reports a test may bend.
type troubled struct {
	*world
	copyTime time.Duration
	bend     func(n nodeID, report *shardmap.Report)
}

func newTroubled(nodes int) *troubled {
	w := newWorld(fleet(nodes, 1, 1), []shardmap.Shard{shardmap.NewShard(0, []nodeID{1, 2, 3})})
	return &troubled{world: w, copyTime: copyTime, bend: func(nodeID, *shardmap.Report) {}}
}

func (w *troubled) shard() shardmap.Shard { return w.Map.Shards[0] }

// until reports whether the shard met the condition within d.
func (w *troubled) until(d time.Duration, condition func(shardmap.Shard) bool) bool {
	for end := w.now + d; w.now < end; w.now += round100ms {
		if condition(w.shard()) {
			return true
		}
		w.report()
		for n, report := range w.Reports[0] {
			if w.readyAt[0][n] == w.now+copyTime { // the copy has just begun
				w.readyAt[0][n] = w.now + w.copyTime + 1 // never again equal to the above
			}
			w.bend(n, &report)
			w.Reports[0][n] = report
		}
		copy(w.seen, w.Map.Shards)
		for _, s := range w.planner.Plan(w.View, w.now) {
			w.Map.Shards[s.ID] = s
		}
	}
	return false
}

func (w *troubled) wait(d time.Duration) { w.until(d, func(shardmap.Shard) bool { return false }) }

func wholeWithout(gone ...nodeID) func(shardmap.Shard) bool {
	return func(s shardmap.Shard) bool {
		return s.Settled() && len(s.Members) == shardmap.Copies && !slices.ContainsFunc(gone, s.Holds)
	}
}

// returnSlow brings node 1 back with a disk on which each proof takes 7 s.
func (w *troubled) returnSlow() {
	w.setUp(false, only(1))
	w.wait(5 * time.Second)
	w.Nodes[1] = Condition{Up: true, Slow: true}
	var joined time.Duration
	w.bend = func(n nodeID, report *shardmap.Report) {
		if n != 1 {
			return
		}
		if !report.Proven {
			joined = w.now
		}
		report.Proven = w.now-joined > 7*time.Second
	}
}

func TestANodeThatReturnsSlowIsReplaced(t *testing.T) {
	w := newTroubled(4)
	w.returnSlow()
	if !w.until(15*time.Second, wholeWithout(1)) {
		t.Fatalf("got %+v", w.shard())
	}
}

func TestASlowNodeIsKeptIfThereIsNoOther(t *testing.T) {
	w := newTroubled(3)
	w.returnSlow()
	w.wait(15 * time.Second)
	epoch := w.shard().Epoch
	w.wait(5 * time.Minute)
	if s := w.shard(); s.Epoch != epoch || !s.Healthy(w.Reports[0]) {
		t.Fatalf("got %+v, from epoch %d", s, epoch)
	}
}

func TestReplicasLeaveADiskThatStaysSlow(t *testing.T) {
	w := newTroubled(4)
	w.Nodes[1].Slow = true
	if w.until(DefaultPolicy.ReplaceAfter-time.Second, func(s shardmap.Shard) bool { return s.Learner != 0 }) {
		t.Fatal("a copy began at once")
	}
	if !w.until(10*time.Second, wholeWithout(1)) {
		t.Fatalf("got %+v", w.shard())
	}
}

func TestACrashLoopCannotBlockRepair(t *testing.T) {
	for name, c := range map[string]struct {
		down  time.Duration
		empty bool
	}{
		"empty, after each copy has begun":  {75 * time.Second, true},
		"intact, after each copy has begun": {75 * time.Second, false},
		"seldom":                            {6 * time.Minute, false},
		"before its grace is over":          {10 * time.Second, false},
	} {
		w := newTroubled(4)
		w.copyTime = max(time.Minute, c.down)
		w.bend = func(n nodeID, report *shardmap.Report) {
			if n == 1 {
				report.Lost, report.Synced = c.empty, report.Synced && c.down < time.Minute
			}
		}
		replaced, loops := false, 0
		for ; !replaced && loops < 10; loops++ {
			w.setUp(false, only(1))
			replaced = w.until(c.down, wholeWithout(1))
			w.setUp(true, only(1))
			w.wait(3 * time.Second)
		}
		if !replaced || c.empty && w.copies != 1 {
			t.Errorf("a node that returns %s: %d copies were begun, and the shard is %+v", name, w.copies, w.shard())
		}
	}
}

func TestALearnerNeverJoinsAMemberOfItsOwnMachine(t *testing.T) {
	w := newTroubled(4)
	w.Map.Nodes[3].Machine, w.Map.Nodes[2].State = w.Map.Nodes[2].Machine, shardmap.Draining
	w.copyTime = 10 * time.Second
	w.wait(time.Second)
	w.setUp(false, only(1))
	if w.until(time.Minute, w.Map.SharesMachine) {
		t.Fatalf("got %+v", w.shard())
	}
}

func (w *troubled) fill(nodes ...nodeID) {
	for _, n := range nodes {
		w.Nodes[n].Unfit = true
	}
	w.bend = func(n nodeID, report *shardmap.Report) { report.Failing = w.Nodes[n].Unfit }
}

func TestEmptyNodesTakeOverFromFullOnes(t *testing.T) {
	for _, full := range [][]nodeID{{2, 3}, {1, 2, 3}} {
		w := newTroubled(6)
		w.fill(full...)
		if !w.until(time.Duration(len(full))*10*time.Second, func(s shardmap.Shard) bool { return s.Epoch > 2 && s.Writable(w.Reports[0]) }) {
			t.Fatalf("with %v full, no writes: %+v", full, w.shard())
		}
		if !w.until(time.Minute, wholeWithout(full...)) {
			t.Fatalf("with %v full, got %+v", full, w.shard())
		}
	}
}

func TestFullDisksStayMembersIfThereIsNowhereToGo(t *testing.T) {
	w := newTroubled(3)
	w.fill(2, 3)
	epoch := w.shard().Epoch
	w.wait(5 * time.Minute)
	if w.shard().Epoch != epoch {
		t.Fatalf("got %+v", w.shard())
	}
}

func TestEmptyNodesTakeOverFromAFullOneThatStoresNoEpoch(t *testing.T) {
	for _, stuck := range []nodeID{2, 3} {
		w := newTroubled(6)
		w.fill(2, 3)
		stored := w.shard().Epoch
		w.bend = func(n nodeID, report *shardmap.Report) {
			report.Failing = w.Nodes[n].Unfit
			if n == stuck {
				report.Epoch = stored
			}
			// A learner has caught up only once every member has stored the epoch.
			if s := w.seen[0]; n == s.Learner && s.IsMember(stuck) && s.Epoch > stored {
				report.Synced = false
			}
		}
		if !w.until(time.Minute, wholeWithout(2, 3)) {
			t.Errorf("with %d stuck, got %+v", stuck, w.shard())
		}
	}
}
