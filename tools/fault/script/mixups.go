package script

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// mixUpScenes put nodes at addresses, and folders on disks, that were another's.
func mixUpScenes() []Scene {
	scenes := []Scene{
		simple(4, swappedFolders, oneNode),
		simple(4, peersFolders, oneNode),
		simple(4, swappedAddresses, twoNodes),
		{Name: "swapped-addresses/storm", weight: 4, isolated: true, play: func(d *Director) {
			swapped := twoNodes.pick(d)
			d.inflict(swappedAddresses, swapped, d.r, func() { d.storm(d.some(3, without(d.Members, swapped))) })
		}},
	}
	for _, h := range []harm{foreignNode, foreignFolders} {
		alone := simple(4, h, oneNode)
		scenes = append(scenes, besideNeighbour(alone), besideNeighbour(Scene{Name: h.name + "/storm", weight: 3, isolated: true, play: func(d *Director) {
			victim := oneNode.pick(d)
			// The storm's first victim may lose its disk, so that one is not a node.
			others := append(oneGateway.pick(d), d.some(2, without(d.nodes(), victim))...)
			d.inflict(h, victim, d.r, func() { d.storm(others) })
		}}))
	}
	return scenes
}

var swappedFolders = harm{name: "swapped-folders", effect: stops, apply: func(h *harming) func() {
	h.all((*rig.Member).Kill)
	h.try((*rig.Member).SwapFolders)
	return h.restart
}}

var peersFolders = harm{name: "peers-folders", effect: stops, destroys: true, apply: func(h *harming) func() {
	peer := pick(h.r, without(h.nodes(), h.victims)...)
	h.detail = fmt.Sprint(" from ", peer)
	h.check(peer.Snapshot())
	h.victims[0].Kill()
	h.check(h.victims[0].TakeFolders(peer))
	return h.restart
}}

// swappedAddresses restarts two nodes on each other's addresses, for good.
var swappedAddresses = harm{name: "swapped-addresses", effect: stops, isolated: true, apply: func(h *harming) func() {
	h.all((*rig.Member).Kill)
	rig.SwapAddresses(h.victims[0], h.victims[1])
	return h.restart
}}

// foreignNode runs a node of another cluster at a dead node's address.
var foreignNode = harm{name: "foreign-node", effect: stops, isolated: true, apply: func(h *harming) func() {
	own, foreign := h.victims[0], pick(h.r, rig.With(rig.Node, h.neighbour.Members)...)
	swap := func() {
		own.Kill()
		foreign.Kill()
		rig.SwapAddresses(own, foreign)
		h.check(foreign.Start())
	}
	swap()
	h.sleep(2 * time.Second)
	return func() {
		swap()
		h.restart()
	}
}}

var foreignFolders = harm{name: "foreign-folders", effect: stops, isolated: true, destroys: true, apply: func(h *harming) func() {
	foreign := pick(h.r, rig.With(rig.Node, h.neighbour.Members)...)
	h.check(foreign.Snapshot())
	h.victims[0].Kill()
	h.check(h.victims[0].TakeFolders(foreign))
	return h.restart
}}

// besideNeighbour plays a scene while another cluster runs, which must come to no harm either.
func besideNeighbour(s Scene) Scene {
	play := s.play
	s.play = func(d *Director) {
		if d.hasRemote {
			d.check(errors.New("a scene with a foreign cluster cannot follow one with a remote"))
			return
		}
		d.check(d.wakeNeighbour())
		if d.going() {
			play(d)
			d.check(d.awaitNeighbour())
		}
		d.each(d.neighbour.Members, (*rig.Member).Kill)
	}
	return s
}

// wakeNeighbour starts the other cluster. It saves lines there that match the
// run's questions, and that the judge knows nobody sent.
func (d *Director) wakeNeighbour() (err error) {
	if d.neighbour == nil {
		d.neighbour, err = d.StartNeighbour()
	}
	for _, m := range d.neighbour.Members {
		err = errors.Join(err, m.Start())
	}
	if err != nil {
		return err
	}
	if err := d.awaitNeighbour(); err != nil {
		return err
	}
	for range 4 * d.Shards { // each request goes to one shard
		const unsent = 1 << 30
		lines := d.t.Body(&history.Batch{Number: unsent, Size: 20, Base: d.t.Wall(d.t.Now())})
		if _, err := d.neighbour.Command(d.ctx, lines, "ship", "--state", d.neighbour.Dir, "-"); err != nil {
			return err
		}
	}
	return nil
}

func (d *Director) awaitNeighbour() error {
	if _, err := d.neighbour.Command(d.ctx, nil, "status", "--wait", healthyWithin.String()); err != nil {
		d.breach("the other cluster is not healthy: %v", err)
		return ErrStuck
	}
	return nil
}
