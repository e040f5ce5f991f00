package script

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/rig"
	"github.com/shardlight/shardlight/tools/fault/traffic"
)

const (
	overloadFactor = 3
	normalWithin   = 5 * time.Second
	// maxMemory is the most that any member may have resident, with default flags.
	maxMemory = 1 << 30
)

// overload measures what the cluster can serve, and then offers three times that.
// The cluster is kept to three cores meanwhile, so that the tool can outrun it.
func (d *Director) overload(name string, job traffic.Job) {
	endOutage := d.t.Begin(history.Span{Kind: history.Outage})
	release := d.confine()
	capacity := d.t.Saturate(d.ctx, job, 5*time.Second)
	endFault := d.fault("%s at %d times the capacity of %.0f requests a second", name, overloadFactor, capacity)
	flood := d.t.Flood(d.ctx, job, overloadFactor*capacity, 12*time.Second)
	endFault()
	d.sleep(normalWithin)
	endOutage()
	d.sleep(normalWithin) // still on three cores
	release()

	peak := map[rig.Role]int64{}
	for _, m := range d.Members {
		if peak[m.Role] = max(peak[m.Role], m.PeakMemory()); m.PeakMemory() > maxMemory {
			d.breach("%s took %d MiB under an overload of %s", m, m.PeakMemory()>>20, name)
		}
	}
	d.t.Begin(history.Span{Kind: history.Figure, What: fmt.Sprintf(
		"overload of %s: capacity %.0f/s, offered %.0f/s, served %.0f/s (%.0f%% of capacity); %d served, %d refused, %d neither; peak memory %d MiB a gateway, %d MiB a node",
		name, capacity, flood.OfferedRate, flood.ServedRate, 100*flood.ServedRate/capacity, flood.Served, flood.Refused, flood.Failed, peak[rig.Gateway]>>20, peak[rig.Node]>>20,
	)})()
}

// confine puts the gateways on one core, and the nodes on two.
func (d *Director) confine() (release func()) {
	var allowed, forGateways, forNodes unix.CPUSet
	d.check(unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	first := d.r.IntN(len(cores))
	forGateways.Set(cores[first])
	forNodes.Set(cores[(first+1)%len(cores)])
	forNodes.Set(cores[(first+2)%len(cores)])
	d.each(d.gateways(), func(m *rig.Member) { m.Confine(&forGateways) })
	d.each(d.nodes(), func(m *rig.Member) { m.Confine(&forNodes) })
	return func() { d.each(d.Members, func(m *rig.Member) { m.Confine(&allowed) }) }
}
