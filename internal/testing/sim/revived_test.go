package sim

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// Seed 77500001185 with -rollbacks: two old disks and a node that slept formed an
// epoch that had ended, and its barriers passed while the shard saved lines elsewhere.
func TestAnEndedEpochPassesNoBarrier(t *testing.T) {
	known.Bug(t, "bug-old-disks-revive-an-epoch.md", func(t *testing.T) {
		afterARevivedEpoch(t, func(w *world, dropped *node) { w.probe(dropped, 0) })
	})
}

func TestAGatewayInAnEndedEpochGivesNoWrongAnswer(t *testing.T) {
	known.Bug(t, "bug-old-disks-revive-an-epoch.md", func(t *testing.T) {
		afterARevivedEpoch(t, func(w *world, _ *node) { w.ask(w.everything("search"), w.gateways[1], w.turnPage) })
	})
}

// afterARevivedEpoch moves a shard off two of its three members, puts back old disks on one of those
// and on the third, saves a request, and calls read. The second gateway keeps the first map.
func afterARevivedEpoch(t *testing.T, read func(w *world, dropped *node)) {
	simulate(t, func() {
		w := newWorld(0, func(p *plan) {
			*p = plan{
				weather: storm, nodes: 4, shards: 1, gateways: 2, policy: p.policy,
				hop: time.Millisecond, tie: 1, backlog: 100, auditOneIn: 1,
			}
		})
		defer w.close()
		w.awaitHealthy("the start")
		w.run(time.Second)
		members := w.control.layout.Shards[0].Members
		asleep, stays, dropped := w.nodes[members[0]-1], w.nodes[members[1]-1], w.nodes[members[2]-1]
		replace := func(n *node, copies int) {
			for end := w.now + time.Minute; !w.stopped; w.run(planEvery) {
				if s := w.control.layout.Shards[0]; s.Settled() && !s.IsMember(n.id) && len(s.Members) == copies {
					return
				}
				if w.now > end {
					w.failf("%s is never dropped:%s", n.name, w.status())
				}
			}
		}
		first, second := w.takeSnapshot(stays), w.takeSnapshot(dropped)
		wakeGateway, wakeNode := w.gateways[1].pause(), asleep.pause()
		replace(asleep, 3)
		w.run(time.Second)
		w.kill(dropped)
		replace(dropped, 2)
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
		w.cutWhere(func(from, to int) bool { return behind(from) != behind(to) })
		wakeGateway()
		w.run(5 * time.Second)

		w.send(w.newRequest(1), w.gateways[0])
		w.run(time.Second)
		if len(w.acks) != 1 {
			w.failf("%d requests were saved:%s", len(w.acks), w.status())
		}
		read(w, dropped)
		w.run(2 * patientSearch)
		if w.violation != "" {
			t.Error(w.violation)
		}
	})
}
