package gosched

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"testing"
	"time"
)

func TestTheCollectorKeepsToTheBudgetUntilLiveDataOutgrowsIt(t *testing.T) {
	const mib = 1 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	live := make([]byte, 64*mib)
	runtime.GC()
	inUse := readMemory().InUseBytes
	for _, c := range []struct{ budget, least, most int64 }{
		{inUse + 100*mib, inUse + 32*mib, inUse + 100*mib},
		{mib, 64*mib + 4*mib, inUse + 64*mib},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var keeping sync.WaitGroup
		keeping.Go(func() { KeepWithin(ctx, func() int64 { return c.budget }) })
		goal := func() int64 { return int64(counter("/gc/heap/goal:bytes")) }
		for end := time.Now().Add(time.Minute); (goal() > c.most || goal() < c.least) && time.Now().Before(end); {
			time.Sleep(reviewEvery)
		}
		if got := goal(); got < c.least || got > c.most {
			t.Errorf("with %d MiB in use and a budget of %d, the heap may grow to %d", inUse/mib, c.budget/mib, got/mib)
		}
		cancel()
		keeping.Wait()
	}
	runtime.KeepAlive(live)
}

func TestTheHeadroomFollowsTheLiveHeap(t *testing.T) {
	const mib = 1 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer SetHeadroom(64*mib, 25)()
	for _, size := range []int64{16 * mib, 256 * mib, 32 * mib} {
		live := make([]byte, size)
		want, room := 64*mib+size/4, int64(0)
		near := func() bool { return room > want*8/10 && room < want*12/10 }
		for end := time.Now().Add(time.Minute); !near() && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			runtime.GC()
			room = int64(counter("/gc/heap/goal:bytes") - counter("/gc/heap/live:bytes"))
		}
		if !near() {
			t.Errorf("a heap of %d MiB may grow by %d, want %d", size/mib, room/mib, want/mib)
		}
		runtime.KeepAlive(live)
	}
}

func TestLimitedGarbageTakesThePlaceOfTheHeadroom(t *testing.T) {
	const mib = 1 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer SetHeadroom(256*mib, 25)()
	defer LimitGarbage(0)
	LimitGarbage(32 * mib)
	live, room := make([]byte, 64*mib), uint64(0)
	near := func() bool { return room > 24*mib && room < 40*mib }
	for end := time.Now().Add(time.Minute); !near() && time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		runtime.GC()
		room = counter("/gc/heap/goal:bytes") - counter("/gc/heap/live:bytes")
	}
	if !near() {
		t.Errorf("the heap may grow by %d MiB", room/mib)
	}
	runtime.KeepAlive(live)
}

func counter(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
