package placement

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// waitPolicy has a long wait that is quick to simulate.
var waitPolicy = Policy{ShrinkAfter: 3 * time.Second, ReplaceAfter: 30 * time.Second, OutageReplaceAfter: 2 * time.Minute, BalanceAfter: 10 * time.Second}

func zone(name string) func(shardmap.Node) bool {
	return func(n shardmap.Node) bool { return n.Zone == name }
}

func waitingWorld(nodes, zones int) *world {
	w := worldOf(nodes, zones)
	w.planner.policy = waitPolicy
	return w
}

// elect starts a new planner once control has been away for so long. At first it hears nobody.
func (w *world) elect(away time.Duration) {
	w.planner, w.ClockAhead = NewPlanner(w.planner.policy), w.ClockAhead+away
	deaf := View{Map: w.Map, Nodes: make([]Condition, len(w.Nodes)), Reports: make([]shardmap.Reports, len(w.Reports)), ClockAhead: w.ClockAhead}
	w.planner.Plan(deaf, w.now)
}

func (w *world) pause(which func(shardmap.Node) bool, d time.Duration) {
	w.setUp(false, which)
	w.run(d)
	w.setUp(true, which)
}

func (w *world) clock() time.Duration { return w.now + w.ClockAhead }

// expectFirstCopy runs until a copy starts, which must be within 2 s of that time on the repair clock.
func (w *world) expectFirstCopy(t rapid.TB, due time.Duration) {
	t.Helper()
	for before := w.copies; w.copies == before && w.clock() <= due+time.Hour; {
		w.run(round100ms)
	}
	if off := w.clock() - due; off.Abs() > 2*time.Second {
		t.Fatalf("the first copy was due at %v, and started at %v", due, w.clock())
	}
}

func TestTheWaitRunsFromTheFailureWhateverHappensNext(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w, dead, wait := waitingWorld(9, 3), zone("z0"), waitPolicy.OutageReplaceAfter
		if rapid.Bool().Draw(t, "one node") {
			dead, wait = only(w.Map.Nodes[slices.IndexFunc(w.Map.Nodes, dead)].ID), waitPolicy.ReplaceAfter
		}
		w.ControlWhole = rapid.Bool().Draw(t, "commits are deferred")
		due := w.clock() + waitPolicy.ShrinkAfter + wait
		w.setUp(false, dead)
		w.run(4 * time.Second)
		for w.clock() < due-10*time.Second {
			d := time.Duration(rapid.IntRange(0, 2500).Draw(t, "ms")) * time.Millisecond
			switch rapid.SampledFrom([]string{"elect", "pause", "delete"}).Draw(t, "event") {
			case "elect":
				w.elect(d)
			case "pause":
				w.pause(zone("z1"), d)
			case "delete":
				for i := range w.Map.Shards {
					w.Map.Shards[i].Epoch++
					w.Map.Shards[i].Deletions++
				}
			}
			w.run(3 * time.Second)
		}
		if w.copies > 0 {
			t.Fatalf("%d copies started early", w.copies)
		}
		w.run(time.Second)
		foreseen := slices.MaxFunc(w.planner.NextCopies(), func(a, b NextCopy) int { return int(a.In - b.In) })
		if foreseen.Obstacle != Grace || (w.clock()+foreseen.In-due).Abs() > time.Second {
			t.Fatalf("at %v the copy is due at %v, and the forecast is %+v", w.clock(), due, foreseen)
		}
		w.expectFirstCopy(t, due)
	})
}

func TestANodeThatCameBackAndFailsAgainWaitsAnew(t *testing.T) {
	t.Parallel()
	w := waitingWorld(9, 3)
	w.pause(zone("z0"), 100*time.Second)
	w.run(5 * time.Second)
	if w.unhealthy() > 0 {
		t.Fatalf("the zone has not come back: %+v", w.Map.Shards)
	}
	w.elect(0)
	w.run(time.Second)
	w.setUp(false, zone("z0"))
	w.expectFirstCopy(t, w.clock()+waitPolicy.ShrinkAfter+waitPolicy.OutageReplaceAfter)
}

func TestANodeThatCrashesAsItStartsDoesNotWaitAnew(t *testing.T) {
	t.Parallel()
	w := waitingWorld(9, 3)
	due := w.clock() + waitPolicy.ShrinkAfter + waitPolicy.ReplaceAfter
	w.pause(only(1), 15*time.Second)
	w.opening = 1
	w.run(2 * time.Second)
	w.setUp(false, only(1))
	w.expectFirstCopy(t, due)
}

func TestAZoneThatReturnedWhileControlWasAwayIsNotCopied(t *testing.T) {
	t.Parallel()
	w := waitingWorld(9, 3)
	w.setUp(false, zone("z0"))
	w.run(40 * time.Second)
	w.elect(time.Hour)
	w.run(2 * time.Second) // The zone is the last to find the new controller.
	w.setUp(true, zone("z0"))
	w.run(time.Minute)
	if w.copies > 0 || w.unhealthy() > 0 {
		t.Errorf("%d copies were made, and %d shards are not healthy", w.copies, w.unhealthy())
	}
}

func TestANewPlannerWaitsForTheLastNodesOfAnOutage(t *testing.T) {
	t.Parallel()
	w := waitingWorld(9, 3)
	w.pause(zone("z0"), time.Minute)
	w.setUp(false, only(w.Map.Nodes[slices.IndexFunc(w.Map.Nodes, zone("z0"))].ID))
	w.run(5 * time.Second)
	w.elect(0)
	w.run(time.Second)
	due := w.clock() + waitPolicy.ReplaceAfter - time.Second
	if next := slices.MaxFunc(w.planner.NextCopies(), func(a, b NextCopy) int { return int(a.In - b.In) }); (w.clock() + next.In - due).Abs() > time.Second {
		t.Errorf("the forecast is %+v", next)
	}
	w.expectFirstCopy(t, due)
}

func TestAFailureThatIsDatedAheadIsStillRepaired(t *testing.T) {
	t.Parallel()
	w := waitingWorld(9, 3)
	w.setUp(false, only(1))
	w.run(10 * time.Second)
	w.Map.Nodes[0].FailedAt = 1000 * time.Hour
	w.expectFirstCopy(t, w.clock()+waitPolicy.ReplaceAfter)
}

func TestTheForecastNamesWhatACopyWaitsFor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		nodes, zones int
		dead         func(shardmap.Node) bool
		after        time.Duration
		want         NextCopy
	}{
		"before the shrink": {9, 3, only(1), time.Second, NextCopy{Grace, 32 * time.Second}},
		"a zone of three":   {9, 3, zone("z0"), 13 * time.Second, NextCopy{Grace, 110 * time.Second}},
		"a zone of four":    {12, 4, zone("z0"), 13 * time.Second, NextCopy{Grace, 20 * time.Second}},
		"other copies":      {12, 4, zone("z0"), 34 * time.Second, NextCopy{Obstacle: Turn}},
		"no spare machine":  {3, 3, only(1), 13 * time.Second, NextCopy{Obstacle: NoTarget}},
		"one replica left":  {9, 3, func(n shardmap.Node) bool { return n.Zone != "z0" }, 13 * time.Second, NextCopy{Obstacle: NoSource}},
	} {
		w := waitingWorld(c.nodes, c.zones)
		w.setUp(false, c.dead)
		w.run(c.after)
		waiting := slices.DeleteFunc(slices.Clone(w.planner.NextCopies()), func(next NextCopy) bool { return next.Obstacle == NoObstacle })
		differs := func(next NextCopy) bool {
			return next.Obstacle != c.want.Obstacle || (next.In-c.want.In).Abs() > time.Second
		}
		if len(waiting) == 0 || slices.ContainsFunc(waiting, differs) {
			t.Errorf("%s: got %+v, want %+v", name, waiting, c.want)
		}
	}
}
