package script

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/tools/fault/rig"
)

// relaying is what the nodes' metrics have shown between scenes.
type relaying struct {
	// relays are the nodes that handed requests on just before this scene.
	relays            members
	relayed, requests float64
}

func (d *Director) hasRelays() bool { return d.Machines > 0 || d.Nodes >= largeFrom }

// watchRelays finds out which nodes relay while wait runs.
func (d *Director) watchRelays(wait func()) {
	if !d.hasRelays() {
		wait()
		return
	}
	relayedBefore, requestsBefore := d.metric(rig.Node, "shardlight_relayed_requests_total"), d.metric(rig.Node, "shardlight_shard_requests_total")
	wait()
	relayed, requests := d.metric(rig.Node, "shardlight_relayed_requests_total"), d.metric(rig.Node, "shardlight_shard_requests_total")
	d.relaying.relays = nil
	for _, m := range d.nodes() {
		if relayed[m] > relayedBefore[m] {
			d.relaying.relays = append(d.relaying.relays, m)
			d.relaying.relayed += relayed[m] - relayedBefore[m]
		}
		d.relaying.requests += max(0, requests[m]-requestsBefore[m])
	}
	d.note("relays: %v", d.relaying.relays)
}

func (d *Director) metric(role rig.Role, name string) map[*rig.Member]float64 {
	var mu sync.Mutex
	values := map[*rig.Member]float64{}
	d.each(rig.With(role, d.Members), func(m *rig.Member) {
		value := d.t.Metric(m.StatusURL(), name)
		mu.Lock()
		defer mu.Unlock()
		values[m] = value
	})
	return values
}

func (d *Director) reportRelays() {
	if d.hasRelays() {
		d.figure("between scenes, relays carried about %.0f of %.0f requests to shards", d.relaying.relayed, d.relaying.requests)
	}
}

var (
	oneRelay = target{"relay", func(d *Director) members { return d.some(1, d.relaying.relays) }}
	machine  = target{"machine", func(d *Director) members { return d.On(d.replicas()[0].Machine) }}
)

// neighbourCut parts a node from the others of its machine, in one direction or both.
var neighbourCut = harm{name: "neighbour-cut", effect: hinders, isolated: true, apply: func(h *harming) func() {
	ways := h.r.IntN(3)
	h.detail = []string{" outward", " inward", ""}[ways]
	return h.disturb(without(h.On(h.victims[0].Machine), h.victims), ways != 1, ways != 0, rig.Trouble{Loss: 1})
}}

// relayScenes suit a cluster whose gateways use relays.
func relayScenes() (scenes []Scene) {
	harms := []harm{kill, stop, pause, flap, cut, oneWayCut, raggedCut, delay, loss}
	for _, h := range slices.Concat(harms, []harm{emptyDisk, oldDisk, neighbourCut}) {
		scenes = append(scenes, simple(6, h, oneRelay))
	}
	for _, h := range harms {
		scenes = append(scenes, simple(2, h, machine))
	}
	scenes = append(scenes, simple(6, neighbourCut, oneNode))
	for i := range scenes {
		scenes[i].suits = func(d *Director) bool { return len(d.relaying.relays) > 0 }
	}
	return scenes
}
