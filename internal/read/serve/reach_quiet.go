package serve

import (
	"math"
	"time"

	"github.com/shardlight/shardlight/internal/storage/store"
)

// quietGaps is how many of its usual gaps between batches a shard waits, before it takes the senders to have stopped.
// Of shards whose batches come at random, one in 150 does so by chance, which costs a few lines.
const quietGaps = 5

// beforeQuiet returns the clock and the range's end as they were at the shard's newest line, if no batch has come for long.
// The page then lies just before that line, however long ago that was. Otherwise it returns them as they are.
func beforeQuiet(clock, to int64, recent []store.RecentBatch) (_, _ int64) {
	if len(recent) < leastBatches {
		return clock, to
	}
	const aheadBy = time.Second // A line that is so much later than its arrival is from a bad clock.
	first, last, newest := int64(math.MaxInt64), int64(math.MinInt64), int64(math.MinInt64)
	for _, b := range recent {
		first, last = min(first, b.Arrival), max(last, b.Arrival)
		if float64(b.MaxTime)-float64(b.Arrival) < float64(aheadBy) {
			newest = max(newest, b.MaxTime)
		}
	}
	usualGap := (float64(last) - float64(first)) / float64(len(recent)-1)
	if newest == math.MinInt64 || newest >= to || float64(clock)-float64(last) <= quietGaps*usualGap {
		return clock, to
	}
	return int64(min(float64(newest)+deliveryOf(recent).lag, float64(clock))), newest + 1
}
