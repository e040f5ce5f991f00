package serve

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func withLeeway(leeway, expected time.Duration) *request {
	return &request{message: &msg.Scan{Ask: msg.Ask{Leeway: leeway, Expected: expected}}}
}

func TestLeewayPacesBarriersAndDelaysNothingElse(t *testing.T) {
	const ms = time.Millisecond
	type run struct {
		at       time.Duration
		requests int
	}
	synctest.Test(t, func(t *testing.T) {
		var a arrivals
		start, runs := time.Now(), make(chan run, 100)
		for _, c := range []struct{ at, leeway, expected time.Duration }{
			{0, 20 * ms, ms}, {2 * ms, 20 * ms, ms}, {3 * ms, 0, ms}, {4 * ms, 20 * ms, time.Second}, {5 * ms, 20 * ms, ms},
			{11 * ms, time.Hour, ms}, {60 * ms, 20 * ms, ms},
		} {
			time.Sleep(c.at - time.Since(start))
			a.add([]*request{withLeeway(c.leeway, c.expected)}, 0, func(all []*request) { runs <- run{time.Since(start), len(all)} })
		}
		var got []run
		for len(runs) > 0 {
			got = append(got, <-runs)
		}
		if want := []run{{0, 1}, {3 * ms, 1}, {4 * ms, 1}, {10 * ms, 2}, {10*ms + msg.MaxLeeway/2, 1}, {60 * ms, 1}}; !slices.Equal(got, want) {
			t.Errorf("they began as %v, want %v", got, want)
		}
	})
}

func TestAPartyHasOnlyQuickRequestsWithLeeway(t *testing.T) {
	const ms = time.Millisecond
	all := []*request{withLeeway(8*ms, ms), withLeeway(0, ms), withLeeway(8*ms, time.Second), withLeeway(4*ms, ms)}
	formParty(all)
	if p := all[0].party; p == nil || p != all[3].party || p.unanswered.Load() != 2 || all[1].party != nil || all[2].party != nil {
		t.Error("the party is not the first and the last")
	}
}
