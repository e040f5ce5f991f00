package serve

import (
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	// quietGaps is how many of its usual gaps between batches a shard waits, before it takes the senders to have stopped.
	// Of shards whose batches come at random, one in 150 does so by chance, which costs a few lines.
	quietGaps = 5
	// Each shard then acts as if its own last batch had been the last of all. That multiplies the first round's lines by about
	// the time between its batches, over its reach. So that time must be under quietReaches of them, each of leastReach at least.
	quietReaches, leastReach = 3, 250 * time.Millisecond
)

// beforeQuiet returns the clock and the range's end as they were at the shard's newest line, if no batch has come for long.
// The page then lies just before that line, however long ago that was. Otherwise it returns them as they are.
// reach is how many nanoseconds of lines the shard expects to give.
func beforeQuiet(clock, to int64, reach float64, recent []store.RecentBatch) (_, _ int64) {
	if len(recent) < leastBatches {
		return clock, to
	}
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	for _, b := range recent {
		first, last = min(first, b.Arrival), max(last, b.Arrival)
	}
	if usualGap := (float64(last) - float64(first)) / float64(len(recent)-1); float64(clock)-float64(last) <= quietGaps*usualGap {
		return clock, to
	}
	newest, between := newestOf(recent)
	if newest >= to || between > quietReaches*max(reach, float64(leastReach)) {
		return clock, to
	}
	return int64(min(float64(newest)+deliveryOf(recent).lag, float64(clock))), newest + 1
}

// newestOf returns the time of the batches' newest line, and the usual time between their last lines. It passes over bad clocks.
func newestOf(recent []store.RecentBatch) (newest int64, between float64) {
	const aheadBy = time.Second
	ends := make([]int64, 0, store.MaxRecentBatches)
	for _, b := range recent {
		if float64(b.MaxTime)-float64(b.Arrival) < float64(aheadBy) {
			ends = append(ends, b.MaxTime)
		}
	}
	if len(ends) < leastBatches {
		return math.MaxInt64, 0
	}
	slices.Sort(ends)
	newest, half := ends[len(ends)-1], len(ends)/2
	return newest, (float64(newest) - float64(ends[len(ends)-1-half])) / float64(half)
}
