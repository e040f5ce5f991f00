package gosched

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

const reviewEvery = 100 * time.Millisecond

// KeepWithin makes the collector hold the process to so many bytes, until ctx ends.
//
// The runtime's own limit would collect without end once live data came near it. So
// this one moves up to stay a quarter above what is in use, though never past that limit.
func KeepWithin(ctx context.Context, budgetBytes func() int64) {
	ceiling := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(ceiling)
	for set := ceiling; sleep.For(ctx, reviewEvery); {
		limit := min(limitFor(budgetBytes(), bytesInUse()), ceiling)
		if limit != set { // Each change stops the world.
			debug.SetMemoryLimit(limit)
			set = limit
		}
	}
}

// limitFor moves in steps, so that it seldom changes.
func limitFor(budgetBytes, inUseBytes int64) int64 {
	const step = 16 << 20
	return max(budgetBytes, (inUseBytes+inUseBytes/4+step-1)/step*step)
}

// bytesInUse is what the runtime would count against its limit just after a collection.
func bytesInUse() int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	return value(0) + value(1) - value(2) - value(3) - value(4)
}
