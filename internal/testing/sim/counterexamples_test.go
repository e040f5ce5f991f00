package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// These play the model's counterexamples that few seeds reach. Each keeps marks from the arbiter, so that only its rule prevents a wrong answer.

// playPair runs f on a pair that has caught up, whose third member is dead. Control drops nobody by itself, and every process is probed throughout.
func playPair(t *testing.T, f func(w *world, c cast)) {
	simulate(t, func() {
		w := newWorld(0, func(p *plan) {
			*p = plan{weather: storm, nodes: 4, shards: 1, gateways: 1, hop: time.Millisecond, tie: 1, backlog: 100, auditOneIn: 1}
			p.policy = placement.Policy{ShrinkAfter: time.Hour, ReplaceAfter: time.Hour, OutageReplaceAfter: time.Hour, BalanceAfter: time.Hour}
		})
		defer w.close()
		w.plan.controlShort = true
		w.awaitHealthy("the start")
		s := w.control.layout.Shards[0]
		spare := slices.IndexFunc(w.nodes, func(n *node) bool { return !s.IsMember(n.id) })
		c := cast{a: w.nodes[s.Members[0]-1], b: w.nodes[s.Members[1]-1], third: w.nodes[s.Members[2]-1], arbiter: w.nodes[spare]}
		w.dropThird(c)
		w.keepProbingPairs()
		f(w, c)
		w.run(3 * time.Second)
		if w.violation != "" {
			t.Error(w.violation)
		} else if len(w.acks) == 0 {
			t.Errorf("nothing was saved:%s", w.status())
		}
	})
}

// step has control take a transition, and lets a little time pass.
func (w *world) step(transition func(shardmap.Shard, shardmap.Reports) (shardmap.Shard, bool)) {
	next, ok := transition(w.control.layout.Shards[0], w.control.view().Reports[0])
	if !ok {
		w.failf("a transition is refused:%s", w.status())
	}
	w.control.change([]shardmap.Shard{next})
	w.run(500 * time.Millisecond)
}

func (w *world) dropThird(c cast) {
	w.run(time.Second)
	w.kill(c.third)
	w.step(func(s shardmap.Shard, r shardmap.Reports) (shardmap.Shard, bool) {
		return s.Shrink(c.third.id, c.arbiter.id, r)
	})
	w.run(time.Second)
}

func dismiss(s shardmap.Shard, _ shardmap.Reports) (shardmap.Shard, bool) { return s.Dismiss() }

// leaveWith cuts some sites off from all the others.
func (w *world) leaveWith(sites ...int) (rejoin func()) {
	return w.cutWhere(func(from, to int) bool { return slices.Contains(sites, from) != slices.Contains(sites, to) })
}

// keepSavingFor sends a request every so often.
func (w *world) keepSavingFor(d time.Duration) {
	for end := w.now + d; w.now < end && !w.stopped; w.run(200 * time.Millisecond) {
		w.send(w.newRequest(1), w.gateways[0])
	}
}

func TestAMemberCatchesUpAgainInASecondTerm(t *testing.T) {
	playPair(t, func(w *world, c cast) {
		w.startNode(c.third)
		w.awaitHealthy("the third's return")
		w.run(time.Second)
		w.deafenTo(c.b, w.control.index, c.arbiter.index)
		w.part(w.gateways[0].index, c.arbiter.index)
		w.keepSavingFor(time.Second)
		w.dropThird(c)
	})
}

func TestAnOldDiskDoesNotAnswerAlone(t *testing.T) {
	playPair(t, func(w *world, c cast) {
		before, rejoin := w.takeSnapshot(c.b), w.leaveWith(c.arbiter.index)
		w.keepSavingFor(time.Second)
		w.cutPower(c.b)
		before.putBack()
		w.noteHurt(c.b, "a disk is rolled back")
		w.leaveWith(c.b.index, c.arbiter.index)
		rejoin()
		w.startNode(c.b)
	})
}

// The second process cannot register, so the term ends only once the gateways are outwaited.
func TestATermOutlastsAFirstProcessThatCanAnswer(t *testing.T) {
	playPair(t, func(w *world, c cast) {
		first, _ := w.startElsewhere(c.b)
		w.redirect(first, []int{c.arbiter.index})
		w.leaveWith(first.index, c.arbiter.index)
		w.run(time.Second)
		w.step(dismiss)
		w.keepSavingFor(6 * time.Second)
	})
}

// The second process is cleared, and then the first reboots and takes its place again.
func TestARunThatHasBeenReplacedEndsNoTerm(t *testing.T) {
	playPair(t, func(w *world, c cast) {
		first, _ := w.startElsewhere(c.b)
		w.redirect(first, []int{c.arbiter.index})
		w.cutPower(first)
		w.run(2 * time.Second)
		rejoin := w.leaveWith(c.b.index, w.control.index)
		w.startNode(first)
		w.run(2 * time.Second)
		w.leaveWith(first.index, c.arbiter.index)
		rejoinPair := w.part(c.a.index, c.b.index)
		rejoin()
		w.step(dismiss)
		w.run(time.Second)
		rejoinPair()
		w.keepSavingFor(6 * time.Second)
	})
}

func TestAnEmptiedMemberIsNoWitnessForTheArbiter(t *testing.T) {
	playPair(t, func(w *world, c cast) {
		first, _ := w.startElsewhere(c.b)
		w.redirect(first, []int{c.arbiter.index})
		rejoin := w.leaveWith(first.index)
		w.run(heartbeatGap / 2)
		w.part(c.b.index, w.control.index) // The map would have its mark.
		w.keepSavingFor(2 * time.Second)
		w.part(c.a.index, c.b.index)
		w.part(c.a.index, w.gateways[0].index)
		w.replaceDisk(c.a)
		w.kill(c.arbiter)
		for _, site := range []int{w.gateways[0].index, c.b.index} {
			w.part(c.arbiter.index, site)
		}
		w.cutWhere(func(from, to int) bool {
			return from == first.index && to != c.arbiter.index || to == first.index && from != c.arbiter.index
		})
		w.dropConnections(first) // The last polls have marks.
		rejoin()
		w.startNode(c.arbiter)
	})
}
