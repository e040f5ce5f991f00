package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestOnlySmallBatchesRaiseTheLimits(t *testing.T) {
	var a allowance
	send := func(second, batches int, lines uint32) {
		for i := range batches {
			a.note(&line.Batch{Lines: lines, Arrival: int64(second)*int64(time.Second) + int64(i)})
		}
	}
	check := func(when string, lag uint64, behind int) {
		t.Helper()
		if a.maxLag() != lag || a.farBehind() != behind {
			t.Errorf("%s the limits are %d and %d", when, a.maxLag(), a.farBehind())
		}
	}
	send(100, 1000, 300)
	send(101, 1000, 5)
	check("after large batches", maxLag, farBehind)
	send(105, 1, 5)
	check("after small ones and a pause", maxLag+500, farBehind+2000)
	send(50, 1000, 5)
	send(106, 100_000, 5)
	check("after a repair", maxLag, farBehind+2)
	send(107, 1, 5)
	check("after a flood", maxLag+maxSmallRate/2, maxListed)
}
