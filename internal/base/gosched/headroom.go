package gosched

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// maxPercent bounds the growth of a tiny heap. It also bounds the excess when
// a heap has grown suddenly, and the percentage has yet to follow.
const maxPercent = 1000

// SetHeadroom makes the collector run when the heap has grown by so many bytes plus a
// percentage, until stop is called. The runtime knows only percentages, so this one is
// worked out again after each collection.
func SetHeadroom(bytes, percent int64) (stop func()) {
	h := &headroom{bytes: bytes, percent: percent}
	h.review()
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.stopped = true
	}
}

// mostGarbageBytes is 0 unless LimitGarbage has set it.
var mostGarbageBytes atomic.Int64

// LimitGarbage lets the heap grow by at most so many bytes between collections, whatever SetHeadroom allows, from the next
// collection on. 0 lifts that. Unlike a memory limit, it does not make the runtime give back scattered pages, which breaks up huge ones.
func LimitGarbage(bytes int64) { mostGarbageBytes.Store(bytes) }

type headroom struct {
	bytes, percent int64

	mu      sync.Mutex
	set     int64 // the percentage in force
	stopped bool
}

func (h *headroom) review() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stopped {
		return
	}
	// The runtime applies its percentage to the sum of these.
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	base := int64(1)
	for _, s := range samples {
		base += int64(s.Value.Uint64())
	}
	want := min(h.percent+100*h.bytes/base, maxPercent)
	if most := mostGarbageBytes.Load(); most > 0 {
		want = min(want, 1+100*most/base)
	}
	if 10*max(want-h.set, h.set-want) > want { // Each change stops the world.
		debug.SetGCPercent(int(want))
		h.set = want
	}
	// The next collection finds this object dead. Its pointer keeps it from sharing a block with live ones.
	runtime.AddCleanup(new(*byte), (*headroom).review, h)
}
