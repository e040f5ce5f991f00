package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() {
	faults = append(faults, fault{"spreading cut", false, func(w *world, n *node) func() {
		inside := w.zoneOf(n)
		if w.oneIn(2) {
			inside = append(inside, w.control.index)
		}
		return w.spreadCut(inside, w.upTo(2*w.plan.faultTime))
	}})
	rarePaths = append(rarePaths, "a zone is cut off with the controller", "a zone is cut off from the controller")
	mutants = append(mutants,
		plant("control's word alone drops a member", "cluster/placement/silence.go",
			"r.Reports[s.ID][out].Failing || w.gone", "w != nil || w.gone"),
		plant("one fellow's word drops a member", "model/shardmap/shard_peer_liveness.go",
			"\t\t\treturn Answering\n", ""),
		plant("a replica misses no fellow", "replication/replica/peer_liveness.go",
			"slot >= 0 && p.unanswered", "slot > 8 && p.unanswered"),
	)
}

// zoneOf lists the sites of the nodes in n's zone.
func (w *world) zoneOf(n *node) (sites []int) {
	layout := w.control.layout
	for _, other := range w.nodes {
		if layout.Node(other.id).Zone == layout.Node(n.id).Zone {
			sites = append(sites, other.index)
		}
	}
	return sites
}

// spreadCut parts some sites from all the others, each link at a time of its own.
func (w *world) spreadCut(inside []int, over time.Duration) (heal func()) {
	var heals []func()
	healed := false
	for _, near := range inside {
		for far := range maxSites {
			if slices.Contains(inside, far) {
				continue
			}
			w.after(w.between(0, over), func() {
				if !healed {
					heals = append(heals, raise(&w.cuts[near][far], &w.cuts[far][near]))
				}
			})
		}
	}
	return func() {
		healed = true
		all(heals)()
	}
}

// cutZone cuts a zone off, perhaps with the controller. Each shard has two members
// outside it, and so are the gateways. So every write and search must succeed.
func (o *ordeal) cutZone() {
	inside := o.zoneOf(o.a)
	if slices.ContainsFunc(o.control.layout.Shards, func(s shardmap.Shard) bool { return !twoOutside(s, inside) }) {
		return
	}
	path := "a zone is cut off from the controller"
	if !o.oneIn(4) {
		inside, path = append(inside, o.control.index), "a zone is cut off with the controller"
	}
	o.took(path)
	over := o.between(0, 20*time.Second)
	o.tracef("FAULT %s: %v, over %v", path, inside, over)
	o.servingSince, o.cutOff = o.now, inside
	heal := o.spreadCut(inside, over)
	for end := o.now + over + 5*time.Second; o.now < end && !o.stopped; o.run(time.Second) {
		o.searchAll()
	}
	heal()
	o.cutOff = nil
}

func twoOutside(s shardmap.Shard, inside []int) bool {
	outside := slices.DeleteFunc(slices.Clone(s.Members), func(id shardmap.NodeID) bool { return slices.Contains(inside, int(id)) })
	return len(outside) >= 2
}

// noteMoveIntoCut ends the demand for service when a planned move gives a shard a second member in the
// zone, if the cluster has only two zones. One of them must then have two, and control cannot know which will be cut off.
func (w *world) noteMoveIntoCut(s shardmap.Shard) {
	if w.cutOff == nil || !s.Swapping() || twoOutside(s, w.cutOff) {
		return
	}
	zones := map[string]bool{}
	for _, n := range w.control.layout.Nodes {
		if n.State == shardmap.Active && !w.nodes[n.ID-1].destroyed {
			zones[n.Zone] = true
		}
	}
	if len(zones) < shardmap.Copies {
		w.servingSince = never
	}
}

// The controller loses one healthy node first, and keeps the other two until it could have dropped that one.
func TestAControllerInsideACutDropsNoHealthyMember(t *testing.T) {
	script(t, func(w *world) {
		w.awaitHealthy("the start")
		part := func(a, b int) { w.endings = append(w.endings, raise(&w.cuts[a][b], &w.cuts[b][a])) }
		inside, first, second := w.nodes[0].index, w.nodes[1].index, w.nodes[2].index
		part(w.control.index, first)
		part(inside, first)
		w.run(4 * placement.DefaultPolicy.ShrinkAfter)
		for _, outside := range []int{second, w.gateways[0].index} {
			part(w.control.index, outside)
			part(inside, outside)
		}
		w.servingSince = w.now
		w.send(w.newRequest(1), w.gateways[0])
		w.ask(w.everything("search"), w.gateways[0], w.turnPage)
		w.run(2 * patientSearch)
	})
}

// Control has dropped a member outside the cut, and of those outside only the gateway has heard.
func TestAGatewayAheadOfTheNodesGoesOnWriting(t *testing.T) {
	script(t, func(w *world) {
		w.awaitHealthy("the start")
		part := func(a, b int) { w.endings = append(w.endings, raise(&w.cuts[a][b], &w.cuts[b][a])) }
		inside, dropped, g := w.nodes[0], w.nodes[1], w.gateways[0]
		for _, outside := range []int{dropped.index, w.nodes[2].index, g.index} {
			part(w.control.index, outside)
			part(inside.index, outside)
		}
		ahead := *g.run.layout
		ahead.Shards = slices.Clone(ahead.Shards)
		shard := &ahead.Shards[0]
		shard.Epoch, shard.Leaving = shard.Epoch+1, dropped.id
		shard.Members = slices.DeleteFunc(slices.Clone(shard.Members), func(n shardmap.NodeID) bool { return n == dropped.id })
		g.run.router.SetMap(&ahead)
		w.servingSince = w.now
		for range 5 {
			w.plan.weather = fair // in which senders are patient
			w.send(w.newRequest(1), g)
			w.plan.weather = storm
			w.run(3 * time.Second)
		}
		if len(w.acks) < 5 {
			t.Errorf("%d of 5 batches were saved", len(w.acks))
		}
	})
}
