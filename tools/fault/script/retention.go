package script

import (
	"fmt"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// spreadsWithin is how long a whole cluster is given to hear of an operator's command.
const spreadsWithin = time.Second

func retentionScenes() []Scene {
	return []Scene{
		{Name: "retention/node", weight: 6, isolated: true, play: func(d *Director) { d.expireBeside(d.hurtOneNode) }},
		{Name: "retention/storm", weight: 8, isolated: true, play: func(d *Director) { d.expireBeside(d.stormAnywhere) }},
		{Name: "retention/datasets", weight: 8, isolated: true, play: (*Director).expireByDataset},
		{Name: "retention/wrong-clock", weight: 3, isolated: true, play: (*Director).expireAfterWrongClock},
		{Name: "retention/forgotten", weight: 4, play: (*Director).forgetRetention},
	}
}

// hurtOneNode inflicts a fault that the cluster must ride out.
func (d *Director) hurtOneNode() {
	h := pick(d.r, kill, pause, flap, cut, emptyDisk, oldDisk, halvedLog, swappedFolders, fullDisk, slowDisk, steppedClock)
	d.inflict(h, oneNode.pick(d), d.r, func() { d.sleep(hold(d.r)) })
}

func (d *Director) stormAnywhere() { d.storm(d.some(4, d.Members)) }

// retain sets a new or shorter retention. The caller ends its span once the retention is off.
func (d *Director) retain(retention time.Duration) (end func()) {
	d.note("  retention %v", retention)
	request := api.AdminRequest{Retention: retention.String()}
	if err := d.admin("retention", request); err == nil {
		d.breach("a retention of %v was set with no confirmation", retention)
	}
	end = d.t.Begin(history.Span{Kind: history.Retention, Limit: retention})
	request.Confirm = true
	d.insist("retention", request)
	return end
}

func (d *Director) endRetention() {
	d.insist("retention", api.AdminRequest{Retention: "off"})
	d.note("  retention off")
	d.sleep(spreadsWithin)
}

// expireBeside sets a retention and then shortens it, with faults after each step.
func (d *Director) expireBeside(faults func()) {
	for _, retention := range []time.Duration{20 * time.Second, 8 * time.Second} {
		defer d.retain(retention)()
		faults()
		d.recover("healthy after the last fault")
	}
	d.endRetention()
}

// expireByDataset deals the lines among two datasets that expire and the default one, which does not. So
// segments are rewritten with gaps while faults come. The datasets stay, since their batches may be sent again.
func (d *Director) expireByDataset() {
	const brief, longer = 4 * time.Second, 10 * time.Second
	apply := func(brief, longer any) {
		text := fmt.Sprintf("datasets: {brief: {retention: %v}, longer: {retention: %v}}", brief, longer)
		d.note("  %s", text)
		d.insist("apply", api.AdminRequest{Settings: text, Confirm: true})
		d.sleep(spreadsWithin)
	}
	defer d.t.Begin(history.Span{Kind: history.Retention, Dataset: "brief", Limit: brief})()
	defer d.t.Begin(history.Span{Kind: history.Retention, Dataset: "longer", Limit: longer})()
	apply(brief, longer)
	d.t.SendTo("", "brief", "longer")
	d.sleep(brief)
	for _, faults := range []func(){d.hurtOneNode, d.stormAnywhere} {
		faults()
		d.recover("healthy after the last fault")
	}
	d.t.SendTo()
	apply("off", "off")
}

// expireAfterWrongClock saves lines through a gateway whose clock is a month
// behind. A retention of a day must delete none of them.
func (d *Director) expireAfterWrongClock() {
	late := oneGateway.pick(d)[0]
	end := d.fault("set the clock of %s back by 30 days", late)
	late.SetClock(-30 * 24 * time.Hour)
	d.sleep(4 * time.Second)
	late.SetClock(0)
	end()
	defer d.retain(24 * time.Hour)()
	d.sleep(5 * time.Second)
	d.endRetention()
}

// forgetRetention has emptied control first hear from a node that missed the end of a retention.
func (d *Director) forgetRetention() {
	const retention = 4 * time.Second
	stale := oneNode.pick(d)
	endRetention := d.retain(retention)
	d.sleep(spreadsWithin)
	d.inflict(kill, stale, d.r, func() {
		d.endRetention()
		endRetention()
		d.sleep(2 * retention)
		d.allowOutage()
		d.inflict(kill, without(without(d.Members, d.controls()), stale), d.r, func() {
			d.inflict(emptyDisk, d.controls(), d.r, func() {})
			d.check(stale[0].Start())
			d.sleep(2 * retention)
		})
	})
	d.recover("healthy after the last fault")
	if d.status.Retention != "" {
		d.breach("a retention of %s came back after control was emptied", d.status.Retention)
	}
}
