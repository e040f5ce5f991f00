package search

import (
	"runtime"
	"testing"
	"time"
)

func TestStreamsYieldOnlyToSearchesThatWait(t *testing.T) {
	least := leastBytesPerCore * runtime.GOMAXPROCS(0)
	for _, c := range []struct {
		every, wait, since time.Duration
		// A second's credit at the least rate must be earned within these.
		atLeast, atMost time.Duration
	}{
		{every: 500 * time.Millisecond, wait: 10 * time.Millisecond},
		{every: 10 * time.Millisecond, wait: 200 * time.Microsecond},
		{every: 500 * time.Millisecond, wait: 100 * time.Millisecond, atLeast: 20 * time.Millisecond, atMost: 100 * time.Millisecond},
		{every: 20 * time.Millisecond, wait: 50 * time.Millisecond, atLeast: time.Second, atMost: time.Second},
		{every: 20 * time.Millisecond, wait: 50 * time.Millisecond, since: 5 * time.Second},
	} {
		var y yielding
		for now := c.every; now <= time.Minute; now += c.every {
			y.waited(c.wait, now)
		}
		now := time.Minute + c.since
		if took := y.charge(1, least-roundBytes, now) - now; took < c.atLeast || took > c.atMost {
			t.Errorf("%+v: took %v", c, took)
		}
	}
}
