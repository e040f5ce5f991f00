package member

import (
	"context"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/sleep"
	"github.com/shardlight/shardlight/internal/turn"
)

// While Go collects garbage, each goroutine that allocates must first do a fixed
// piece of the marking. With thousands of stacks to scan and no processor to
// spare, every queue then moves at a tenth of its pace, and a new request can wait
// 200 ms to be read. So a crowded member stops giving turns, lets the work in hand
// end, and collects on idle processors. journal/overload.md has the measurements.
const (
	crowdPerCore = 256 // goroutines
	lookEvery    = 25 * time.Millisecond
	// A member is short of processors for this long after work has been slow to get a turn.
	starvedFor = 400 * time.Millisecond
	// collectAtPercent of the heap's room comes before the runtime's earliest start, at 70.
	collectAtPercent = 60
	drainTime        = 25 * time.Millisecond
	maxLull          = 400 * time.Millisecond
)

// CollectInLulls runs until ctx ends. It must follow every StartTurns.
func (e *Env) CollectInLulls(ctx context.Context) {
	starved := func(q *turn.Queue) bool { return time.Since(q.LastSlow()) < starvedFor }
	for sleep.For(ctx, lookEvery) {
		if slices.ContainsFunc(e.turns, starved) && runtime.NumGoroutine() > crowdPerCore*runtime.GOMAXPROCS(0) && collectionIsNear() {
			collectInLull(e.turns)
			sleep.For(ctx, starvedFor+lookEvery) // the lull itself made work slow
		}
	}
}

func collectionIsNear() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	live, now, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	return 100*now > (100-collectAtPercent)*live+collectAtPercent*goal
}

func collectInLull(queues []*turn.Queue) {
	for _, q := range queues {
		q.Pause()
	}
	resume := sync.OnceFunc(func() {
		for _, q := range queues {
			q.Resume()
		}
	})
	defer resume()
	defer time.AfterFunc(maxLull, resume).Stop()
	time.Sleep(drainTime)
	runtime.GC()
}
