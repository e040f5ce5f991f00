package fanout

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestATrainWaitsOnlyOnBusyNodesAndForLikelyCompany(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ gap, backlog, want time.Duration }{
		{5 * ms, 0, 0}, {5 * ms, 6 * ms, 0}, {5 * ms, 20 * ms, 10 * ms}, {16 * ms, time.Second, maxTrainWait}, {25 * ms, 20 * ms, 0}, {100 * ms, time.Second, 0},
	} {
		var tr station
		var got time.Duration
		for i := range time.Duration(100) {
			got = tr.wait(time.Second+i*c.gap, func() time.Duration { return c.backlog })
		}
		if got != c.want {
			t.Errorf("%+v: it waits for %v", c, got)
		}
	}
}

func TestNodesWithNoSpareTimeMakeTrainsForSearchesThatOverlap(t *testing.T) {
	for _, c := range []struct {
		busyOfTen, running int
		want               time.Duration
	}{{10, busySearches, busyTrainWait}, {10, busySearches - 1, 0}, {5, 10, 0}} {
		var s station
		var got time.Duration
		for i := range 100 {
			got = s.wait(time.Second+time.Duration(i)*10*time.Millisecond, func() time.Duration { return 0 })
			if i+1 >= c.running {
				s.end(&ride{counted: true, replies: 10, busy: c.busyOfTen})
			}
		}
		if got != c.want {
			t.Errorf("%+v: it waits for %v", c, got)
		}
	}
}

func TestATrainLeavesWhenDueOrFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms, riders = time.Millisecond, maxRiders + 2
		var s station
		var all sync.WaitGroup
		start, left := time.Now(), make([]time.Duration, riders)
		for i := range left {
			all.Go(func() {
				s.load(s.board(20*ms), nil)
				left[i] = time.Since(start)
			})
			time.Sleep(ms)
		}
		all.Wait()
		want := append(slices.Repeat([]time.Duration{(maxRiders - 1) * ms}, maxRiders), (maxRiders+20)*ms, (maxRiders+20)*ms)
		if !slices.Equal(left, want) {
			t.Errorf("they left at %v, want %v", left, want)
		}
	})
}
