package script

import "github.com/shardlight/shardlight/tools/fault/rig"

// upgrading is stop, after which the present program starts.
var upgrading = harm{name: "upgrade", effect: stops, apply: func(h *harming) func() {
	h.all((*rig.Member).Stop)
	h.all((*rig.Member).Upgrade)
	return h.restart
}}

// upgrade rolls the cluster in any order that the manual allows. Halfway, while both releases run, lines are deleted and nodes fail.
func (d *Director) upgrade() {
	d.note("scene upgrade")
	earlier, steps := d.status.ClusterVersion, []members{nil} // One zone goes at once.
	for _, m := range d.Members {
		if m.Zone == "z0" {
			steps[0] = append(steps[0], m)
		} else {
			steps = append(steps, members{m})
		}
	}
	d.r.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for i, step := range steps {
		if i == len(steps)/2 {
			d.hurtMixedReleases()
		}
		d.inflict(upgrading, step, d.r, func() {})
		d.recover("healthy after an upgraded member's start")
	}
	d.Earlier = ""
	d.within("the cluster version rises", func() {
		d.await(func() bool { return d.readStatus() && d.status.ClusterVersion > earlier })
	})
	d.figure("the upgrade took the cluster version from %d to %d", earlier, d.status.ClusterVersion)
}

func (d *Director) hurtMixedReleases() {
	d.deleteSome(d.someLines())
	for _, h := range []harm{d.absence(), emptyDisk, oldDisk} {
		d.inflict(h, oneNode.pick(d), d.r, func() { d.sleep(hold(d.r)) })
		d.recover("healthy after the last fault")
	}
	d.inflict(d.absence(), d.replicas()[:2], d.r, func() { d.sleep(hold(d.r)) })
	d.recover("healthy after the last fault")
}
