package scatter

import (
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A shard's hedges are charged to it, and one that wins is refunded. Every
// roundsPerLoss rounds pay for one that does not. So where all replicas are slow,
// hedges add an eighth to their load at most, and they can work off a backlog.
// journal/searching/slow-groups.md has the measurements.
const (
	roundsPerLoss = 8
	// These are how many hedges may be unpaid for before each kind of attempt is
	// withheld. The later kinds decide whether the shard is missing.
	hedgeLosses, lastChanceLosses, lastResortLosses = 6, 10, 14
	// forgetLossesAfter is how long after a shard's last hedge its debt lapses.
	forgetLossesAfter = 5 * time.Second
)

// A shard's first round is late if it ends minSlow after the median, and at three times it.
const minSlow = 200 * time.Millisecond

// record is what a gateway's searches know between them of one shard. Lost updates do no harm.
type record struct {
	// debt is how many rounds must pass before the shard's account of hedges is full again.
	debt     debt
	hedgedAt atomic.Int64

	spell slowSpell
}

func (f *Fleet) recordsOf(shards int) []record {
	if shards == 0 { // The search reads only other clusters.
		return nil
	}
	records := f.records.Load()
	if records == nil || len(*records) != shards {
		records = new(make([]record, shards))
		f.records.Store(records)
	}
	return *records
}

func (r *record) asked() { r.debt.repay(1) }

// answeredEarly notes a reply in the first half of its search, which shows that the shard has no backlog.
func (r *record) answeredEarly() { r.debt.repay(roundsPerLoss) }

func (r *record) hedgeWon() { r.debt.repay(roundsPerLoss) }

func (r *record) hedged(now Time) {
	if r.lapsed(now) {
		r.debt.Store(0)
	}
	r.debt.Add(roundsPerLoss)
	r.hedgedAt.Store(int64(now))
}

func (r *record) lapsed(now Time) bool { return now-Time(r.hedgedAt.Load()) > forgetLossesAfter }

// allows reports whether fewer than that many of the shard's hedges are unpaid for.
func (r *record) allows(losses int64, now Time) bool {
	return r.debt.Load() <= (losses-1)*roundsPerLoss || r.lapsed(now)
}

// SlowShards lists the shards that keep holding searches up, whichever replica is asked.
func (f *Fleet) SlowShards(now Time) (slow []line.ShardID) {
	records := f.records.Load()
	if records == nil {
		return nil
	}
	for i := range *records {
		if (*records)[i].spell.lasting(shardRule, now) {
			slow = append(slow, line.ShardID(i))
		}
	}
	return slow
}
