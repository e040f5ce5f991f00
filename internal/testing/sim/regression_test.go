package sim

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// A seed stands for the same history only while no message or timer changes. So
// each seed that has found a bug is kept both as it is and as a script.
func TestSeedsThatFoundBugs(t *testing.T) {
	simulate(t, func() {
		checkSeed(t, 3884)
		checkSeed(t, 3337)
		checkSeed(t, 8804)
		checkSeed(t, 9127000532)
		checkSeed(t, 13966412769) // its script is package placement's TestNoLossIsOfferedWhileANodeOpensItsReplica
		checkSeed(t, 1016817)     // its script is package store's TestExpiryIsNotDamageAfterACrash
	})
}

// newScriptedWorld returns a cluster of one shard, with no faults or workload but those that a test adds.
func newScriptedWorld(nodes, gateways int) *world {
	return newWorld(0, func(p *plan) {
		*p = plan{
			weather: storm, nodes: nodes, shards: 1, gateways: gateways, policy: p.policy,
			hop: time.Millisecond, tie: 1, backlog: 100, auditOneIn: 1,
		}
	})
}

// script runs f on a cluster of one shard on three nodes, and then requires recovery.
func script(t *testing.T, f func(w *world)) {
	simulate(t, func() {
		w := newScriptedWorld(3, 1)
		defer w.close()
		f(w)
		w.recover()
		if w.violation != "" {
			t.Error(w.violation)
		}
	})
}

// Seed 3884: the nodes came within reach after the gateway had given up waiting
// for their clocks, and it answered complete for a range by its own.
func TestANewGatewayDoesNotTrustItsOwnClock(t *testing.T) {
	script(t, func(w *world) {
		w.awaitHealthy("the start")
		g := w.gateways[0]
		g.die(true)
		g.run.close()
		w.endAfter(patientSearch/3, w.cutWhere(func(from, _ int) bool { return from == g.index }))
		w.startGateway(g)
		q := w.everything("search")
		q.form.Set("from", "5s")
		q.form.Del("to")
		w.ask(q, g, w.turnPage)
		w.run(patientSearch)
	})
}

// Seed 3337: a forming shard went on with its one member that was up. That one
// restarted, and had no peer from which to prove itself.
func TestAShardNeverFormsOnOneNode(t *testing.T) {
	script(t, func(w *world) {
		w.kill(w.nodes[1])
		w.kill(w.nodes[2])
		w.run(3 * w.plan.policy.BalanceAfter)
		w.kill(w.nodes[0])
	})
}

// Seed 8804: a learner lost its lines just after it had reported itself ready, a member lost
// its disk, and control added the learner. The learner had confirmed nothing, so no operator is needed.
func TestALearnerIsAddedBeforeControlHearsOfItsLoss(t *testing.T) {
	script(t, func(w *world) {
		w.loseReadyLearner(heartbeatGap / 4)
		w.replaceDisk(w.nodes[0])
		w.plan.searchGap = planEvery
		w.keepSearching()
		w.awaitHealthy("two hurt disks")
		if short, copies := w.audit(0, shardmap.Copies); short != nil {
			w.failf("request %s has only %d copies", short.name, copies)
		}
	})
}

// Seeds 81000351 and 81002692: a question was under way when a node was put back with its
// memory. It is owed the lost lines if its gateway has evidence, like a later one, and only then.
func TestAQuestionOutlastsARollback(t *testing.T) {
	for _, witness := range []bool{true, false} {
		script(t, func(w *world) {
			g, away := w.gateways[0], w.nodes[2]
			w.awaitHealthy("the start")
			w.run(time.Second)
			before, resume := w.takeSnapshot(w.nodes[0]), away.pause()
			w.flood(3)
			w.run(100 * time.Millisecond)
			if !witness {
				w.restartGateways()
				w.run(50 * time.Millisecond)
			}
			q := w.everything("search")
			w.ask(q, g, w.turnPage)
			w.endAfter(2*patientSearch, w.nodes[1].pause())
			w.revertMemory(before, w.nodes[1])
			w.dropConnections(away)
			resume()
			w.run(2 * patientSearch)
			if len(w.acks) != 3 || witness != (len(q.owed) == 3) {
				w.failf("%d batches were saved, and the question is owed %d", len(w.acks), len(q.owed))
			}
		})
	}
}

// Once control has heard, a storm may go on, and the shard needs no operator.
func TestALostLearnerIsNotAdded(t *testing.T) {
	script(t, func(w *world) {
		member, learner := w.nodes[0], w.nodes[2]
		w.loseReadyLearner(3 * heartbeatGap)
		w.endAfter(time.Second, raise(&w.cuts[member.index][learner.index])) // so that it stays lost
		w.run(planEvery)
		if !learner.run.replicas.Get(0).Report().Lost || !w.mayHurt(member) {
			w.failf("a storm may not hurt a member beside a learner that is known to be lost:%s", w.status())
		}
		w.replaceDisk(member)
	})
}

// loseReadyLearner has a shard with saved lines drop n3 and take it back as a
// learner. It empties that disk just under lead before control would add it.
func (w *world) loseReadyLearner(lead time.Duration) {
	c, learner := w.control, w.nodes[2]
	await := func(what string, done func() bool) {
		for end := w.now + healthyWithin; !w.stopped && !done(); w.run(time.Millisecond) {
			if w.now > end {
				w.failf("%s never happens:%s", what, w.status())
			}
		}
	}
	w.awaitHealthy("the start")
	w.flood(10)
	await("saving", func() bool { return len(w.acks) == 10 })
	w.kill(learner)
	await("a shrink", func() bool { return len(c.layout.Shards[0].Retired) > 0 })
	w.startNode(learner)
	await("a ready learner", func() bool {
		_, ready := c.layout.Shards[0].Add(c.view().Reports[0])
		return ready && planEvery-w.now%planEvery < lead
	})
	w.replaceDisk(learner)
	await("a lost learner", func() bool { return learner.run.replicas.Get(0) != nil })
}

// replaceDisk restarts a node on an empty disk, and closes none of its connections.
func (w *world) replaceDisk(n *node) {
	w.cutPower(n)
	n.image = image{files: vfs.NewMem()}
	w.noteHurt(n, "a disk is emptied")
	w.startNode(n)
}
