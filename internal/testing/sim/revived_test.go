package sim

import (
	"fmt"
	"testing"
	"time"
)

// Seed 77500001185 with -rollbacks: two old disks and a node that slept formed an epoch that had ended, while the
// shard saved lines elsewhere. That cannot be seen beyond a cut, and must be as soon as the cut ends.
func TestARevivedEpochPassesNoBarrierOnceItsCutEnds(t *testing.T) {
	afterARevivedEpoch(t, func(w *world, dropped *node) { w.probe(dropped, 0) })
}

func TestAGatewayLeavesARevivedEpochOnceItsCutEnds(t *testing.T) {
	afterARevivedEpoch(t, func(w *world, _ *node) { w.ask(w.everything("search"), w.gateways[1], w.turnPage) })
}

// afterARevivedEpoch moves a shard off two of its three members, puts back old disks on one of those
// and on the third, saves a request, ends the cut, and calls read. The second gateway keeps the first map.
func afterARevivedEpoch(t *testing.T, read func(w *world, dropped *node)) {
	simulate(t, func() {
		w := newScriptedWorld(4, 2)
		defer w.close()
		w.awaitHealthy("the start")
		w.run(time.Second)
		members := w.control.layout.Shards[0].Members
		asleep, stays, dropped := w.nodes[members[0]-1], w.nodes[members[1]-1], w.nodes[members[2]-1]
		first, second := w.takeSnapshot(stays), w.takeSnapshot(dropped)
		wakeGateway, wakeNode := w.gateways[1].pause(), asleep.pause()
		w.awaitDropped(asleep, 3)
		w.run(time.Second)
		w.kill(dropped)
		w.awaitDropped(dropped, 2)
		w.run(time.Second)

		w.control.pause()
		for _, e := range w.ends {
			if e.owner == w.gateways[1].process {
				e.inbox = nil
				e.close()
			}
		}
		w.dropConnections(asleep)
		// The newcomer would tell the old disk of the later epoch before it is proven in the old one.
		rejoin := w.cutWhere(func(from, to int) bool {
			return to == stays.index && from != asleep.index && from != dropped.index
		})
		w.rollBackTwo(first, second)
		wakeNode()
		w.run(3 * time.Second)
		rejoin()
		// Without this cut, their next pull from the third member tells them of the later epoch.
		behind := func(site int) bool {
			return site == asleep.index || site == dropped.index || site == w.gateways[1].index
		}
		heal := w.cutWhere(func(from, to int) bool { return behind(from) != behind(to) })
		wakeGateway()
		w.run(5 * time.Second)

		w.send(w.newRequest(1), w.gateways[0])
		w.run(time.Second)
		if len(w.acks) != 1 {
			w.failf("%d requests were saved:%s", len(w.acks), w.status())
		}
		heal()
		w.run(10 * time.Second)
		read(w, dropped)
		w.run(2 * patientSearch)
		if w.violation != "" {
			t.Error(w.violation)
		}
	})
}

// awaitDropped waits until the first shard has so many members, and a node is not among them.
func (w *world) awaitDropped(n *node, copies int) {
	for end := w.now + time.Minute; !w.stopped; w.run(planEvery) {
		if s := w.control.layout.Shards[0]; s.Settled() && !s.IsMember(n.id) && len(s.Members) == copies {
			return
		}
		if w.now > end {
			w.failf("%s is never dropped:%s", n.name, w.status())
		}
	}
}

// This is why no rule can close the case. The first history must be answered in full. In the second, the shard saves lines
// on three other nodes, none of which was rolled back or hears of a rollback.
func TestARevivedEpochLooksLikeTwoRestarts(t *testing.T) {
	if restarted, revived := cutOffSide(t, false), cutOffSide(t, true); restarted != revived {
		t.Errorf("after two restarts:\n%safter a move and two old disks:\n%s", restarted, revived)
	}
}

// cutOffSide describes what a shard's first members know, once two of them have started on copies of their disks beyond a cut.
func cutOffSide(t *testing.T, moved bool) (knowledge string) {
	simulate(t, func() {
		w := newScriptedWorld(6, 1)
		defer w.close()
		w.awaitHealthy("the start")
		w.run(time.Second)
		var side []*node
		sites := map[int]bool{}
		for _, id := range w.control.layout.Shards[0].Members {
			side, sites[w.nodes[id-1].index] = append(side, w.nodes[id-1]), true
		}
		first, second := w.takeSnapshot(side[1]), w.takeSnapshot(side[2])
		wake := side[0].pause()
		if moved {
			w.awaitDropped(side[0], 3)
			for _, n := range side[1:] {
				w.run(time.Second)
				w.kill(n)
				w.awaitDropped(n, 3)
			}
		}
		w.cutWhere(func(from, to int) bool { return sites[from] != sites[to] })
		w.dropConnections(side[0])
		w.rollBackTwo(first, second)
		wake()
		w.run(10 * time.Second)
		for _, n := range side {
			r := n.run.replicas.Get(0)
			report := r.Report()
			report.Incarnation >>= 32 // the rest is random
			knowledge += fmt.Sprintf("%s: %+v %+v, up to %d\n", n.name, r.Core.Shard(), report, r.Store.End())
			if !report.Proven {
				t.Errorf("%s is not proven: %+v", n.name, report)
			}
		}
		if w.violation != "" {
			t.Error(w.violation)
		}
	})
	return knowledge
}
