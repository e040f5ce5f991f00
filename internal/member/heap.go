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

const (
	runwayBytes = 48 << 20
	watchEvery  = 50 * time.Millisecond
)

var (
	paceOnce sync.Once
	// ballast is never touched, so it takes no memory. The collector counts it
	// as live, which turns growthPercent of it into the fixed headroom.
	ballast []byte //nolint:unused // only its size matters
)

func (r Role) headroomBytes() int64 {
	if r == Gateway {
		return 48<<20 + runwayBytes
	}
	return 24 << 20
}

// paceCollector applies the rule above, unless the operator has set GOGC.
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
			go collectEarly() // until the process ends
		}
	})
}

// collectEarly starts each collection runwayBytes before the heap's goal. The
// runtime starts as late as it dares, and then has whoever allocates help it. With
// thousands of connections to scan, that holds every request up until it is done.
func collectEarly() {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	var lastCycle, allocatedThen uint64
	for range time.Tick(watchEvery) {
		metrics.Read(samples)
		cycle, allocated, live, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Uint64()
		if cycle != lastCycle {
			lastCycle, allocatedThen = cycle, allocated
		}
		if room := goal - min(live, goal); allocated-allocatedThen > room-min(runwayBytes, room/2) {
			runtime.GC()
		}
	}
}
