package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
