package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	// healthyWithin is how long after its last fault a cluster may take to be whole.
	healthyWithin = time.Minute
	// operatorAfter is how long a patient operator lets a healed cluster try by itself.
	operatorAfter = 8 * time.Second
	// backWithin is how long a node that restarts on its own disk may take to count again.
	backWithin = 5 * time.Second
)

// live runs a history.
func (w *world) live() {
	w.liveAndRecover()
	w.endure()
}

// liveAndRecover runs a start, clients and faults together, and then recovery.
func (w *world) liveAndRecover() {
	if !w.plan.early {
		w.awaitHealthy("the start")
	}
	if w.plan.pairs && w.plan.weather == fair {
		w.beginWithAZoneDown()
	} else if w.plan.pairs {
		w.stormWithAZoneDown()
	}
	if w.plan.weather == fair {
		w.servingSince = w.now
	}
	if w.plan.receipts {
		w.keepRetrying()
		w.keepAskingForRetried()
		w.after(w.upTo(2*time.Second), w.keepChanging)
	} else {
		w.keepSending()
		w.keepSearching()
	}
	w.keepOperating()
	if w.plan.deletes {
		w.after(w.upTo(2*time.Second), w.keepDeleting)
	}
	if w.plan.ships {
		w.keepShipping()
	}
	if w.plan.grows {
		w.after(w.upTo(2*time.Second), w.keepGrowing)
	}
	if w.plan.pairs && w.plan.weather == fair {
		w.failSurvivorsInTurn()
	} else if w.plan.weather == fair {
		for end := w.now + w.plan.length; w.now < end && !w.stopped; {
			w.faultOnce()
		}
	} else {
		w.keepFaulting()
		switch w.plan.weather {
		case split:
			w.after(w.upTo(w.plan.length/2), w.splitAndAccept)
		case rollback:
			w.after(w.upTo(w.plan.length/2), w.relapse)
		}
		w.run(w.plan.length)
	}
	w.recover()
}

// faultOnce gives a healthy cluster one fault, and waits until it is healthy again.
func (w *world) faultOnce() {
	f, n, d := pick(w, w.plan.faults), pick(w, w.nodes), w.upTo(w.plan.faultTime)
	w.backUp(pick(w, w.nodes))
	w.inject(f, n, d)
	w.run(d + w.between(0, 2*w.plan.faultGap))
	if f.name == crashing.name && !n.destroyed {
		counts := func() bool {
			return !slices.ContainsFunc(w.control.layout.Shards, func(s shardmap.Shard) bool {
				d := n.run.replicas.Get(s.ID)
				return s.IsMember(n.id) && (d == nil || !d.Report().Proven)
			})
		}
		if !w.runUntil(backWithin, counts) {
			w.failf("recovery: %s does not count again %v after its restart:%s", n.name, backWithin, w.status())
		}
	}
	for {
		w.awaitHealthy("a fault")
		if w.stopped || !w.anyOutlasted() {
			return
		}
		w.took("a lost packet outlasts its fault")
		w.run(retransmitAfter)
	}
}

// recover ends every fault, stops the clients, and requires the cluster to be whole again.
func (w *world) recover() {
	w.tracef("HEALING")
	w.healing, w.healedAt = true, w.now
	for _, end := range w.endings {
		end()
	}
	w.startAll()
	w.awaitHealthy("the last fault")
	w.checkRecovery()
	if w.plan.receipts {
		w.checkRetries()
	}
	w.checkErased()
}

func (w *world) awaitHealthy(after string) {
	if !w.runUntil(healthyWithin, w.healthy) {
		w.failf("recovery: not healthy %v after %s:%s", healthyWithin, after, w.status())
	}
}

// healthy reports whether every shard is whole and at rest, in truth and not
// only by the last heartbeats, and every gateway knows it.
func (w *world) healthy() bool {
	c := w.control
	if (w.plan.weather == disaster || w.plan.weather == rollback || w.split) && w.healing && (w.hasty || w.now > w.healedAt+operatorAfter) && w.settled() {
		c.acceptLoss()
	}
	if w.healing && w.settled() {
		w.skipOutageWait()
	}
	if w.healing && w.growing() && w.settled() {
		w.unblockGrowth()
	}
	w.reviewHurt()
	return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.hurt }) && w.settled() && !w.recovering() && (!w.healing || !w.growing()) &&
		!slices.ContainsFunc(c.layout.Shards, func(s shardmap.Shard) bool {
			draining := slices.ContainsFunc(s.Members, func(id shardmap.NodeID) bool { return c.layout.Node(id).State != shardmap.Active })
			return draining || s.Learner != 0 || len(s.Retired) > 0 || !s.Healthy(w.reports(s))
		})
}

// settled reports whether all that is left of the faults is their damage: every
// connection works, and control hears every node that still exists.
func (w *world) settled() bool {
	view := w.control.view()
	for _, n := range w.nodes {
		if view.Nodes[n.id].Up == n.destroyed || w.now < n.hungUntil {
			return false
		}
	}
	return !slices.ContainsFunc(w.links, (*link).troubled) &&
		!slices.ContainsFunc(w.gateways, func(g *gateway) bool { return g.run.layout != w.control.layout })
}

// troubled reports whether a link that is wanted, between two processes that run, has no connection that works.
func (l *link) troubled() bool {
	if l.from.dead || l.dropped != nil && l.dropped() || !l.to.running() {
		return false
	}
	e := l.end
	return e == nil || e.peer.closed || e.peer.owner.dead || e.silentSince != 0
}

func (w *world) reports(s shardmap.Shard) shardmap.Reports {
	reports := shardmap.Reports{}
	for _, n := range w.nodes {
		if d := n.run.replicas.Get(s.ID); n.running() && d != nil {
			reports[n.id] = d.Report()
		}
	}
	return reports
}

func (w *world) status() (text string) {
	for _, s := range w.control.layout.Shards {
		if reports := w.reports(s); !s.Healthy(reports) || s.Learner != 0 {
			text += fmt.Sprintf("\n%+v\n\t%+v", s, reports)
		}
	}
	for _, n := range w.nodes {
		text += fmt.Sprintf("\n%s: %v, hurt %t, destroyed %t", n.name, w.control.layout.Node(n.id).State, n.hurt, n.destroyed)
	}
	return text
}

// checkRecovery requires a healed cluster to take writes, to answer in full,
// and to come to hold every saved line three times.
func (w *world) checkRecovery() {
	idle := func() bool {
		return !slices.ContainsFunc(w.gateways, func(g *gateway) bool { return g.run.searching > 0 || g.run.router.InFlight() > 0 })
	}
	w.runUntil(healthyWithin, idle)
	w.awaitHealthy("the last request")
	w.servingSince = w.now
	needless := slices.DeleteFunc(w.doubted(), w.mayHaveLost)
	if len(needless) > 0 && !w.anyDestroyed() && !w.split {
		w.failf("recovery: shards %v needed an operator, though no node was gone and only one disk was hurt at a time", needless)
	}
	if len(w.doubted()) > 0 {
		for _, g := range w.gateways {
			w.ask(w.newQuestion(), g, w.turnPage)
			w.runUntil(healthyWithin, idle)
		}
		w.acknowledgeLosses()
		w.awaitHealthy("the acknowledgement")
	}
	w.checkRestore()
	for i, g := range w.gateways {
		w.send(w.newRequest(1), g)
		w.runUntil(healthyWithin, idle)
		w.askBesideAStuckShard(g, idle)
		q := w.everything("search")
		if i > 0 {
			q.path = "count"
			q.form.Set("by", "request")
		}
		for _, q := range []*question{q, w.newQuestion(), w.newQuestion()} {
			w.ask(q, g, w.turnPage)
			w.runUntil(healthyWithin, idle)
		}
	}
	for _, s := range w.control.layout.Shards {
		for end := w.now + healthyWithin; !w.stopped; w.run(time.Second) {
			short, copies := w.audit(s.ID, shardmap.Copies)
			if short == nil {
				break
			} else if w.now > end {
				w.failf("recovery: request %s has only %d copies on shard %d", short.name, copies, s.ID)
			}
		}
	}
}

func (w *world) anyDestroyed() bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool { return n.destroyed })
}
