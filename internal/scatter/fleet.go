package scatter

import (
	"sync/atomic"
	"time"
)

// Each ordinary request earns a 25th of a hedge and a 125th of a rescue, so
// over time the two stay under 5% of requests, whatever goes wrong. A rescue
// leaves a node that has gone silent.
const (
	hedgeCost  = 25
	rescueCost = 125
	// minSavedHedges is the least that a full budget holds. A larger cluster's
	// holds one hedge a shard.
	minSavedHedges = 64
	// savedRescues, for each of those, see 36 searches through the loss of a zone.
	savedRescues = 12
)

// Fleet is what a gateway's searches share: the budgets, and how long a shard
// usually takes. It is safe for concurrent use, and ready when zero.
type Fleet struct {
	debt, rescueDebt debt
	typical          atomic.Int64 // a moving average of the searches' median round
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
	f.rescueDebt.repay(requests)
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

// rescue pays for a rescue if it can.
func (f *Fleet) rescue(shards int) bool {
	return f.rescueDebt.borrow(rescueCost, int64(max(minSavedHedges, shards))*savedRescues*rescueCost)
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
