package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestASlowGroupIsSparedHedgesAndNamedByStatus(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 9, Zones: 3, Env: []string{"SHARDLIGHT_REPLACE_AFTER=1h"}})
	group := c.WaitHealthy().Shards[0].Replicas
	for _, name := range group {
		node := c.Member(name)
		node.Stop()
		node.Argv = append(node.Argv, "--stall", "1:600ms")
		node.Start()
		c.WaitHealthy()
	}

	var searches, attempts atomic.Int64
	var running sync.WaitGroup
	stop := make(chan struct{})
	for i := range 8 {
		query := fmt.Sprint("word", i) // Equal searches would share one run, and each would report its hedges.
		running.Go(func() {
			for {
				select {
				case <-stop:
					return
				default:
				}
				count, err := c.Client().Count(t.Context(), client.CountRequest{Query: query, Timeout: 10 * time.Second, Trace: true})
				if err != nil {
					t.Error(err)
					return
				}
				searches.Add(1)
				attempts.Add(int64(len(count.Summary.Stats.Shards[0].Attempts)))
			}
		})
	}
	c.WaitFor("status to name the slow shards", func(status *api.Cluster) bool {
		named := slices.ContainsFunc(status.Problems, func(p api.Problem) bool {
			return strings.Contains(p.Message, "far later than the others") && strings.Contains(p.Action, group[0])
		})
		return t.Failed() || named && searches.Load() >= 150
	})
	close(stop)
	running.Wait()
	if each := float64(attempts.Load()) / float64(searches.Load()); each > 1.25 {
		t.Errorf("a shard of the slow group got %.2f attempts a search", each)
	}
}
