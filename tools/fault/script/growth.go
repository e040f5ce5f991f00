package script

import (
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

func growthScenes() []Scene {
	scene := func(name string, weight int, beside func(*Director, func())) Scene {
		return Scene{Name: "grow/" + name, weight: weight, isolated: true, play: func(d *Director) { d.grow(beside) }}
	}
	return []Scene{
		scene("node", 3, func(d *Director, begin func()) {
			begin()
			d.hurtOneNode()
		}),
		scene("storm", 4, func(d *Director, begin func()) {
			d.allowOutage() // Keyed requests wait if control stops at the fence.
			begin()
			d.stormAnywhere()
		}),
		scene("stale-gateway", 3, (*Director).growBehindAGateway),
	}
}

// grow adds a few shards, at the moment that beside chooses.
func (d *Director) grow(beside func(d *Director, begin func())) {
	total := len(d.status.Shards) + 1 + d.r.IntN(3)
	defer d.t.Begin(history.Span{Kind: history.Growth, Shards: total})()
	beside(d, func() {
		d.note("  shards %d", total)
		d.insist("shards", api.AdminRequest{Shards: total, Confirm: true})
		d.sleep(time.Duration(d.r.Int64N(int64(2500 * time.Millisecond)))) // to any stage of the growth
	})
	d.await(func() bool { return d.readStatus() && len(d.status.Shards) == total && !d.status.Growing })
	d.sleep(3 * time.Second) // until keyed requests reach the new shards
}

// growBehindAGateway cuts a gateway off during the growth, and then lets it reach the nodes, but not control.
func (d *Director) growBehindAGateway(begin func()) {
	g := d.gateways()[1:] // the director itself uses the first
	h := &harming{Director: d, victims: g}
	defer h.disturb(d.controls(), true, true, rig.Trouble{Loss: 1})()
	d.inflict(cut, g, d.r, func() {
		begin()
		d.sleep(5 * time.Second)
	})
	defer d.fault("cut %v from control, with a stale map", g)()
	d.sleep(5 * time.Second)
}
