package scatter

import (
	"sync/atomic"
	"time"
)

// Each ordinary request earns a 25th of a hedge, so over time hedges stay
// under 4% of requests, whatever goes wrong.
const (
	hedgeCost = 25
	// minSavedHedges is the least that a full budget holds. A larger cluster's
	// holds one hedge a shard.
	minSavedHedges = 64
)

// Fleet is what a gateway's searches share: the hedge budget, and how long a
// shard usually takes. It is safe for concurrent use, and ready when zero.
type Fleet struct {
	recent  recent
	debt    atomic.Int64 // how far the budget is from full, in requests
	typical atomic.Int64 // a moving average of the searches' median round
}

func (f *Fleet) earn(requests int) {
	for {
		debt := f.debt.Load()
		if debt == 0 || f.debt.CompareAndSwap(debt, max(0, debt-int64(requests))) {
			return
		}
	}
}

func capacity(shards int) int64 { return int64(max(minSavedHedges, shards)) * hedgeCost }

// spend pays for a hedge if it can. Half of the budget is kept for stragglers.
func (f *Fleet) spend(shards int, straggler bool) bool {
	limit := capacity(shards)
	if !straggler {
		limit /= 2
	}
	if f.debt.Add(hedgeCost) > limit {
		f.debt.Add(-hedgeCost)
		return false
	}
	return true
}

// thrift is how many steps longer hedges wait, as the budget runs low. That
// saves the last tokens for real stalls, which outlast mere noise.
func (f *Fleet) thrift(shards int) time.Duration {
	switch left := capacity(shards) - f.debt.Load(); {
	case left > capacity(shards)*3/8:
		return 0
	case left > capacity(shards)/5:
		return 1
	default:
		return 3
	}
}

func (f *Fleet) observe(median time.Duration) {
	typical := f.typical.Load()
	f.typical.Store(typical + (int64(median)-typical)/8) // a lost update does no harm
}
