package sim

import (
	"testing"
	"time"
)

// A seed stands for the same history only while no message or timer changes. So
// each seed that has found a bug is kept both as it is and as a script.
func TestSeedsThatFoundBugs(t *testing.T) {
	simulate(t, func() {
		runSeed(3884).check(t)
		runSeed(3337).check(t)
		runSeed(1016817).check(t) // its script is package store's TestExpiryIsNotDamageAfterACrash
	})
}

// script runs f on a cluster of one shard on three nodes, and then requires recovery.
func script(t *testing.T, f func(w *world)) {
	simulate(t, func() {
		w := newWorld(0, func(p *plan) {
			*p = plan{
				weather: storm, nodes: 3, shards: 1, gateways: 1, policy: p.policy,
				hop: time.Millisecond, tie: 1, backlog: 100, auditOneIn: 1,
			}
		})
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
