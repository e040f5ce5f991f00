package merge

import (
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// BenchmarkCutoff offers the first replies of 600 shards, of 8 lines each, to a search for 500.
func BenchmarkCutoff(b *testing.B) {
	random, keys := rand.New(rand.NewPCG(1, 2)), make([]line.Key, 600*8)
	for i := range keys {
		keys[i].Time = random.Int64()
	}
	var c cutoff
	for b.Loop() {
		c.reset(Descending, 500)
		for i := range keys {
			c.offer(&keys[i])
		}
	}
}
