package serve

import (
	"cmp"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/read/scatter"
)

// overlap gives each shard its first node, the next, and the one so many further on than the first.
// For the three to be in different zones, that must be 2 more than a multiple of 3.
func (m *model) overlap(third int) {
	for _, g := range m.gateways {
		for shard, replicas := range g.replicas {
			replicas[1], replicas[2] = g.replicas[(shard+1)%len(m.nodes)][0], g.replicas[(shard+third)%len(m.nodes)][0]
		}
	}
}

// drawPeers gives each shard its first node, and one at random from each other zone. A node has one shard from each zone.
func (m *model) drawPeers() {
	perZone := len(m.nodes) / 3
	for zone := range 3 {
		seconds, thirds := m.rng.Perm(perZone), m.rng.Perm(perZone)
		for _, g := range m.gateways {
			for i := range perZone {
				replicas := g.replicas[3*i+zone]
				replicas[1], replicas[2] = g.replicas[3*seconds[i]+(zone+1)%3][0], g.replicas[3*thirds[i]+(zone+2)%3][0]
			}
		}
	}
}

// partPeers swaps replicas until no two nodes share two shards, as placement does.
func (m *model) partPeers() {
	shards := m.gateways[0].replicas
	for swapped := true; swapped; {
		swapped = false
		shared := map[[2]*scatter.Node]bool{}
		for shard, replicas := range shards {
			for i, n := range replicas {
				pair := [2]*scatter.Node{n, replicas[(i+1)%3]} // Each is in the zone after the last one's.
				if shared[pair] {
					other, rank := 3*m.rng.IntN(len(shards)/3)+shard%3, max(i, 1)
					for _, g := range m.gateways {
						g.replicas[shard][rank], g.replicas[other][rank] = g.replicas[other][rank], g.replicas[shard][rank]
					}
					swapped = true
				}
				shared[pair] = true
			}
		}
	}
}

// robbedScene offers a load to nodes with six peers, whose hosts take time from them as journal/testing/where-the-time-goes.md
// found. The load is a share of all the machines' speed, at the cost of a warm replica.
type robbedScene struct {
	nodes int
	// rush, unless it is 0, is the load while searches are counted.
	load, rush      float64
	zoneDown, races bool
}

func (c robbedScene) run(seed uint64) *modelTally {
	_, counted := c.runModel(seed)
	return counted
}

func (c robbedScene) runModel(seed uint64) (*model, *modelTally) {
	const cost, gateways, redrawEvery = 2 * time.Millisecond, 8, 4 * time.Second
	m := newModel(c.nodes, gateways, seed)
	m.drawPeers()
	m.races = c.races
	m.coldCost, m.halfWarmAfter, m.leastHop = 2, 200, time.Millisecond
	var all float64
	for i, node := range m.nodes {
		for layer := range node.caches {
			node.caches[layer] = modelCache{uses: 600 * c.load, used: m.now}
		}
		node.caches[i%3].uses = 4000 * c.load
		usual := min(0.02*math.Exp(1.5*m.rng.NormFloat64()), 0.6)
		for at := time.Duration(m.rng.Int64N(int64(redrawEvery))); at < unevenEnd; at += redrawEvery {
			stolen := min(usual*(0.5+m.rng.Float64()), 0.7)
			m.after(at, func() { node.slowness = 1 / (1 - stolen) })
		}
		node.slowness, node.cut = 1/(1-usual), c.zoneDown && i%3 == 0
		for _, g := range m.gateways {
			g.replicas[i][0].SetUp(!node.cut)
		}
		if !node.cut {
			all += 1 - usual
		}
	}
	counted, perSearch := new(modelTally), float64(cost+3*modelPacket)*float64(c.nodes)/all
	for at, load := time.Duration(0), c.load; at < unevenEnd; at += time.Duration(m.rng.ExpFloat64() * perSearch / load) {
		tally := new(modelTally)
		if at >= unevenStart {
			tally, load = counted, cmp.Or(c.rush, c.load)
		}
		gateway, cost := m.gateways[m.rng.IntN(gateways)], m.vary(cost, 0.85)
		m.after(at, func() { m.arrive(gateway, cost, false, tally) })
	}
	m.run()
	return m, counted
}

// BenchmarkRobbedMachines takes a seed for each iteration. journal/replaced/standbys.md has the results.
func BenchmarkRobbedMachines(b *testing.B) {
	for _, c := range []robbedScene{{load: 0.5}, {load: 0.65}, {load: 0.75}, {load: 0.5, zoneDown: true}, {load: 0.65, zoneDown: true}, {load: 0.75, zoneDown: true}} {
		c.nodes = 150
		b.Run(fmt.Sprintf("zoneDown=%v/load=%v", c.zoneDown, c.load), func(b *testing.B) { benchmarkSeeds(b, c.run) })
	}
}

// BenchmarkOverlappingPlacement compares separate groups with placements in which load can pass from node to node.
// Each gets the same searches and machines. journal/searching/cold-replicas.md has the results.
func BenchmarkOverlappingPlacement(b *testing.B) {
	for _, c := range []unevenScene{{name: "uneven", change: unchanged}, {name: "dead", change: oneDies}} {
		c.gateways, c.measured = 2, true
		for _, c.nodes = range []int{30, 300} {
			for _, c.load = range []float64{0.65, 0.8, 0.9, 1} {
				for i, third := range []int{0, 2, 5} {
					c.third = third
					b.Run(fmt.Sprintf("%s/nodes=%d/load=%v/peers=%d", c.name, c.nodes, c.load, 2+2*i), c.benchmark)
				}
			}
		}
	}
}

// benchmark takes a seed for each iteration.
func (c unevenScene) benchmark(b *testing.B) {
	benchmarkSeeds(b, func(seed uint64) *modelTally { return &c.run(seed).modelTally })
}

func benchmarkSeeds(b *testing.B, run func(seed uint64) *modelTally) {
	var all modelTally
	for seed := uint64(0); b.Loop(); seed++ {
		r := run(seed)
		all.moved, all.requests, all.hedges = all.moved+r.moved, all.requests+r.requests, all.hedges+r.hedges
		all.waits = append(all.waits, r.waits...)
		all.refused += r.refused + r.partial
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(100*float64(all.moved)/float64(all.requests), "%-moved")
	b.ReportMetric(float64(all.wait(0.5).Milliseconds()), "p50-ms")
	b.ReportMetric(100*float64(all.hedges)/float64(all.requests), "%-hedges")
	b.ReportMetric(float64(all.wait(0.9).Milliseconds()), "p90-ms")
	b.ReportMetric(float64(all.wait(0.99).Milliseconds()), "p99-ms")
	b.ReportMetric(100*float64(all.refused)/float64(all.refused+len(all.waits)), "%-missed")
}
