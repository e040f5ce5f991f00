package script

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// lossScenes need an operator, after whose work the cluster must be whole and complete again.
func lossScenes() []Scene {
	return []Scene{
		{Name: "lose/across-a-cut", weight: 8, isolated: true, play: (*Director).giveUpAcrossCut},
		{Name: "lose/two-disks", weight: 8, isolated: true, play: func(d *Director) { d.loseBoth(nil, (*rig.Member).Wipe, (*rig.Member).Wipe) }},
		{Name: "lose/two-old-disks", weight: 5, isolated: true, play: func(d *Director) { d.loseBoth(nil, (*rig.Member).RollBack, (*rig.Member).RollBack) }},
		{Name: "lose/old-and-empty-disks", weight: 3, isolated: true, play: func(d *Director) { d.loseBoth(nil, (*rig.Member).RollBack, (*rig.Member).Wipe) }},
		{Name: "lose/halved-log-and-empty-disk", weight: 5, isolated: true, play: func(d *Director) { d.loseBoth(d.gateways(), (*rig.Member).HalveLogs, (*rig.Member).Wipe) }},
		{Name: "restore/after-retention", weight: 5, isolated: true, play: (*Director).restoreExpired},
		{Name: "restore/after-loss", weight: 5, isolated: true, play: (*Director).restoreLost},
	}
}

func (d *Director) inDoubt() bool {
	return slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool { return !s.DoubtUntil.IsZero() })
}

// acceptLosses accepts the loss of each shard that is stranded, until done.
func (d *Director) acceptLosses(done func() bool) {
	d.await(func() bool {
		_ = d.admin("accept-loss", api.AdminRequest{Confirm: true}) // it is tried again
		d.sleep(time.Second)
		return done()
	})
}

// acknowledge ends any doubt, once the cluster is whole and no given-up node is
// said to hold lines. If disks were lost during some period, it writes their lines off.
func (d *Director) acknowledge(lost *history.Period) {
	d.await(d.whole)
	if !d.inDoubt() {
		return
	}
	d.await(func() bool {
		account := d.admin("acknowledge", api.AdminRequest{})
		return account != nil && !slices.ContainsFunc(d.nodes(), func(m *rig.Member) bool { return strings.Contains(account.Error(), " "+m.Name) })
	})
	d.sleep(spreadsWithin)
	endDoubt := d.t.Begin(history.Span{Kind: history.Doubt})
	d.sleep(time.Second)
	endDoubt()
	if lost != nil {
		defer d.t.Begin(history.Span{Kind: history.WriteOff, Earlier: *lost})()
	}
	d.insist("acknowledge", api.AdminRequest{Confirm: true})
	d.note("  acknowledged")
	d.sleep(spreadsWithin)
}

// giveUpAcrossCut gives up two nodes that go on saving lines, with a gateway,
// beyond a cut. No line that either side saved may be lost.
func (d *Director) giveUpAcrossCut() {
	const farGateway = 1 // the director itself uses the first
	far := append(twoNodes.pick(d), d.gateways()[farGateway])
	d.allowOutage()
	end := d.fault("cut %v, and accept their loss", far)
	heal := cut.apply(&harming{Director: d, victims: far})
	endUninformed := d.t.Begin(history.Span{Kind: history.Uninformed, Gateway: farGateway})
	d.acceptLosses(func() bool { return d.readStatus() && d.inDoubt() })
	d.note("  accepted")
	d.sleep(hold(d.r))
	heal()
	end()
	if d.r.IntN(2) == 0 {
		d.inflict(pick(d.r, kill, pause, flap), d.some(1, d.nodes()), d.r, func() { d.sleep(hold(d.r)) })
	}
	d.await(d.whole)
	endUninformed()
	d.acknowledge(nil)
}

// loseBoth spoils the disks of the only two replicas that have the newest lines.
// No answer that lacks those may be complete until the operator acknowledges it.
// The witnesses restart too, and so forget what they knew of those lines.
func (d *Director) loseBoth(witnesses members, spoils ...func(*rig.Member) error) {
	replicas := d.replicas()
	holders := replicas[1:]
	d.allowOutage()
	d.each(holders, func(m *rig.Member) { d.check(m.Snapshot()) })
	var lost history.Period
	d.inflict(pick(d.r, cut, kill), replicas[:1], d.r, func() {
		d.sleep(time.Second + hold(d.r))
		d.inflict(kill, slices.Concat(holders, witnesses), d.r, func() {
			lost.To = d.t.Now()
			for i, spoil := range spoils {
				d.check(spoil(holders[i]))
			}
		})
	})
	d.sleep(5 * time.Second)
	d.acceptLosses(d.whole)
	d.acknowledge(&lost)
}

// commandBeside runs a command that must succeed while one node fails.
func (d *Director) commandBeside(args ...string) (took history.Period) {
	ctx, cancel := context.WithTimeout(d.ctx, giveUpAfter)
	defer cancel()
	h, victims := pick(d.r, kill, pause, flap, cut, emptyDisk, slowDisk, fullDisk), oneNode.pick(d)
	wait, r := d.upTo(300*time.Millisecond), rand.New(rand.NewPCG(d.r.Uint64(), 0))
	var fault sync.WaitGroup
	defer fault.Wait()
	fault.Go(func() {
		d.sleep(wait)
		d.inflict(h, victims, r, func() { d.sleep(hold(r)) })
	})
	return d.mustRun(ctx, args...)
}

// mustRun runs a command that must succeed.
func (d *Director) mustRun(ctx context.Context, args ...string) (took history.Period) {
	took.From = d.t.Now()
	output, err := d.Command(ctx, nil, args...)
	took.To = d.t.Now()
	d.note("  %s: %s", args[0], output)
	if err != nil {
		d.breach("%v", err)
		d.check(ErrStuck)
	}
	return took
}

// restoreAfter takes a backup, lets something befall its lines, and restores it into a dataset of its own. That is read
// through, and removed. The restore excuses no answer about the other datasets. befall returns when disks were lost, if any were.
func (d *Director) restoreAfter(befall func() (lost *history.Period)) {
	d.restoreTaken(func(dir string) history.Period { return d.commandBeside("backup", dir) }, befall)
}

// restoreTaken is restoreAfter, with a backup that take makes.
func (d *Director) restoreTaken(take func(dir string) history.Period, befall func() (lost *history.Period)) {
	d.await(d.readStatus)
	others := d.otherDatasets()
	setDatasets := func(added ...string) {
		d.insist("apply", api.AdminRequest{Settings: datasetsSection(others, added...), Confirm: true})
	}
	d.t.AskOnly(append([]string{"default"}, others...)...)
	defer d.t.AskOnly()

	dir, into := filepath.Join(d.Dir, "disks", "backup"), fmt.Sprint(history.RestoredPrefix, d.t.Now().Milliseconds())
	setDatasets(into + ": {retention: 1s}") // Its horizon stays there, so the earlier lines must arrive anew.
	setDatasets(into + ": {}")
	taken := take(dir)
	d.recover("healthy after the last fault")
	lost := befall()
	restored := d.commandBeside("restore", "--yes", "--into", into, dir)
	d.t.AddSpan(history.Span{Kind: history.Restore, Dataset: into, Period: restored, Earlier: taken})
	d.check(os.RemoveAll(dir))
	if lost != nil {
		d.acknowledge(lost)
	}
	d.recover("healthy after the last fault")

	ctx, cancel := context.WithTimeout(d.ctx, giveUpAfter)
	defer cancel()
	if d.going() {
		d.check(d.t.ReadRestored(ctx, into))
	}
	setDatasets()
	d.sleep(spreadsWithin)
}

// restoreExpired gets back the lines of a retention that was set far too short.
func (d *Director) restoreExpired() {
	d.restoreAfter(func() *history.Period {
		defer d.retain(time.Second)()
		d.sleep(hold(d.r))
		d.endRetention()
		return nil
	})
}

// restoreLost empties every disk of a shard, and restores what the backup has.
func (d *Director) restoreLost() {
	d.restoreAfter(func() *history.Period {
		var lost history.Period
		d.inflict(emptyDisk, d.replicas(), d.r, func() { lost.To = d.t.Now() })
		d.acceptLosses(d.whole)
		return &lost
	})
}
