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
	ReviewLimit(ctx, func(m Memory) int64 { return m.LimitFor(budgetBytes()) })
}

// ReviewLimit sets the runtime's memory limit again and again, until ctx ends. It never passes the limit that it found.
func ReviewLimit(ctx context.Context, limitFor func(Memory) int64) {
	ceiling := debug.SetMemoryLimit(-1)
	defer debug.SetMemoryLimit(ceiling)
	for set := ceiling; sleep.For(ctx, reviewEvery); {
		const step = 16 << 20 // Each change stops the world.
		limit := min((limitFor(readMemory())+step-1)/step*step, ceiling)
		if limit != set {
			debug.SetMemoryLimit(limit)
			set = limit
		}
	}
}

// Memory is what the runtime has.
type Memory struct {
	// HeldBytes count against its limit now, and InUseBytes would just after a collection.
	HeldBytes, InUseBytes int64
	// Collections counts those that have ended.
	Collections int64
}

// LimitFor returns the budget, or a quarter above what is in use if that is more.
func (m Memory) LimitFor(budgetBytes int64) int64 {
	return max(budgetBytes, m.InUseBytes+m.InUseBytes/4)
}

func readMemory() Memory {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	held := value(0) - value(1)
	return Memory{HeldBytes: held, InUseBytes: held + value(2) - value(3) - value(4), Collections: value(5)}
}
