package agg

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

// A ceiling that was rounded down could hide the highest group, in an answer marked complete.
func TestACeilingIsNeverBelowItsSum(t *testing.T) {
	seed := rand.Uint64()
	t.Log("seed", seed)
	rng := rand.New(rand.NewPCG(seed, 0))
	for exponent := -320; exponent < 300; exponent++ {
		var merged ceilings
		total := new(big.Rat)
		expectAbove := func(c *ceilings, sum *big.Rat) {
			if finite := new(big.Rat).SetFloat64(float64(c[0])); finite != nil && finite.Cmp(sum) < 0 {
				t.Fatalf("the ceiling %g is below its sum, of numbers near 1e%d", c[0], exponent)
			}
		}
		for range 1 + rng.IntN(7) {
			var shard ceilings
			own := new(big.Rat)
			for range 1 + rng.IntN(10) {
				number := rng.Float64() * math.Pow10(exponent-rng.IntN(12))
				shard.raise(0, number)
				expectAbove(&shard, own.Add(own, new(big.Rat).SetFloat64(number)))
			}
			if err := merged.Merge(shard.Append(nil)); err != nil {
				t.Fatal(err)
			}
			expectAbove(&merged, total.Add(total, own))
		}
	}
}
