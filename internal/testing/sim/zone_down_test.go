package sim

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// In these histories a zone is down, so that the shards are pairs with arbiters. In fair weather, single survivors
// then fail in turn, and clients must not notice. In any other, the usual faults are joined by those of plots_test.go.

var alwaysPairs = flag.Bool("pairs", false, "take a zone down in every history, and not in one of seventeen")

// Each of pairSeeds from firstPairSeed on has a zone down. None does that another test names.
const firstPairSeed, pairSeeds, firstUnnamedSeed = 20_000_000_000, 10_000_000_000, 100_000

func hasPairs(seed uint64) bool {
	named := seed < firstUnnamedSeed || seed >= firstDatasetSeed && seed < firstDatasetSeed+datasetSeeds
	return *alwaysPairs || !named && seed%17 == 11 || seed >= firstPairSeed && seed < firstPairSeed+pairSeeds
}

const (
	appealGranted  = "an appeal is granted"
	termOutwaited  = "a term is outwaited"
	termEnded      = "a term ends"
	secondProcess  = "a node has a second process"
	aloneRestarted = "a member restarts while the other is away"
	thirdReturns   = "the dropped member returns while another is away"
	arbiterDies    = "a member reboots while its arbiter is dead"
	controlStopped = "survivors fail with control stopped"
	memberPutBack  = "a member is put back while the other is away"
)

var pairPaths = []string{appealGranted, termOutwaited, termEnded, secondProcess, aloneRestarted, thirdReturns, arbiterDies, controlStopped, memberPutBack}

func TestSeedsWithAZoneDown(t *testing.T) {
	simulate(t, func() {
		for i := range uint64(race.Trials(30)) {
			runSeed(firstPairSeed + i).check(t)
		}
	})
}

// planPairs gives the cluster two groups of nodes or more, so that each pair can have an arbiter.
func (w *world) planPairs() {
	p := &w.plan
	p.pairs = true
	p.nodes, p.shards, p.early = 6, 2+w.rand.IntN(3), false
	p.policy.OutageReplaceAfter = pick(w, []time.Duration{5 * time.Second, time.Hour, time.Hour})
	p.policy.ReplaceAfter = pick(w, []time.Duration{p.policy.ReplaceAfter, 20 * time.Second})
	if p.weather != fair && w.oneIn(8) {
		p.weather, p.stalls, p.strikeWrites, p.strikeMoves, p.jitter, p.searchBytes = fair, false, false, false, 0, 0
		p.longLines = min(p.longLines, 6<<10)
	}
	if p.weather == fair {
		p.policy.OutageReplaceAfter = time.Hour
		p.writeGap, p.searchGap = 2*p.writeGap, 2*p.searchGap // The faults are long.
		if w.oneIn(3) {
			p.nodes, p.shards, p.gateways = 9, 3*(1+w.rand.IntN(2)), 2
		}
		return
	}
	p.length += 6 * time.Second
	p.faultGap *= time.Duration(1 << w.rand.IntN(6)) // A plot needs some quiet.
	p.nodes += w.rand.IntN(2)
}

// zoneOutage is a zone that is killed or cut off.
type zoneOutage struct {
	down []*node
	// bringBack ends it, if it has not ended.
	bringBack func()
	// adding counts the pairs that are getting a third member, and addedAt is when the last one had it.
	adding  int
	addedAt time.Duration
}

// loseZone takes a zone away until the healing, perhaps with the controller.
func (w *world) loseZone(n *node) {
	sites, killed := w.zoneOf(n), w.oneIn(2)
	w.tracef("FAULT the zone of %s is lost; killed: %t", n.name, killed)
	heal := w.cutWhere(func(from, to int) bool { return !killed && slices.Contains(sites, from) != slices.Contains(sites, to) })
	for _, site := range sites {
		w.outage.down = append(w.outage.down, w.nodes[site-1])
		if killed {
			pick(w, []func(*node){w.kill, w.cutPower})(w.nodes[site-1])
		}
	}
	if w.control.running() && w.oneIn(3) {
		w.control.die(false)
		w.after(w.between(time.Second, 2*time.Second), w.startControl)
	}
	w.outage.bringBack = sync.OnceFunc(func() {
		w.tracef("the zone returns")
		heal()
		for _, n := range w.outage.down {
			w.startNode(n)
		}
	})
	w.endings = append(w.endings, w.outage.bringBack)
}

func (w *world) survivors() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(w.outage.down, n) })
}

// covered reports whether every shard can spare any one survivor, in truth, and is at rest.
func (w *world) covered() bool {
	w.reviewHurt()
	survives := func(s *site) bool {
		return s.running() && !slices.ContainsFunc(w.outage.down, func(n *node) bool { return &n.site == s })
	}
	return !slices.ContainsFunc(w.survivors(), func(n *node) bool { return n.hurt || !n.running() || w.now < n.hungUntil }) &&
		!slices.ContainsFunc(w.links, func(l *link) bool { return survives(l.from.site) && survives(l.to) && l.troubled() }) &&
		!slices.ContainsFunc(w.gateways, func(g *gateway) bool { return g.run.layout != w.control.layout }) &&
		!slices.ContainsFunc(w.control.layout.Shards, func(s shardmap.Shard) bool { return !w.canSpareOne(s) }) && !w.anyOutlasted()
}

func (w *world) canSpareOne(s shardmap.Shard) bool {
	reports, term := w.reports(s), s.Arbitration
	if s.Learner != 0 && w.control.running() || slices.ContainsFunc(w.outage.down, func(n *node) bool { return s.IsMember(n.id) }) {
		return false
	}
	if !term.Stands() {
		return !term.Exists() && s.Healthy(reports)
	}
	vouched := 0
	w.nodes[term.Arbiter-1].run.replicas.Arbiter.Vouching(func(shard line.ShardID, of shardmap.Epoch, member shardmap.NodeID) {
		if r := reports[member]; shard == s.ID && of == term.Term && s.Proven(member, reports) && r.Synced && r.Cleared && !r.Failing {
			vouched++
		}
	})
	return vouched == len(term.Pair)
}

func (w *world) awaitCovered(after string) {
	// Control must have had the time to act on it, since a reboot needs the commit.
	staysCovered := func() bool {
		if !w.covered() {
			return false
		}
		w.run(2 * planEvery)
		return w.covered()
	}
	if !w.runUntil(healthyWithin, staysCovered) {
		w.failf("recovery: with a zone down, some shard can spare no node %v after %s:%s", healthyWithin, after, w.status())
	}
}

// cast is one term's nodes. third is the one that was dropped, or nil.
type cast struct {
	shard                shardmap.Shard
	a, b, arbiter, third *node
}

func (w *world) castOf(s shardmap.Shard) cast {
	term, first := s.Arbitration, w.rand.IntN(2)
	c := cast{shard: s, a: w.nodes[term.Pair[first]-1], b: w.nodes[term.Pair[1-first]-1], arbiter: w.nodes[term.Arbiter-1]}
	if s.Leaving != 0 {
		c.third = w.nodes[s.Leaving-1]
	}
	return c
}

// beginWithAZoneDown comes before the clients. It may play a scene that needs them to be quiet.
func (w *world) beginWithAZoneDown() {
	w.loseZone(pick(w, w.nodes))
	w.awaitCovered("the zone's loss")
	w.keepProbingPairs()
	if s := pick(w, w.control.layout.Shards); !w.stopped && s.Arbitration.Stands() && w.oneIn(6) {
		w.putBackAlone(w.castOf(s))
	}
}

// putBackAlone puts a member back with its memory, where only the arbiter can tell.
func (w *world) putBackAlone(c cast) {
	w.took(memberPutBack)
	before := w.takeSnapshot(c.b)
	w.flood(4 * w.plan.shards)
	w.run(2 * time.Second) // for a poll
	for _, g := range w.gateways {
		g.disk = nil
	}
	w.restartGateways()
	resume := c.a.pause()
	w.cutPower(c.b)
	before.putBack()
	w.noteHurt(c.b, memberPutBack)
	w.startNode(c.b)
	c.b.run.reverted = before
	for range 3 {
		w.run(w.upTo(time.Second))
		w.ask(w.everything("search"), pick(w, w.gateways), w.turnPage)
	}
	w.run(patientSearch)
	resume()
	w.awaitCovered("a member was put back")
}

// survivorsFaults touch one node, and end by themselves.
var survivorsFaults = []string{"crash", "crash and tamper", "pause", "isolate", "break connections", "flip a bit", "lose packets", "step a clock", "reuse an address"}

// failSurvivorsInTurn gives one node after another a fault, perhaps with control stopped.
func (w *world) failSurvivorsInTurn() {
	if w.stopped {
		return
	}
	if s := pick(w, w.control.layout.Shards); s.Arbitration.Stands() && w.oneIn(2) {
		c := w.castOf(s)
		if c.third != nil && w.oneIn(2) {
			w.returnThird(c)
			return
		}
		pick(w, []func(cast){w.restartAlone, w.rebootWithoutArbiter})(c)
		w.awaitCovered("two faults")
		w.servingSince = w.now
	}
	// A reboot needs the commit, and so needs control until then.
	if w.oneIn(2) && !slices.ContainsFunc(w.control.layout.Shards, func(s shardmap.Shard) bool { return !s.Settled() }) {
		w.took(controlStopped)
		w.control.die(w.oneIn(2))
		w.run(time.Second)
		w.awaitCovered("control stopped")
	}
	chosen := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(survivorsFaults, f.name) })
	for end := w.now + w.plan.length; w.now < end && !w.stopped; {
		f, d := pick(w, chosen), w.upTo(pick(w, []time.Duration{w.plan.faultTime, w.plan.faultTime, 30 * time.Second}))
		w.backUp(pick(w, w.survivors()))
		w.inject(f, pick(w, w.survivors()), d)
		w.run(d + w.between(time.Millisecond, 2*w.plan.faultGap))
		if slices.ContainsFunc(w.survivors(), func(n *node) bool { return n.savedMap == nil }) {
			w.run(time.Second)
			w.startControl() // An empty disk has no map.
		}
		w.awaitCovered("a fault")
	}
}

// excuse lets the requests that are under way fail, and those that begin until servingSince is set again.
func (w *world) excuse() { w.servingSince = never }

// excuseAddition lets requests fail until a pair's new member counts. Its proof needs both of the pair.
func (w *world) excuseAddition(id line.ShardID) {
	w.outage.adding++
	var review func()
	review = func() {
		if !w.healing && !w.canSpareOne(w.control.layout.Shards[id]) {
			w.after(10*time.Millisecond, review)
			return
		}
		w.outage.adding--
		w.outage.addedAt = w.now
	}
	w.after(10*time.Millisecond, review)
}

func (w *world) restartAlone(c cast) {
	w.took(aloneRestarted)
	w.kill(c.a)
	w.run(w.upTo(5 * time.Second))
	w.excuse()
	w.kill(c.b)
	w.run(w.upTo(time.Second))
	w.startNode(c.b)
	w.run(backWithin)
	w.servingSince = w.now
	w.run(w.between(time.Second, 5*time.Second))
	w.startNode(c.a)
}

func (w *world) rebootWithoutArbiter(c cast) {
	w.excuse()
	w.kill(c.arbiter)
	w.cutPower(c.b)
	w.run(w.upTo(time.Second))
	w.startNode(c.b)
	w.expectSaves(c, arbiterDies)
	w.startNode(c.arbiter)
}

// returnThird ends the zone's outage while a member is away, and the commit may still be deferred.
func (w *world) returnThird(c cast) {
	resume := c.a.pause()
	w.run(w.upTo(2 * time.Second))
	w.outage.bringBack()
	if w.runUntil(backWithin, func() bool { return w.control.layout.Shards[c.shard.ID].IsMember(c.third.id) }) {
		w.expectSaves(c, thirdReturns)
	}
	resume()
}

// expectSaves requires a shard to save lines again, with no operator.
func (w *world) expectSaves(c cast, path string) {
	o := &ordeal{world: w, id: c.shard.ID, a: c.a, b: c.b, ongoing: true}
	o.keepSending()
	o.expectWrites(path)
	o.ongoing = false
}
