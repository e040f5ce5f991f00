package member

import (
	"math"
	"os"
	"runtime/debug"
	"sync"
)

// Go collects garbage whenever the heap has doubled. That suits neither end of
// a member's range: a small heap is collected dozens of times a second, and a
// full cache or credit pool takes twice its size. So a member collects when its
// heap has grown by a fixed headroom plus half.
const growthPercent = 50

var (
	paceOnce sync.Once
	// ballast is never written, so it takes no memory. The collector counts it
	// as live, which turns growthPercent of it into the fixed headroom.
	ballast []slab //nolint:unused // only its size matters
)

// slab is the most that the collector scans in one piece. Its one pointer makes
// all of it count as marking done, at almost no cost. A goroutine that must help
// with a collection is then often let off with a slab, and not twenty stacks.
type slab struct {
	_ [slabBytes - 8]byte
	_ *byte
}

const slabBytes = 128 << 10

func (r Role) headroomBytes() int64 {
	if r == Gateway {
		return 64 << 20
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
		ballast = make([]slab, size/slabBytes)
		debug.SetGCPercent(growthPercent)
	})
}
