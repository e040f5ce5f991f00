package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/admit"
)

// The manual states some waits and refusals. Each is allowed here on its own evidence, and has a script.

const (
	outageOutwaited      = "the long wait for many nodes runs out"
	fenceOutlastsControl = "a keyed request waits for a fence while control is stopped"
	backlogRefused       = "a search is refused for a slow disk's backlog"
)

// These stretch the limits. A check that took the product's own word would miss them.
func init() {
	mutants = append(mutants,
		plant("the long wait is twice as long", "cluster/placement/failures.go",
			"p.policy.OutageReplaceAfter)", "2*p.policy.OutageReplaceAfter)").failsWith("TestManyDestroyedNodesAreReplacedAfterTheLongWait", "recovery"),
		plant("one node makes an outage", "cluster/placement/outage.go",
			"many(down, total)", "down > 0 && total > 0").failsWith("TestOneDestroyedNodeGetsNoLongWait", "recovery"),
		plant("a fence holds up batches from before its time", "model/shardmap/growth.go",
			"g.Fenced() && !kept", "g.Fenced()").failsWith("TestControlStopsDuringAFence", "availability"),
		plant("a last resort reports a backlog that is not there", "read/serve/backlog.go",
			"\tif ask.Caller != 0 {\n\t\tload.Light", "if ask.LastResort { load.Backlog[0] += time.Second }\nif ask.Caller != 0 {\nload.Light"),
	)
}

// skipOutageWait moves control's clock on to the time at which it says that the next copy starts, if that is beyond
// a history's patience. The nodes that it waits for have been destroyed, which it cannot tell from a zone that will return.
// Only what the manual calls an outage earns that, and only for as long as the policy says.
func (w *world) skipOutageWait() {
	c, gone := w.control, 0
	for _, n := range w.nodes {
		if n.destroyed {
			gone++
		}
	}
	if !c.running() || gone <= 2 || gone*5 <= len(w.nodes) || w.paths[outageOutwaited] {
		return
	}
	var skipped time.Duration
	for _, next := range c.planner.NextCopies() {
		if next.Obstacle == placement.Grace && next.In > healthyWithin {
			skipped = max(skipped, next.In)
		}
	}
	if skipped == 0 {
		return
	}
	if p := w.plan.policy; skipped > p.ShrinkAfter+max(p.ReplaceAfter, p.OutageReplaceAfter) {
		w.failf("recovery: control means to wait %v, with the policy %+v", skipped, p)
	}
	w.took(outageOutwaited)
	c.listened += skipped
	for _, s := range c.sessions {
		if s != nil {
			s.heard += skipped
		}
	}
}

// awaitsStoppedControl reports whether a request's home depends on a fence that no controller has had the time to lift.
func (w *world) awaitsStoppedControl(q *request, g *gatewayRun) bool {
	if g.layout == nil {
		return false
	}
	growth := g.layout.LastGrowth()
	_, decided := g.layout.HomeOf(q.batch.BatchRef)
	return q.keyed && growth.Fenced() && q.batch.MinTime >= growth.From && !decided && (!w.control.running() || w.control.listened < heartbeatEvery)
}

// passFence stands in for ingest.Attempt, which picks a random ID whose home no fence can change.
func (w *world) passFence(b *line.Batch) {
	for _, decided := w.control.layout.HomeOf(b.BatchRef); !decided; _, decided = w.control.layout.HomeOf(b.BatchRef) {
		binary.BigEndian.PutUint64(b.ID[16:], binary.BigEndian.Uint64(b.ID[16:])+1)
	}
}

// noteBacklog hears what a node reports. Work takes time only on a slow disk, so no other node's report excuses anything.
func (w *world) noteBacklog(from *site, backlog time.Duration) {
	const longestDelay = time.Second
	wasSlow := func(n *node) bool { return &n.site == from && w.now < n.slowWorkUntil+longestDelay }
	if backlog >= admit.CheapBacklogLimit() && slices.ContainsFunc(w.nodes, wasSlow) {
		w.backloggedUntil = max(w.backloggedUntil, w.now+backlog+longestDelay)
	}
}

// scriptOn is script for another plan. The history must take the path.
func scriptOn(t *testing.T, path string, adjust func(*plan), f func(w *world)) {
	t.Helper()
	simulate(t, func() {
		w := newWorld(0, func(p *plan) {
			*p = plan{weather: storm, nodes: 3, shards: 1, gateways: 1, policy: p.policy, hop: time.Millisecond, tie: 1, backlog: 100, auditOneIn: 1}
			adjust(p)
		})
		defer w.close()
		w.awaitHealthy("the start")
		f(w)
		w.recover()
		if w.violation != "" || !w.paths[path] {
			t.Errorf("the path is taken: %t; %s", w.paths[path], w.violation)
		}
	})
}

func planLongWait(p *plan) {
	p.weather, p.nodes, p.shards = disaster, 9, 3
	p.policy.ReplaceAfter, p.policy.OutageReplaceAfter = 20*time.Second, time.Hour
}

// Seeds 25000004343, 25000011109 and 25000011114, with -pairs.
func TestManyDestroyedNodesAreReplacedAfterTheLongWait(t *testing.T) {
	scriptOn(t, outageOutwaited, planLongWait, func(w *world) {
		w.flood(10)
		w.run(time.Second)
		for _, site := range w.zoneOf(w.nodes[0]) {
			w.destroy(w.nodes[site-1])
		}
		w.run(2 * healthyWithin)
		waits := func(next placement.NextCopy) bool { return next.Obstacle == placement.Grace }
		if slices.ContainsFunc(w.control.planner.NextCopies(), func(next placement.NextCopy) bool { return !waits(next) }) {
			w.failf("some shard does not wait for the zone:%s", w.status())
		}
	})
}

func TestOneDestroyedNodeGetsNoLongWait(t *testing.T) {
	scriptOn(t, "a node is destroyed", planLongWait, func(w *world) { w.destroy(w.nodes[0]) })
}

// Seed 25000002339, with -pairs. Only the requests whose homes are undecided may fail, and they are saved once control is back.
func TestControlStopsDuringAFence(t *testing.T) {
	scriptOn(t, fenceOutlastsControl, func(p *plan) { p.weather = fair }, func(w *world) {
		w.servingSince, w.plan.length, w.plan.writeGap = w.now, time.Hour, time.Second
		for w.keepGrowing(); !w.stopped && !w.control.layout.LastGrowth().Fenced(); {
			w.run(w.plan.hop)
		}
		w.run(2 * w.plan.hop)
		w.control.die(true)
		now, g := w.wall(&w.control.site), w.gateways[0]
		var ahead []*request
		for i := range 20 {
			ahead = append(ahead, w.requestAt(1, i%2 == 0, now+int64(time.Hour/2)))
			w.send(ahead[i], g)
			w.send(w.requestAt(1, true, now), g)
		}
		w.run(2 * patientWrite)
		w.startControl()
		w.runUntil(healthyWithin, func() bool { return !w.control.layout.LastGrowth().Fenced() })
		for _, q := range slices.DeleteFunc(ahead, (*request).saved) {
			if w.send(q, g); !w.runUntil(patientWrite, q.saved) {
				w.failf("request %s is not saved once control is back", q.name)
			}
		}
	})
}

// Seed 25000010986, with -pairs: hedges queued on the one replica in reach, behind a read of its slow disk.
func TestASlowDiskGivesABacklog(t *testing.T) {
	scriptOn(t, backlogRefused, func(p *plan) { p.sealLines, p.gateways = 1, 3 }, func(w *world) {
		w.flood(20)
		w.run(time.Second)
		slow := w.nodes[0]
		w.endAfter(time.Hour, raise(&slow.slow))
		for _, g := range w.gateways {
			w.endAfter(time.Hour, w.narrow(g, slow))
		}
		w.plan.searchGap = 20 * time.Millisecond
		w.keepSearching()
		w.runUntil(healthyWithin, func() bool { return w.paths[backlogRefused] })
	})
}
