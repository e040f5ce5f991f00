package member

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// Go collects garbage whenever the heap has doubled. That suits neither end of
// a member's range: a small heap is collected dozens of times a second, and a
// full cache or credit pool takes twice its size. So a member collects when its
// heap has grown by a fixed headroom plus half.
const growthPercent = 50

// A collection scans every goroutine's stack, so it is slow on a gateway with
// many connections, however small the heap. That gateway lets its heap reach
// crowdedBytes. A heap that the first rule takes further gets nothing more.
const (
	crowdedGoroutines = 1000
	crowdedBytes      = 256 << 20
	reviewEvery       = 100 * time.Millisecond
	// percentStep keeps changes rare, since each stops the world.
	percentStep = 25
)

var (
	paceOnce sync.Once
	// ballast is never touched, so it takes no memory. The collector counts it
	// as live, which turns growthPercent of it into the fixed headroom.
	ballast []byte
)

func (r Role) headroomBytes() int64 {
	if r == Gateway {
		return 64 << 20
	}
	return 24 << 20
}

// paceCollector applies the rules above, unless the operator has set GOGC.
func paceCollector(role Role) {
	if os.Getenv("GOGC") != "" {
		return
	}
	paceOnce.Do(func() {
		size := role.headroomBytes() * 100 / growthPercent
		if limit := debug.SetMemoryLimit(-1); limit < math.MaxInt64-size {
			debug.SetMemoryLimit(limit + size)
		}
		ballast = make([]byte, size)
		debug.SetGCPercent(growthPercent)
		if role == Gateway {
			reviewGrowth(growthPercent)
		}
	})
}

// reviewGrowth keeps the percentage in step with the crowd, for the life of the process.
func reviewGrowth(current int) {
	percent := growthPercent
	if runtime.NumGoroutine() >= crowdedGoroutines {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
		metrics.Read(samples)
		fixed := int64(len(ballast))
		live := max(int64(samples[0].Value.Uint64())-fixed, 0) // the ballast counts from the first collection
		percent = crowdedPercent(live+int64(samples[1].Value.Uint64()), fixed)
	}
	if percent != current {
		debug.SetGCPercent(percent)
	}
	time.AfterFunc(reviewEvery, func() { reviewGrowth(percent) })
}

// crowdedPercent is the growth that takes the bytes in use to at most crowdedBytes.
func crowdedPercent(used, ballastBytes int64) int {
	percent := int((crowdedBytes - used) * 100 / (used + ballastBytes))
	return max(percent/percentStep*percentStep, growthPercent)
}
