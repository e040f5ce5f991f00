package fanout

import (
	"testing"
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
