package script

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// These scenes begin with the loss of a zone, which leaves each shard two replicas and an arbiter. Then more goes wrong.

const (
	// pairNodes leaves most of the nodes up without a zone and one more, which gateways need while control is down.
	pairNodes = 9
	// Jobs have swiftOnPairs with a zone down and a node away, and acknowledgements swiftWithin.
	swiftOnPairs = 400 * time.Millisecond
)

func pairScenes() []Scene {
	scene := func(name string, weight int, play func(*Director)) Scene {
		return Scene{Name: name, weight: weight, suits: func(d *Director) bool { return len(d.nodes()) >= pairNodes }, play: func(d *Director) {
			d.within("each shard is in three zones again", func() { d.await(d.spread) })
			play(d)
		}}
	}
	onPairs := func(name string, weight int, then func(*Director)) Scene {
		return scene(name, weight, func(d *Director) { d.withoutAZone(d.r.IntN(2) == 0, then) })
	}
	cutOff := scene("pair/cut-off-with-arbiter", 4, (*Director).cutOffWithArbiter)
	cutOff.isolated = true
	second := scene("pair/second-process", 6, func(d *Director) { d.withoutAZone(false, (*Director).startSecondProcess) })
	second.isolated, second.suits = true, func(d *Director) bool { return len(d.nodes()) >= pairNodes && d.HasRoom() }
	// It changes the datasets, after which a pair with a member away refuses earlier lines. So "*/*" leaves it out.
	backup := scene("pairs-backup", 1, (*Director).backUpPairs)
	backup.isolated = true
	rebuilt := scene("pair/rebuilt", 4, (*Director).rebuildZone)
	rebuilt.suits = func(d *Director) bool { return len(d.nodes()) >= pairNodes && d.OutageReplaceAfter > 0 }
	scenes := []Scene{
		onPairs("pair/away", 8, func(d *Director) { d.hurtSurvivors(d.awaitArbiters) }),
		onPairs("pair/lost-disk", 6, (*Director).loseDiskOfPair),
		onPairs("pair/no-control", 4, (*Director).hurtSurvivorsWithoutControl),
		onPairs("pair/restart-alone", 3, (*Director).restartAlone),
		onPairs("pair/dead-arbiter", 3, (*Director).rebuildBesideDeadArbiter),
		onPairs("pair/with-arbiter", 2, func(d *Director) {
			a, _, arbiter := d.somePair()
			d.inflict(d.absence(), members{a, arbiter}, d.r, func() { d.sleep(hold(d.r)) })
		}),
		scene("pair/early", 2, (*Director).loseNodeWithZone),
		scene("pair/zone-returns", 4, (*Director).returnZoneBesideAbsence),
		scene("pair/delete", 3, (*Director).deleteOnPairs),
		scene("pair/growth", 2, (*Director).growOnPairs),
		scene("pair/accept-loss", 4, func(d *Director) { d.withoutAZone(false, (*Director).giveUpHalfOfPair); d.acknowledge(nil) }),
		onPairs("pair/new-arbiter", 3, (*Director).loseArbiterThenMember),
		onPairs("pair/drain", 3, (*Director).drainOnPairs),
		scene("pair/lost-control", 3, func(d *Director) { d.withoutAZone(false, (*Director).loseControlOfPairs) }),
		scene("pair/zone-returns-late", 2, (*Director).returnZoneBesideCopies),
		scene("pair/gone-for-good", 2, (*Director).loseMemberForGood),
		cutOff, second, backup, rebuilt,
		// These judge speed, which needs a quiet machine, so "*/*" leaves them out.
		scene("sick-pair-pauses", 1, (*Director).pauseAllNowAndThen),
	}
	for _, h := range []harm{pause, kill, cut} {
		s := scene("sick-pair-"+h.name, 1, func(d *Director) { d.sickenPairs(h) })
		s.isolated = h.isolated
		scenes = append(scenes, s)
	}
	return scenes
}

// spread reports whether the cluster is whole, and no shard has two replicas in one zone, as an earlier scene's repairs may have left it.
func (d *Director) spread() bool {
	return d.whole() && !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool {
		zones := map[string]bool{}
		for _, m := range d.named(s.Replicas...) {
			zones[m.Zone] = true
		}
		return len(zones) < len(s.Replicas)
	})
}

// absence draws a way for a member to be away.
func (d *Director) absence() harm {
	if d.Isolated {
		return pick(d.r, kill, stop, pause, pause, cut)
	}
	return pick(d.r, kill, stop, pause)
}

func (d *Director) zoneLoss() harm {
	if d.Isolated {
		return pick(d.r, kill, cut)
	}
	return kill
}

// withoutAZone keeps a zone down, perhaps with the controller, until then has returned. That starts once every pair has its arbiter.
func (d *Director) withoutAZone(withController bool, then func(*Director)) {
	victims := zone.pick(d)
	if withController {
		victims = append(victims, d.named(d.status.Controller)...)
	}
	d.inflict(d.zoneLoss(), victims, d.r, func() {
		d.awaitPairs()
		if d.going() {
			then(d)
		}
	})
}

// awaitPairs waits until a zone's nodes have been dropped, and each shard can take another failure.
func (d *Director) awaitPairs() {
	d.within("pairs have arbiters after a zone's loss", func() {
		d.await(func() bool {
			return d.arbitrated() && slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool { return s.Arbiter != "" })
		})
	})
}

// arbitrated reports whether each shard can take another failure, and no member is about to be added.
func (d *Director) arbitrated() bool {
	return d.readStatus() && d.status.Controller != "" && !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool {
		return !s.Available || s.Copying != "" || s.FailuresTolerated == nil || *s.FailuresTolerated == 0
	})
}

func (d *Director) awaitArbiters() {
	d.within("pairs can take another failure again", func() {
		d.sleep(time.Second) // Control has then missed any node that has restarted.
		d.await(d.arbitrated)
	})
}

// somePair returns the two replicas of a shard, in any order, and its arbiter.
func (d *Director) somePair() (a, b, arbiter *rig.Member) {
	pairs := slices.DeleteFunc(slices.Clone(d.status.Shards), func(s api.ShardStatus) bool { return s.Arbiter == "" })
	if len(pairs) == 0 { // Repairs have given each shard a third replica, and any three will do.
		three := d.replicas()
		return three[0], three[1], three[2]
	}
	s := pick(d.r, pairs...)
	pair := d.some(2, d.named(s.Replicas...))
	return pair[0], pair[1], d.named(s.Arbiter)[0]
}

// hurtSurvivors has some nodes go in turn, and calls rest after each.
func (d *Director) hurtSurvivors(rest func()) {
	for range 3 {
		a, _, _ := d.somePair()
		harms := []harm{d.absence(), d.absence(), flap}
		if d.RealDisks {
			harms = append(harms, powerLoss)
		}
		d.inflict(pick(d.r, harms...), members{a}, d.r, func() { d.sleep(pick(d.r, hold(d.r), hold(d.r), hold(d.r), d.upTo(30*time.Second))) })
		rest()
	}
}

func (d *Director) hurtSurvivorsWithoutControl() {
	const catchUp = countsWithin
	running := slices.DeleteFunc(d.controls(), func(m *rig.Member) bool {
		return !slices.ContainsFunc(d.status.Controls, func(c api.ControlStatus) bool { return c.Name == m.Name && c.Up })
	})
	d.inflict(kill, running, d.r, func() {
		// Until its shrink has committed, a member that has lost anything needs the dropped node or control. A whole control defers that.
		if a, b, _ := d.somePair(); len(running) < len(d.controls()) {
			d.check(a.Snapshot()) // An older one would have a map without the term.
			d.sleep(time.Second)
			d.inflict(oldDisk, members{a}, d.r, func() {})
			d.sleep(catchUp)
			d.inflict(d.absence(), members{b}, d.r, func() { d.sleep(hold(d.r)) })
			d.sleep(catchUp)
		}
		d.hurtSurvivors(func() { d.sleep(catchUp) })
	})
}

// loseDiskOfPair has one member return with too little, and later the other go.
func (d *Director) loseDiskOfPair() {
	a, b, _ := d.somePair()
	d.inflict(pick(d.r, emptyDisk, oldDisk, halvedLog), members{a}, d.r, func() { d.sleep(hold(d.r)) })
	d.awaitArbiters()
	d.inflict(d.absence(), members{b}, d.r, func() { d.sleep(time.Second + hold(d.r)) })
}

// briefOutage allows an outage while faults run, and then for as long as a restarted node may take.
func (d *Director) briefOutage(what string, faults func()) {
	defer d.t.Begin(history.Span{Kind: history.Outage})()
	faults()
	defer d.t.Begin(history.Span{Kind: history.Recovery, What: what, Limit: countsWithin})()
	d.await(d.t.Serving)
}

// restartAlone restarts the process of a member that answers alone. It is not also the arbiter
// of another of the absent node's shards, which would then be missing until that node returned.
func (d *Director) restartAlone() {
	var a, b *rig.Member
	d.await(func() bool {
		a, b, _ = d.somePair()
		return !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool { return s.Arbiter == b.Name && slices.Contains(s.Replicas, a.Name) })
	})
	d.inflict(kill, members{a}, d.r, func() {
		d.sleep(hold(d.r))
		d.briefOutage("a restarted member answers alone", func() {
			defer d.fault("restart %s", b)()
			pick(d.r, kill, stop).apply(&harming{Director: d, victims: members{b}})()
		})
		d.sleep(time.Second + hold(d.r))
	})
}

// rebuildBesideDeadArbiter has a member that cannot register. Its shards must save lines again with no operator.
func (d *Director) rebuildBesideDeadArbiter() {
	a, _, arbiter := d.somePair()
	d.allowOutage()
	d.inflict(kill, members{arbiter}, d.r, func() {
		d.inflict(pick(d.r, kill, emptyDisk, oldDisk), members{a}, d.r, func() {})
		d.within("a pair has another arbiter", func() {
			d.await(func() bool {
				return d.readStatus() && !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool {
					spared := slices.Contains(s.Replicas, a.Name) && !slices.Contains(s.Replicas, arbiter.Name)
					return spared && (!s.Available || s.Arbiter == arbiter.Name)
				})
			})
		})
	})
}

// loseNodeWithZone has a node go before the terms can have begun.
func (d *Director) loseNodeWithZone() {
	lost := zone.pick(d)
	d.allowOutage()
	d.inflict(d.zoneLoss(), lost, d.r, func() {
		d.sleep(d.upTo(5 * time.Second))
		d.inflict(d.absence(), d.some(1, without(d.nodes(), lost)), d.r, func() { d.sleep(hold(d.r)) })
	})
}

// whileZoneReturns has something go wrong just after a zone's loss, while the shrinks can still be undone, and then brings the zone back.
func (d *Director) whileZoneReturns(inflict func(meanwhile func()), afterwards func()) {
	lost := zone.pick(d)
	back := sync.OnceFunc(d.zoneLoss().apply(&harming{Director: d, victims: lost}))
	end := sync.OnceFunc(d.fault("lose the zone %v", lost))
	defer end()
	defer back()
	d.awaitPairs()
	if d.going() {
		inflict(func() {
			d.sleep(d.upTo(2 * time.Second))
			back()
			end()
			afterwards()
		})
	}
}

func (d *Director) returnZoneBesideAbsence() {
	d.whileZoneReturns(func(meanwhile func()) {
		a, _, _ := d.somePair()
		d.inflict(d.absence(), members{a}, d.r, meanwhile)
	}, func() {
		d.sleep(3 * countsWithin)
	})
}

// cutOffWithArbiter leaves a member all that it needs to answer alone, beyond a cut, while the other two go on saving lines.
func (d *Director) cutOffWithArbiter() {
	d.whileZoneReturns(func(meanwhile func()) {
		_, b, arbiter := d.somePair()
		d.allowOutage()
		d.inflict(cut, members{b, arbiter, d.gateways()[1]}, d.r, meanwhile)
	}, func() { d.sleep(3*countsWithin + hold(d.r)) })
}

// deleteOnPairs deletes lines while a member is away. That can succeed only once it is back.
func (d *Director) deleteOnPairs() {
	d.withoutAZone(d.r.IntN(2) == 0, func(d *Director) {
		a, b, _ := d.somePair()
		filter := d.someLines()
		var deleting sync.WaitGroup
		d.inflict(d.absence(), members{a}, d.r, func() {
			deleting.Go(func() { d.deleteSome(filter) })
			d.sleep(time.Second + hold(d.r))
		})
		deleting.Wait()
		d.awaitArbiters()
		d.inflict(d.absence(), members{b}, d.r, func() { d.sleep(time.Second + hold(d.r)) })
	})
	d.awaitErased()
}

// growOnPairs asks for more shards while a member is away. They open once all nodes are back.
func (d *Director) growOnPairs() {
	d.grow(func(d *Director, begin func()) {
		d.withoutAZone(false, func(d *Director) {
			begin()
			d.awaitArbiters()
			a, _, _ := d.somePair()
			d.inflict(d.absence(), members{a}, d.r, func() { d.sleep(time.Second + hold(d.r)) })
		})
	})
}

// giveUpHalfOfPair has an operator give up a member, which may still be running with its arbiter and a gateway.
func (d *Director) giveUpHalfOfPair() {
	a, _, arbiter := d.somePair()
	h, victims := kill, members{a}
	if d.Isolated && d.r.IntN(2) == 0 {
		h, victims = cut, members{a, arbiter, d.gateways()[1]}
	}
	d.inflict(h, victims, d.r, func() {
		d.sleep(hold(d.r))
		d.allowOutage()
		d.acceptLosses(func() bool {
			return d.readStatus() && !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool { return slices.Contains(s.Replicas, a.Name) })
		})
		d.note("  accepted")
		d.sleep(2*countsWithin + hold(d.r))
	})
}

// timed judges the speed of jobs and acknowledgements while faults run.
func (d *Director) timed(what string, faults func()) {
	access, err := d.Access()
	var engineer *client.Client
	if err == nil {
		engineer, err = client.New(access)
	}
	d.check(err)
	if err != nil {
		return
	}
	defer engineer.Close()
	defer d.t.StartJobs(engineer, jobsPerSecond)()
	d.sleep(time.Second)
	defer d.t.Begin(history.Span{Kind: history.Sick, What: what, Limit: swiftOnPairs})()
	defer d.t.Begin(history.Span{Kind: history.SwiftWrites, What: what, Limit: swiftWithin})()
	faults()
}

// sickenPairs has one node after another away for 3 s in every 7, and then one for long.
func (d *Director) sickenPairs(h harm) {
	d.withoutAZone(true, func(d *Director) {
		d.timed("a zone down", func() { d.sleep(2 * onset) })
		d.timed(fmt.Sprintf("a zone down, and a brief %s of one node after another", h.name), func() {
			for range 5 {
				a, _, _ := d.somePair()
				d.inflict(h, members{a}, d.r, func() { d.sleep(3 * time.Second) })
				d.sleep(3 * time.Second)
				d.awaitArbiters()
			}
		})
		a, _, _ := d.somePair()
		d.timed(fmt.Sprintf("a zone down, and a long %s of one node", h.name), func() {
			d.inflict(h, members{a}, d.r, func() { d.sleep(4 * onset) })
		})
	})
}

// pauseAllNowAndThen has each node spend 1% of the time in pauses of half a second, with the zone up and then down.
func (d *Director) pauseAllNowAndThen() {
	const length, lasts = 500 * time.Millisecond, time.Minute
	pauses := func(nodes members) func() {
		return func() {
			defer d.fault("pause each of %v now and then", nodes)()
			ctx, cancel := context.WithTimeout(d.ctx, lasts)
			defer cancel()
			var pausing sync.WaitGroup
			for sleep.For(ctx, time.Duration(d.r.ExpFloat64()*float64(100*length)/float64(len(nodes)))) {
				resume := pause.apply(&harming{Director: d, victims: d.some(1, nodes)})
				pausing.Go(func() {
					d.sleep(length)
					resume()
				})
			}
			pausing.Wait()
		}
	}
	d.timed("calm", func() { d.sleep(4 * onset) })
	d.timed("pauses", pauses(d.nodes()))
	d.withoutAZone(true, func(d *Director) {
		var survivors []string
		for _, s := range d.status.Shards {
			survivors = append(survivors, s.Replicas...)
		}
		d.timed("a zone down, and pauses", pauses(d.named(survivors...)))
	})
}
