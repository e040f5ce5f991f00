package failover

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

const ms = time.Millisecond

// request waits for a server for so long, and returns when it was told to leave, or 0.
func request(s *Servers, server int, takes time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(context.Background(), takes)
	defer cancel()
	began := time.Now()
	s.Watch(ctx, server, func(int) { cancel() })
	<-ctx.Done()
	return time.Since(began) % takes
}

func TestOnlyAFarSlowerServerIsLeft(t *testing.T) {
	for name, test := range map[string]struct {
		takes, reports [2]time.Duration
		leftAfter      time.Duration
	}{
		"a costly request":   {takes: [2]time.Duration{2 * ms, 2 * ms}},
		"all are slow":       {takes: [2]time.Duration{700 * ms, 400 * ms}},
		"all report a delay": {reports: [2]time.Duration{400 * ms, 300 * ms}},
		"a new connection":   {takes: [2]time.Duration{300 * ms, 100 * ms}},
		"the other is worse": {takes: [2]time.Duration{300 * ms, time.Hour}},
		"frozen":             {takes: [2]time.Duration{time.Hour, 2 * ms}, leftAfter: 108 * ms},
		"distant":            {takes: [2]time.Duration{200 * ms, 2 * ms}, leftAfter: 108 * ms},
		"slow behind":        {takes: [2]time.Duration{2 * ms, 2 * ms}, reports: [2]time.Duration{200 * ms, 3 * ms}, leftAfter: 54 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := New(2, func(ctx context.Context, i int) (time.Duration, error) {
				sleep.For(ctx, test.takes[i])
				return test.reports[i], ctx.Err()
			})
			if got := request(s, 0, time.Minute); got != test.leftAfter {
				t.Errorf("%s: left after %v", name, got)
			}
		})
	}
}

func TestAServerGetsNoRequestUntilItHasRecovered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recovery := time.Now().Add(time.Minute)
		var probes atomic.Int32
		s := New(3, func(_ context.Context, i int) (time.Duration, error) {
			probes.Add(1)
			if i == 0 && time.Now().Before(recovery) {
				return time.Second, nil
			}
			return 0, nil
		})
		request(s, 0, time.Second)
		for s.Avoided(0) && time.Since(recovery) < time.Minute {
			time.Sleep(ms)
		}
		if after := time.Since(recovery); after < 0 || after > 4*time.Second || probes.Load() > 200 {
			t.Errorf("it returned %v after its recovery, and after %d probes", after, probes.Load())
		}
	})
}

func TestNoiseNeverHasMostServersAvoided(t *testing.T) {
	for servers := 1; servers <= 9; servers++ {
		synctest.Test(t, func(t *testing.T) {
			s := New(servers, func(ctx context.Context, _ int) (time.Duration, error) {
				sleep.For(ctx, ms<<rand.IntN(12))
				return 0, ctx.Err()
			})
			for n := range 2000 {
				if !s.Avoided(n % servers) {
					go request(s, n%servers, time.Second)
				}
				time.Sleep(10 * ms)
				s.mu.Lock()
				avoided := servers - 1 - len(s.usableAfter(0)) + min(s.servers[0].passesOwed, 1)
				s.mu.Unlock()
				if 2*avoided > servers {
					t.Errorf("%d of %d are avoided", avoided, servers)
					break
				}
			}
			time.Sleep(time.Minute)
		})
	}
}
