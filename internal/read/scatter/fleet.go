package scatter

import (
	"sync/atomic"
	"time"
)

// There are two budgets: one for hedges of slow rounds, and one for hedges away from a
// node that has gone silent. Each ordinary request earns a 25th of the first kind and a 125th
// of the second, so over time the two stay under 5% of requests, whatever goes wrong. Races are apart: see race.go.
const (
	hedgeCost       = 25
	silentHedgeCost = 125
	// minSavedHedges is the least that a full budget holds. A larger cluster's
	// holds one hedge a shard.
	minSavedHedges = 64
	// savedSilentHedges, for each of those, see 36 searches through the loss of a zone.
	savedSilentHedges = 12
)

// Fleet is what a gateway's searches share: the budgets, and how long a shard
// usually takes. It is safe for concurrent use, and ready when zero.
type Fleet struct {
	debt, silentDebt debt
	typical          atomic.Int64 // a moving average of the searches' median round
	searches         atomic.Uint32
	records          atomic.Pointer[[]record] // by shard
}

// debt is how far a budget is from full, in requests.
type debt struct{ atomic.Int64 }

func (d *debt) repay(requests int) {
	for {
		owed := d.Load()
		if owed == 0 || d.CompareAndSwap(owed, max(0, owed-int64(requests))) {
			return
		}
	}
}

func (d *debt) borrow(cost, limit int64) bool {
	if d.Add(cost) > limit {
		d.Add(-cost)
		return false
	}
	return true
}

func (f *Fleet) earn(requests int) {
	f.debt.repay(requests)
	f.silentDebt.repay(requests)
}

func capacity(shards int) int64 { return int64(max(minSavedHedges, shards)) * hedgeCost }

// spend pays for a hedge if it can. Half of the budget is kept for stragglers.
func (f *Fleet) spend(shards int, straggler bool) bool {
	limit := capacity(shards)
	if !straggler {
		limit /= 2
	}
	return f.debt.borrow(hedgeCost, limit)
}

// spendOnSilent pays for a hedge away from a silent node, if it can.
func (f *Fleet) spendOnSilent(shards int) bool {
	return f.silentDebt.borrow(silentHedgeCost, int64(max(minSavedHedges, shards))*savedSilentHedges*silentHedgeCost)
}

// lowBudgetSteps is how many steps longer hedges wait, as the budget runs low. That
// saves the last tokens for real stalls, which outlast mere noise.
func (f *Fleet) lowBudgetSteps(shards int) time.Duration {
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
