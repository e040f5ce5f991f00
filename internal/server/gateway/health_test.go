package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestTheDelayIsTheGatewaysOwn(t *testing.T) {
	const quick, slow = 2 * time.Millisecond, 200 * time.Millisecond
	for name, test := range map[string]struct {
		isSlow func(echo int32) bool
		want   time.Duration
	}{
		"healthy":                {func(int32) bool { return false }, quick},
		"one slow node of three": {func(n int32) bool { return n%3 == 0 }, quick},
		"a fault that is over":   {func(n int32) bool { return n < 40 }, quick},
		"a slow network":         {func(int32) bool { return true }, slow},
		"a lossy network":        {func(n int32) bool { return n%5 == 0 }, slow},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			var h health
			var sent atomic.Int32
			h.measure(ctx, func(ctx context.Context) shardmap.NodeID {
				n := sent.Add(1)
				if !sleep.For(ctx, map[bool]time.Duration{true: slow, false: quick}[test.isSlow(n)]) {
					return 0
				}
				return shardmap.NodeID(1 + n%3)
			})
			if got := h.delay(); got != test.want {
				t.Errorf("%s: the delay is %v", name, got)
			}
			if time.Sleep(time.Second); h.delay() < time.Second {
				t.Errorf("%s: after a second's silence the delay is %v", name, h.delay())
			}
		})
	}
}

func TestAVerdictCountsOnlyIfTheFaultOutlastsIt(t *testing.T) {
	const quick, slow, never = 2 * time.Millisecond, 200 * time.Millisecond, time.Hour
	for name, test := range map[string]struct {
		// after has each node's round trip from the verdict on. Until then all are slow.
		after [3]time.Duration
		want  bool
	}{
		"healed":                  {[3]time.Duration{quick, quick, quick}, false},
		"healed but for one node": {[3]time.Duration{quick, slow, quick}, false},
		"still slow":              {[3]time.Duration{slow, slow, slow}, true},
		"cut off":                 {[3]time.Duration{never, never, never}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			h, verdict := health{log: slog.New(slog.DiscardHandler)}, time.Now().Add(2*time.Second)
			var sent atomic.Int32
			go h.measure(t.Context(), func(ctx context.Context) shardmap.NodeID {
				node, took := sent.Add(1)%3, slow
				if !time.Now().Before(verdict) {
					took = test.after[node]
				}
				if !sleep.For(ctx, took) {
					return 0
				}
				return shardmap.NodeID(1 + node)
			})
			time.Sleep(time.Until(verdict))
			h.hear(true)
			refused := false
			for range 50 {
				refused = refused || h.slow()
				time.Sleep(10 * time.Millisecond)
			}
			if refused != test.want {
				t.Errorf("%s: refused is %v", name, refused)
			}
			if h.hear(true); h.slow() != test.want {
				t.Errorf("%s: a second verdict changes that", name)
			}
			if time.Sleep(verdictLasts); h.slow() {
				t.Errorf("%s: the verdict outlasts control", name)
			}
		})
	}
}

// A new gateway may be behind a firewall. But while all nodes are down, it is no better and no worse than an old one.
func TestAGatewayThatNeverReachedANodeHasTheDelayOfOneThatLostThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var old, fresh health
		old.add(echo{node: 1, took: time.Millisecond})
		time.Sleep(time.Minute)
		go fresh.measure(t.Context(), func(context.Context) shardmap.NodeID { return 0 })
		if time.Sleep(time.Second); fresh.delay() != 0 {
			t.Errorf("while it connects, its delay is %v", fresh.delay())
		}
		if time.Sleep(2 * time.Second); fresh.delay() < time.Second || fresh.delay() != old.delay() {
			t.Errorf("its delay is %v, and the old one's %v", fresh.delay(), old.delay())
		}
	})
}

func TestAGatewayThatIsOutRefusesOnlyWhileThatHelps(t *testing.T) {
	const quick, slow, never = 2 * time.Millisecond, 200 * time.Millisecond, time.Hour
	plain, lastResort := &http.Request{}, &http.Request{Header: http.Header{api.LastResortHeader: {"true"}}}
	synctest.Test(t, func(t *testing.T) {
		h := health{log: slog.New(slog.DiscardHandler)}
		var sent, roundTrip atomic.Int64
		go h.measure(t.Context(), func(ctx context.Context) shardmap.NodeID {
			if !sleep.For(ctx, time.Duration(roundTrip.Load())) {
				return 0
			}
			return shardmap.NodeID(1 + sent.Add(1)%3)
		})
		for _, step := range []struct {
			name             string
			roundTrip, lasts time.Duration
			lastResortEvery  time.Duration
			refused          bool
		}{
			{"slow", slow, 2 * time.Second, 200 * time.Millisecond, true},
			{"healed", quick, 500 * time.Millisecond, 500 * time.Millisecond, false},
			{"slow again", slow, 300 * time.Millisecond, 300 * time.Millisecond, true},
			{"crowded", slow, 3 * time.Second, 20 * time.Millisecond, false},
			{"crowded and cut off", never, 2 * time.Second, 20 * time.Millisecond, true},
			{"cut off", never, 2 * time.Second, time.Second, true},
			{"joined again", quick, 100 * time.Millisecond, 100 * time.Millisecond, false},
		} {
			roundTrip.Store(int64(step.roundTrip))
			for range step.lasts / step.lastResortEvery {
				h.hear(true)
				if h.leavesToOthers(lastResort) {
					t.Errorf("%s: a last resort was refused", step.name)
				}
				time.Sleep(step.lastResortEvery)
			}
			if refused := h.leavesToOthers(plain); refused != step.refused || !h.slow() {
				t.Errorf("%s: refused is %v, and slow %v", step.name, refused, h.slow())
			}
		}
	})
}
