package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// capacity is the share of the nodes' total speed that jobs can use before some node is full,
// if each shard's searches are divided among its members in the best way. Speeds are by node ID, and 0 for a node that is away.
func capacity(shards []shardmap.Shard, speeds []float64) float64 {
	loads, shares := make([]float64, len(speeds)), make([][shardmap.Copies]float64, len(shards))
	strain := func(n nodeID) float64 { return loads[n] / speeds[n] }
	for i, s := range shards {
		at := slices.IndexFunc(s.Members, func(n nodeID) bool { return speeds[n] > 0 })
		shares[i][at]++
		loads[s.Members[at]]++
	}
	for range 300 { // Two members of a shard even out their strains, as far as that shard's searches allow.
		for i, s := range shards {
			for from, a := range s.Members {
				to := (from + 1) % len(s.Members)
				if b := s.Members[to]; speeds[a] > 0 && speeds[b] > 0 {
					moved := min(max((strain(a)-strain(b))/(1/speeds[a]+1/speeds[b]), -shares[i][to]), shares[i][from])
					shares[i][from], shares[i][to] = shares[i][from]-moved, shares[i][to]+moved
					loads[a], loads[b] = loads[a]-moved, loads[b]+moved
				}
			}
		}
	}
	var total, worst float64
	for n, speed := range speeds {
		if speed > 0 {
			total, worst = total+speed, max(worst, strain(nodeID(n)))
		}
	}
	return float64(len(shards)) / worst / total
}

// speedsOf draws what machines on shared hosts have left for searches: half of them lose under
// 2% of their time, one in ten over 16%, and one in a hundred over 44%. Ingest takes a fifth.
func speedsOf(nodes int, rng *rand.Rand) []float64 {
	speeds := make([]float64, nodes+1)
	for n := 1; n <= nodes; n++ {
		kind, _ := slices.BinarySearch([]int{49, 89, 98}, rng.IntN(100))
		speeds[n] = 0.8 - []float64{0.01, 0.06, 0.28, 0.5}[kind]
	}
	return speeds
}

// outages change the speeds of nodes that are in three zones by turns.
var outages = []struct {
	name  string
	apply func(speeds []float64)
}{
	{"calm", func([]float64) {}},
	{"zone", loseZone},
	{"zone and node", func(speeds []float64) { loseZone(speeds); speeds[1] = 0 }},
}

func loseZone(speeds []float64) {
	for n := 3; n < len(speeds); n += 3 {
		speeds[n] = 0
	}
}

func TestALargeClusterCanUseNearlyAllOfItsMachines(t *testing.T) {
	for _, size := range []int{60, 600} {
		placed, _ := Initial(fleet(size, 1, 3), size)
		for _, outage := range outages {
			speeds := speedsOf(size, rand.New(rand.NewPCG(uint64(size), 1)))
			outage.apply(speeds)
			if got, rival := capacity(placed, speeds), capacity(grouped(size, size), speeds); got < 0.9 || got <= rival {
				t.Errorf("%d nodes, %s: jobs can use %.2f of the machines, and %.2f in groups of three", size, outage.name, got, rival)
			}
		}
	}
}

func TestRepairsTieNoTwoNodesTwice(t *testing.T) {
	w := worldOf(120, 3)
	w.setUp(false, func(n shardmap.Node) bool { return n.ID == 10 || n.ID == 50 })
	w.run(time.Minute)
	w.expect(t, "after the grace period", 0, 6)
	if got := w.survey().meanPeers * 118; got < 6*120-1 {
		t.Errorf("the nodes have %.0f peers in all, and 120 shards could give them %d", got, 6*120)
	}
}

// BenchmarkCapacity reports the mean and the worst capacity, over fleets whose machines differ.
func BenchmarkCapacity(b *testing.B) {
	for _, size := range []int{30, 600, 1998} {
		placed, _ := Initial(fleet(size, 1, 3), size)
		for i, shards := range [][]shardmap.Shard{grouped(size, size), placed} {
			for _, outage := range outages {
				b.Run(fmt.Sprintf("nodes=%d/%s/%s", size, []string{"grouped", "placed"}[i], outage.name), func(b *testing.B) {
					sum, worst := 0.0, 1.0
					for seed := uint64(0); b.Loop(); seed++ {
						speeds := speedsOf(size, rand.New(rand.NewPCG(seed, 2)))
						outage.apply(speeds)
						share := capacity(shards, speeds)
						sum, worst = sum+share, min(worst, share)
					}
					b.ReportMetric(100*sum/float64(b.N), "%used")
					b.ReportMetric(100*worst, "%worst")
				})
			}
		}
	}
}
