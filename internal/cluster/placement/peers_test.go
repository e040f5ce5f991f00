package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// grouped is the rival with two peers a node. Nodes must be in three zones by turns.
func grouped(nodes, shards int) []shardmap.Shard {
	placed := make([]shardmap.Shard, shards)
	for i := range placed {
		first := nodeID(1 + i%(nodes/3)*3)
		placed[i].Members = []nodeID{first, first + 1, first + 2}
	}
	return placed
}

// scattered is the rival with the most peers: the same zones and loads, dealt at random.
func scattered(nodes, zones, shards int, rng *rand.Rand) []shardmap.Shard {
	placed := make([]shardmap.Shard, shards)
	for zone := range zones {
		for shard, slot := range rng.Perm(shards) {
			placed[shard].Members = append(placed[shard].Members, nodeID(1+zone+slot%(nodes/zones)*zones))
		}
	}
	return placed
}

// BenchmarkFailuresThatMeet reports how often some random nodes of 600, failing
// at the same instant, include two of one shard, and how many shards that is then.
func BenchmarkFailuresThatMeet(b *testing.B) {
	nodes, rng := fleet(600, 1, 3), rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{600, 2400} {
		placed, _ := Initial(nodes, count)
		for i, shards := range [][]shardmap.Shard{grouped(600, count), placed, scattered(600, 3, count, rng)} {
			for _, failures := range []int{2, 6} {
				b.Run(fmt.Sprintf("shards=%d/%s/failures=%d", count, []string{"grouped", "placed", "scattered"}[i], failures), func(b *testing.B) {
					met, hit := 0, 0
					for b.Loop() {
						n := shardsWithTwoOf(shards, rng.Perm(len(nodes))[:failures])
						met, hit = met+min(n, 1), hit+n
					}
					b.ReportMetric(surveyOf(nodes, shards).meanPeers, "peers")
					b.ReportMetric(100*float64(met)/float64(b.N), "%met")
					b.ReportMetric(float64(hit)/float64(max(1, met)), "shards")
				})
			}
		}
	}
}

func shardsWithTwoOf(shards []shardmap.Shard, failed []int) (total int) {
	var down [601]int
	for _, i := range failed {
		down[i+1] = 1
	}
	for _, s := range shards {
		total += count(down[s.Members[0]]+down[s.Members[1]]+down[s.Members[2]] >= 2)
	}
	return total
}
