package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// The pauses stand for other programs that take the gateway's cores.
func TestAStarvedGatewayLeavesSearchesToTheOthersUntilItRecovers(t *testing.T) {
	c := clustertest.Start(t, clustertest.Options{Gateways: 2})
	starved := c.Gateways[1]
	replies := func(path string, want int) error {
		reply, err := http.Get(starved.URL + path)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if reply.StatusCode != want {
			return fmt.Errorf("%s gave %s", path, reply.Status)
		}
		return nil
	}
	ctx, stop := context.WithCancel(t.Context())
	var starving sync.WaitGroup
	defer starving.Wait()
	defer stop()
	starving.Go(func() {
		for sleep.For(ctx, 100*time.Millisecond) {
			starved.Pause()
			sleep.For(ctx, 700*time.Millisecond)
			starved.Resume()
		}
	})

	clustertest.Eventually(t, "/ready to fail", func() error { return replies("/ready", http.StatusServiceUnavailable) })
	clustertest.Eventually(t, "a search to be refused", func() error { return replies("/api/v1/search?q=*", http.StatusTooManyRequests) })
	clustertest.Eventually(t, "the status and the metrics to say so", func() error {
		status, gauge := c.Run("status").Stdout, starved.Metrics()["shardlight_gateway_slow"]
		if !strings.Contains(status, "g0 (up), g1 (slow)") || !strings.Contains(status, "g1 is far slower") || gauge != 1 {
			return fmt.Errorf("the gauge is %v, and the status %s", gauge, status)
		}
		return nil
	})
	clustertest.Eventually(t, "a client with no other gateway to be served", func() error {
		count, err := starved.Client().Count(t.Context(), client.CountRequest{Timeout: time.Minute})
		if err == nil && count.Summary.Status != api.Complete {
			return fmt.Errorf("the count is %s", count.Summary.Status)
		}
		return err
	})

	stop()
	clustertest.Eventually(t, "/ready to pass", func() error { return replies("/ready", http.StatusOK) })
	clustertest.Eventually(t, "a search to be served", func() error { return replies("/api/v1/search?q=*", http.StatusOK) })
}
