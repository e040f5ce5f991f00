package script

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

const (
	swiftWithin   = 300 * time.Millisecond
	jobsPerSecond = 50
	// The start of a sickness is judged by itself, so that the long rest cannot hide it.
	onset = 5 * time.Second
)

// sickScenes judge speed, which needs a quiet machine, so "*/*" leaves them out.
func sickScenes() (scenes []Scene) {
	lossy := troubled("lossy", rig.Trouble{Loss: 0.15}, (*harming).others)
	distant := troubled("distant", rig.Trouble{Delay: 200 * time.Millisecond}, (*harming).others)
	isolated := troubled("isolated", rig.Trouble{Loss: 1}, func(h *harming) members { return rig.With(rig.Node, h.others()) })
	for _, h := range []harm{starved, lossy, distant, isolated} {
		scenes = append(scenes,
			Scene{Name: "sick-gateway-" + h.name, weight: 1, isolated: h.isolated, play: func(d *Director) { d.sickenGateway(h) }},
			Scene{Name: "sick-node-" + h.name, weight: 1, isolated: h.isolated, play: func(d *Director) { d.sickenNode(h) }})
	}
	return append(scenes, Scene{Name: "sick-node-dead", weight: 1, play: func(d *Director) { d.sickenNode(kill) }}) // to compare with
}

func troubled(name string, t rig.Trouble, with func(*harming) members) harm {
	return harm{name: name, effect: hinders, isolated: true, apply: func(h *harming) func() { return h.disturb(with(h), true, true, t) }}
}

// starved lets the victims run for a fifth of the time, as a quota of processor time does.
var starved = harm{name: "starved", effect: stops, apply: func(h *harming) func() {
	period := pick(h.r, 100*time.Millisecond, 500*time.Millisecond)
	h.detail = " in each " + period.String()
	ctx, cancel := context.WithCancel(h.ctx)
	var starving sync.WaitGroup
	starving.Go(func() {
		for sleep.For(ctx, period/5) {
			resume := pause.apply(h)
			sleep.For(ctx, period*4/5)
			resume()
		}
	})
	return func() {
		cancel()
		starving.Wait()
	}
}}

// sicken harms one member until it has been dealt with. Meanwhile a client, which starts at a given gateway, asks for pages.
func (d *Director) sicken(h harm, victim *rig.Member, firstGateway int, dealtWith func()) {
	access, err := d.Access()
	d.check(err)
	if err != nil {
		return
	}
	access.URLs = slices.Concat(access.URLs[firstGateway:], access.URLs[:firstGateway])
	engineer, err := client.New(access)
	d.check(err)
	if err != nil {
		return
	}
	defer engineer.Close()
	defer d.t.StartJobs(engineer, jobsPerSecond)()
	d.sleep(time.Second)
	judged := func(part string, wait func()) {
		defer d.t.Begin(history.Span{Kind: history.Sick, What: h.name + " " + victim.Name + ", " + part, Limit: swiftWithin})()
		wait()
		d.sleep(onset)
	}
	d.inflict(h, members{victim}, d.r, func() {
		var first sync.WaitGroup
		first.Go(func() { judged("at first", func() {}) })
		judged("in all", dealtWith)
		first.Wait()
	})
}

func (d *Director) sickenGateway(h harm) {
	const second = 1 // The first gives the director the status.
	victim := d.gateways()[second]
	url := "https://" + victim.Address
	d.sicken(h, victim, second, func() {
		d.within("a sick gateway not ready", func() { d.await(func() bool { return !d.t.Ready(url) }) })
	})
	d.within("a gateway ready again", func() { d.await(func() bool { return d.t.Ready(url) }) })
}

func (d *Director) sickenNode(h harm) {
	victim := oneNode.pick(d)[0]
	d.sicken(h, victim, 0, func() {
		if !slices.ContainsFunc(d.nodes(), func(m *rig.Member) bool { return m.Machine != victim.Machine && m.Zone == victim.Zone }) {
			d.sleep(20 * time.Second) // Its replicas have nowhere to go.
			return
		}
		d.within("healthy without a sick node", func() { d.await(func() bool { return d.healthyWithout(victim) }) })
	})
}
