// Package script decides what goes wrong and when. It notes in the record what
// each fault allows the cluster, and how long the cluster took to recover.
package script

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
	"github.com/shardlight/shardlight/tools/fault/traffic"
)

const (
	healthyWithin = time.Minute
	countsWithin  = 5 * time.Second
	// giveUpAfter ends a wait that has long broken its limit.
	giveUpAfter = 90 * time.Second
	pollEvery   = 50 * time.Millisecond
)

// ErrStuck means that the cluster did not recover. The record says so too.
var ErrStuck = errors.New("the cluster did not recover")

// Director inflicts faults on one cluster, one scene at a time.
type Director struct {
	*rig.Cluster
	t   *traffic.Traffic
	r   *rand.Rand
	log io.Writer
	ctx context.Context

	// status is the last that was read: before a scene, that of a whole cluster.
	status *api.Cluster
	// lasting ends the scene's spans that last until the cluster is whole.
	lasting  []func()
	relaying relaying
	counters counters
	// neighbour is another cluster, once a scene has needed one.
	neighbour *rig.Cluster
	// hasRemote is set once the neighbour is searched too.
	hasRemote bool

	mu  sync.Mutex
	err error
}

// Programme is the scenes of one round.
type Programme struct {
	Scenes []Scene
	// Count of them are drawn by weight. With InTurn, each that suits the cluster is played once instead.
	Count  int
	InTurn bool
}

// Play loads the cluster, upgrades it if it runs an earlier release, and plays the scenes. It stops
// early if the cluster does not recover.
func Play(ctx context.Context, c *rig.Cluster, t *traffic.Traffic, rates traffic.Rates, p Programme, log io.Writer) error {
	d := &Director{Cluster: c, t: t, r: rand.New(rand.NewPCG(t.Seed, 0)), log: log, ctx: ctx}
	defer d.recordCrashes() // A run that is stuck, or over, has no later recovery to do that.
	d.allowOutage()         // the cluster is still forming
	d.await(d.whole)
	for _, m := range d.Members {
		d.check(m.Snapshot())
	}
	defer t.Start(rates)()
	d.recover("")
	if d.Earlier != "" {
		d.upgrade()
	}
	t.UseTools()
	if p.InTurn {
		p.Count = len(p.Scenes)
	}
	for i := 0; i < p.Count && d.going(); i++ {
		d.watchRelays(func() { d.sleep(time.Second + d.upTo(time.Second)) })
		d.await(d.whole)
		scenes := p.Scenes
		if p.InTurn {
			scenes = scenes[i : i+1]
		}
		scene, ok := d.draw(scenes)
		switch {
		case !ok && p.InTurn:
			d.figure("%s does not suit this cluster, and was not played", scenes[0].Name)
			continue
		case !ok:
			return errors.New("none of the faults suits this cluster")
		}
		d.note("scene %s", scene.Name)
		scene.play(d)
		d.recover("healthy after the last fault")
		d.readCounters()
	}
	d.reportRelays()
	d.reportCounters()
	return d.err
}

func (d *Director) draw(scenes []Scene) (_ Scene, found bool) {
	var lots []Scene
	for _, s := range scenes {
		if (d.Isolated || !s.isolated) && (s.suits == nil || s.suits(d)) {
			lots = append(lots, slices.Repeat([]Scene{s}, s.weight)...)
		}
	}
	if len(lots) == 0 {
		return Scene{}, false
	}
	return pick(d.r, lots...), true
}

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (d *Director) upTo(most time.Duration) time.Duration {
	return time.Duration(d.r.Int64N(int64(most)))
}
func (d *Director) sleep(duration time.Duration) { sleep.For(d.ctx, duration) }

// check keeps the first error, which ends the play after this scene.
func (d *Director) check(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.err == nil {
		d.err = err
	}
}

func (d *Director) going() bool {
	d.check(d.ctx.Err())
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.err == nil
}

func (d *Director) note(format string, args ...any) {
	fmt.Fprintf(d.log, "%s %8.3f %s\n", time.Now().UTC().Format("15:04:05.000"), d.t.Now().Seconds(), fmt.Sprintf(format, args...))
}

// fault begins the span of one fault.
func (d *Director) fault(format string, args ...any) (end func()) {
	what := fmt.Sprintf(format, args...)
	d.note("  %s", what)
	endSpan := d.t.Begin(history.Span{Kind: history.Fault, What: what})
	return func() {
		endSpan()
		d.note("  over: %s", what)
	}
}

// allow begins a span that lasts until the cluster is whole again.
func (d *Director) allow(s history.Span) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lasting = append(d.lasting, d.t.Begin(s))
}

func (d *Director) allowOutage() { d.allow(history.Span{Kind: history.Outage}) }

func (d *Director) breach(format string, args ...any) {
	d.t.Begin(history.Span{Kind: history.Breach, What: fmt.Sprintf(format, args...)})()
}

func (d *Director) figure(format string, args ...any) {
	d.t.Begin(history.Span{Kind: history.Figure, What: fmt.Sprintf(format, args...)})()
}

// recordCrashes records each exit that nobody asked for.
func (d *Director) recordCrashes() {
	for len(d.Crashes) > 0 {
		d.breach("%s", <-d.Crashes)
	}
}

// recover waits until the cluster is whole and each gateway serves, and records
// the wait unless it has no name. A member that has crashed is reported, and restarted.
func (d *Director) recover(name string) {
	start := d.t.Now()
	d.await(func() bool {
		d.recordCrashes()
		for _, m := range d.Members {
			d.check(m.Start())
		}
		return d.whole() && d.t.Serving()
	})
	if name != "" {
		d.t.AddSpan(history.Span{Kind: history.Recovery, What: name, Limit: healthyWithin, Period: history.Period{From: start, To: d.t.Now()}})
	}
	for _, end := range d.lasting {
		end()
	}
	d.lasting = nil
	d.note("  whole after %.1f s", (d.t.Now() - start).Seconds())
}

// await polls until done, or gives the cluster up.
func (d *Director) await(done func() bool) {
	for start := d.t.Now(); d.going() && !done(); d.sleep(pollEvery) {
		if d.t.Now()-start > giveUpAfter {
			status, _ := json.Marshal(d.status) // it came from JSON
			d.note("stuck: %s", status)
			d.breach("the cluster was stuck for %v; faults.log has its status", giveUpAfter)
			d.check(ErrStuck)
		}
	}
}

func (d *Director) readStatus() bool {
	ctx, cancel := context.WithTimeout(d.ctx, 5*time.Second)
	defer cancel()
	status, err := d.t.Cluster.Cluster(ctx)
	if err == nil {
		d.status = status
	}
	return err == nil
}

// settled is what `shardlight status --wait` waits for.
func (d *Director) settled() bool {
	return d.readStatus() && d.status.Healthy && d.status.Controller != "" &&
		len(d.status.Controls) == len(rig.With(rig.Control, d.Members)) &&
		!slices.ContainsFunc(d.status.Controls, func(c api.ControlStatus) bool { return !c.Up || !c.Voting })
}

// whole also needs every node to be up, and no copy to be under way.
func (d *Director) whole() bool {
	return d.settled() && len(d.status.Nodes) == len(d.nodes()) &&
		!slices.ContainsFunc(d.status.Nodes, func(n api.NodeStatus) bool { return !n.Up }) &&
		!slices.ContainsFunc(d.status.Shards, func(s api.ShardStatus) bool { return s.Copying != "" })
}

// each runs f on all the members at once.
func (d *Director) each(members []*rig.Member, f func(*rig.Member)) {
	var wg sync.WaitGroup
	for _, m := range members {
		wg.Go(func() { f(m) })
	}
	wg.Wait()
}
