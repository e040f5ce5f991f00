package script

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// These scenes have a zone down, and replace some part of a pair or call for an operator.

// loseArbiterThenMember has a member go once its pair has another arbiter, and the first has returned.
func (d *Director) loseArbiterThenMember() {
	a, _, arbiter := d.somePair()
	d.inflict(pick(d.r, d.absence(), emptyDisk), members{arbiter}, d.r, func() { d.sleep(countsWithin + hold(d.r)) })
	d.awaitArbiters()
	d.inflict(d.absence(), members{a}, d.r, func() { d.sleep(time.Second + hold(d.r)) })
}

// loseControlOfPairs has control forget the terms while a member is away. It must learn them from the nodes.
func (d *Director) loseControlOfPairs() {
	a, _, _ := d.somePair()
	d.inflict(d.absence(), members{a}, d.r, func() {
		d.inflict(pick(d.r, emptyDisk, oldDisk), d.controls(), d.r, func() { d.sleep(hold(d.r)) })
		d.sleep(2*countsWithin + hold(d.r))
	})
	d.awaitArbiters()
	d.hurtSurvivors(d.awaitArbiters)
}

// drainOnPairs empties a member or an arbiter, and then has the other member go.
func (d *Director) drainOnPairs() {
	a, b, arbiter := d.somePair()
	drained := pick(d.r, a, arbiter)
	defer d.fault("drain %s", drained)()
	d.order("nodes/drain", drained)
	d.await(func() bool {
		return d.readStatus() && !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool {
			return s.Arbiter == drained.Name || slices.Contains(s.Replicas, drained.Name)
		})
	})
	d.awaitArbiters()
	d.inflict(d.absence(), members{b}, d.r, func() { d.sleep(time.Second + hold(d.r)) })
	d.order("nodes/undrain", drained)
}

// loseMemberForGood does as the manual says: it waits for the survivor's copy, and accepts the loss. No line is written off.
func (d *Director) loseMemberForGood() {
	d.withoutAZone(false, func(d *Director) {
		a, _, _ := d.somePair()
		holds := func(s api.ShardStatus) bool { return slices.Contains(s.Replicas, a.Name) }
		d.inflict(emptyDisk, members{a}, d.r, func() {
			d.awaitCopiesBeside(a)
			d.allowOutage()
			d.acceptLosses(func() bool { return d.readStatus() && !slices.ContainsFunc(d.status.Shards, holds) })
			d.note("  accepted")
			d.await(d.t.Serving)
		})
	})
	d.acknowledge(nil)
}

// awaitCopiesBeside waits until each shard of an absent node is being copied, and a little more.
func (d *Director) awaitCopiesBeside(away *rig.Member) {
	d.within("a member that answers alone is copied", func() {
		d.await(func() bool {
			return d.readStatus() && !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool {
				return slices.Contains(s.Replicas, away.Name) && s.Copying == ""
			})
		})
	})
	d.sleep(time.Second + hold(d.r))
}

// returnZoneBesideCopies has the zone come back while a member is away, and the other is being copied.
func (d *Director) returnZoneBesideCopies() {
	d.whileZoneReturns(func(meanwhile func()) {
		a, _, _ := d.somePair()
		d.inflict(d.absence(), members{a}, d.r, func() {
			d.awaitCopiesBeside(a)
			meanwhile()
		})
	}, func() { d.sleep(3 * countsWithin) })
}

// rebuildZone keeps a zone down until every shard has three replicas without it. One node is away when
// the copies are due, and afterwards one of the new threes loses a disk.
func (d *Director) rebuildZone() {
	began := d.t.Now()
	d.withoutAZone(false, func(d *Director) {
		d.sleep(max(d.ReplaceAfter, d.OutageReplaceAfter) - (d.t.Now() - began) + d.upTo(2*time.Second))
		d.await(d.readStatus)
		a, _, _ := d.somePair()
		d.inflict(d.absence(), members{a}, d.r, func() { d.sleep(time.Second + hold(d.r)) })
		d.within("a zone is rebuilt", func() {
			d.await(func() bool {
				return d.readStatus() && !slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool { return !s.Healthy || s.Copying != "" })
			})
		})
		d.inflict(pick(d.r, emptyDisk, oldDisk), d.replicas()[:1], d.r, func() { d.sleep(hold(d.r)) })
		d.awaitArbiters()
	})
}

// backUpPairs takes a backup while a member is away, and its batches are diverted. That can end only once it is back.
func (d *Director) backUpPairs() {
	d.restoreTaken(func(dir string) (took history.Period) {
		ctx, cancel := context.WithTimeout(d.ctx, giveUpAfter)
		defer cancel()
		d.withoutAZone(false, func(d *Director) {
			a, _, _ := d.somePair()
			var backup sync.WaitGroup
			defer backup.Wait()
			d.inflict(d.absence(), members{a}, d.r, func() {
				d.sleep(2 * time.Second)
				backup.Go(func() { took = d.mustRun(ctx, "backup", dir) })
				d.sleep(hold(d.r))
			})
		})
		return took
	}, func() *history.Period { return nil })
}

// startSecondProcess starts a member's node on another machine, while the first process runs on beyond a cut with a gateway.
// The arbiter is on that side, or on both. Once the successor saves lines, the first must give no complete answer.
func (d *Director) startSecondProcess() {
	first, _, arbiter := d.somePair()
	far, bridge := members{first, d.gateways()[1]}, members{arbiter}
	if d.r.IntN(3) == 0 {
		far, bridge = append(far, arbiter), nil
		d.allowOutage()
	}
	withDisk := d.r.IntN(2) == 0
	d.check(first.Snapshot())
	d.allow(history.Span{Kind: history.GatewayCut, Gateway: 1})
	second, err := d.Succeed(first, withDisk)
	d.check(err)
	if err != nil {
		return
	}
	defer d.Remove(first)
	defer d.fault("cut %v, but from %v, and start %s elsewhere (with its disk: %t)", far, bridge, first, withDisk)()
	h := &harming{Director: d, victims: far}
	heal := h.disturb(without(h.others(), bridge), true, true, rig.Trouble{Loss: 1})
	d.sleep(hold(d.r))
	d.within("a second process saves lines", func() {
		d.await(func() bool {
			second.ExpectExit() // Control may refuse it while it remembers the first.
			d.check(second.Start())
			return d.readStatus() && slices.ContainsFunc(d.status.Nodes, func(n api.NodeStatus) bool { return n.Up && n.Address == second.Address }) &&
				!slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool {
					return slices.Contains(s.Replicas, first.Name) && !slices.Contains(s.Replicas, arbiter.Name) && !s.Available
				})
		})
	})
	d.note("  the second process saves lines")
	d.sleep(countsWithin + hold(d.r))
	heal()
	d.sleep(hold(d.r))
}
