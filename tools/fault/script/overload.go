package script

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
	"github.com/shardlight/shardlight/tools/fault/traffic"
)

const (
	overloadFactor = 3
	floodFor       = 20 * time.Second
	saturators     = 32
	normalWithin   = 5 * time.Second
	// maxMemory is the most that any member may have resident, with default flags.
	maxMemory = 1 << 30
)

// overload measures what the cluster can serve, and then offers three times that.
// One role shares a single core meanwhile, so that the tool can outrun it.
func overload(work string, bottleneck rig.Role, capacity measure, job func(*traffic.Traffic, *rand.Rand) (served, refused bool)) Scene {
	return Scene{Name: fmt.Sprintf("overload-%s-%ss", work, bottleneck), weight: 1, play: func(d *Director) {
		d.overload(fmt.Sprintf("%s, with the %ss on one core", work, bottleneck), bottleneck, capacity, func(r *rand.Rand) (bool, bool) { return job(d.t, r) })
	}}
}

// A measure finds how many jobs a second the cluster serves.
type measure func(*Director, traffic.Job) float64

// lasting is the rate once the buffers are full.
func lasting(d *Director, job traffic.Job) float64 {
	d.t.Saturate(d.ctx, job, saturators, 10*time.Second)
	return d.t.Saturate(d.ctx, job, saturators, floodFor)
}

// burst is the rate while buffers fill, which for ingest is a few times as high.
func burst(d *Director, job traffic.Job) float64 {
	return max(d.t.Saturate(d.ctx, job, saturators/4, 4*time.Second), d.t.Saturate(d.ctx, job, saturators, 4*time.Second))
}

func (d *Director) overload(name string, bottleneck rig.Role, measured measure, job traffic.Job) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU()))
	d.sleep(10 * time.Second) // for lines to search
	endOutage := d.t.Begin(history.Span{Kind: history.Outage})
	release := d.confine(bottleneck)
	shareBefore := d.watchShare(bottleneck)
	capacity := measured(d, job)
	before, shareDuring := shareBefore(), d.watchShare(bottleneck)
	endFault := d.fault("%s, at %d times the capacity of %.0f requests a second", name, overloadFactor, capacity)
	flood := d.t.Flood(d.ctx, job, overloadFactor*capacity, floodFor)
	during := shareDuring()
	endFault()
	d.sleep(normalWithin)
	endOutage()
	d.sleep(normalWithin) // still on one core
	release()

	peak := map[rig.Role]int64{}
	for _, m := range d.Members {
		peak[m.Role] = max(peak[m.Role], m.PeakMemory())
		if m.PeakMemory() > maxMemory {
			d.breach("%s took %d MiB under an overload of %s", m, m.PeakMemory()>>20, name)
		}
	}
	d.t.Begin(history.Span{Kind: history.Figure, What: fmt.Sprintf(
		"overload of %s: capacity %.0f/s, offered %.0f/s, served %.0f/s (%.0f%% of capacity); %d served, %d refused, %d neither, %d held back; peak memory %d MiB a gateway, %d MiB a node; the core was %.0f%% theirs, then %.0f%%",
		name, capacity, flood.OfferedRate, flood.ServedRate, 100*flood.ServedRate/capacity, flood.Served, flood.Refused, flood.Failed, flood.HeldBack, peak[rig.Gateway]>>20, peak[rig.Node]>>20, 100*before, 100*during,
	)})()
}

// hurtBesideFlood has nodes fail, and batches diverted, while gateways share answers and send trains.
func (d *Director) hurtBesideFlood() {
	const clients = 128
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU()))
	d.allowOutage()
	ctx, cancel := context.WithCancel(d.ctx)
	var flood sync.WaitGroup
	flood.Go(func() { d.t.Saturate(ctx, patiently(d.t.FloodAlike), clients, time.Hour) })
	d.sleep(normalWithin)
	d.inflict(pick(d.r, pause, cut), d.replicas()[:2], d.r, func() { d.sleep(2*time.Second + hold(d.r)) })
	d.hurtOneNode()
	d.sleep(normalWithin)
	cancel()
	flood.Wait()
	d.sleep(normalWithin)
}

// floodAsOneCaller allows no outage: the steady load is another caller's.
func (d *Director) floodAsOneCaller() {
	const clients = 256
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU()))
	token, err := d.Token("flooder", "search")
	d.check(err)
	d.sleep(10 * time.Second) // for lines to search
	defer d.fault("one caller's %d clients flood the cluster", clients)()
	d.figure("one caller's flood was served %.0f times a second", d.t.Saturate(d.ctx, patiently(d.t.FloodAs(token)), clients, floodFor))
}

// patiently waits a little after a refusal, so that the refused do not take the tool's processors.
func patiently(job traffic.Job) traffic.Job {
	return func(r *rand.Rand) (served, refused bool) {
		served, refused = job(r)
		if !served {
			time.Sleep(200 * time.Millisecond)
		}
		return served, refused
	}
}

// watchShare's result tells how much of one core a role has had since. Well under
// all of it means that something else was the limit, or that others took the core.
func (d *Director) watchShare(role rig.Role) (share func() float64) {
	used := func() (total time.Duration) {
		for _, m := range rig.With(role, d.Members) {
			total += m.CPU()
		}
		return total
	}
	start, atStart := d.t.Now(), used()
	return func() float64 { return float64(used()-atStart) / float64(d.t.Now()-start) }
}

// confine puts all members of a role on one core.
func (d *Director) confine(role rig.Role) (release func()) {
	var allowed, one unix.CPUSet
	d.check(unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	one.Set(pick(d.r, cores...))
	d.each(rig.With(role, d.Members), func(m *rig.Member) { m.Confine(&one) })
	return func() { d.each(d.Members, func(m *rig.Member) { m.Confine(&allowed) }) }
}
