package script

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/tools/fault/rig"
)

// spreadingScenes cut a zone off link by link, as a failing switch or a changed firewall does.
func spreadingScenes() []Scene {
	cutOff := func(name string, inside func(*Director) members) Scene {
		return Scene{Name: "spreading-cut/" + name, weight: 4, isolated: true, play: func(d *Director) {
			d.inflict(spreadingCut, inside(d), d.r, func() { d.sleep(3*time.Second + hold(d.r)) })
		}}
	}
	return []Scene{
		cutOff("zone", zone.pick),
		cutOff("site", site.pick),
		cutOff("controllers-zone", func(d *Director) members { return append(zone.pick(d), d.named(d.status.Controller)...) }),
	}
}

// link is the way between two members, in both directions.
type link struct {
	near, far *rig.Member
	cutAt     time.Duration
}

// spreadingCut parts the victims from the others over several seconds. Links between
// control members go last, so that a controller among the victims can act on what it hears.
var spreadingCut = harm{name: "spreading-cut", effect: blocks, isolated: true, apply: func(h *harming) func() {
	over := pick(h.r, 2*time.Second, 10*time.Second, 20*time.Second)
	h.detail = fmt.Sprint(" over ", over)
	var links []link
	for _, near := range h.victims {
		for _, far := range h.others() {
			l := link{near, far, time.Duration(h.r.Int64N(int64(over)))}
			if near.Role == rig.Control && far.Role == rig.Control {
				l.cutAt = over
			}
			links = append(links, l)
		}
	}
	slices.SortFunc(links, func(a, b link) int { return int(a.cutAt - b.cutAt) })
	var heals []func()
	start := time.Now()
	for _, l := range links {
		h.sleep(l.cutAt - time.Since(start))
		heals = append(heals,
			h.Disturb(rig.Trouble{From: members{l.near}, To: members{l.far}, Loss: 1}),
			h.Disturb(rig.Trouble{From: members{l.far}, To: members{l.near}, Loss: 1}))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}}
