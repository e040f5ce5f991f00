package serve

import (
	"fmt"
	"testing"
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

// BenchmarkOverlappingPlacement compares separate groups with placements in which load can pass from node to node.
// Each gets the same searches and machines. journal/cold-replicas.md has the results.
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
	var all modelTally
	for seed := uint64(0); b.Loop(); seed++ {
		r := c.run(seed)
		all.waits = append(all.waits, r.waits...)
		all.refused += r.refused + r.partial
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(all.wait(0.5).Milliseconds()), "p50-ms")
	b.ReportMetric(float64(all.wait(0.99).Milliseconds()), "p99-ms")
	b.ReportMetric(100*float64(all.refused)/float64(all.refused+len(all.waits)), "%-missed")
}
