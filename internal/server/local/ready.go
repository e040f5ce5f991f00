package local

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/demo/gen"
)

const (
	pollInterval = 100 * time.Millisecond
	// degradedAfter is how long up waits for a third replica, which may have a
	// whole shard to copy, before it settles for shards that work.
	degradedAfter   = 30 * time.Second
	explainInterval = 15 * time.Second
)

// awaitReady reports true once every gateway can write and read every shard.
func (c *Config) awaitReady(ctx context.Context, m *Manifest) bool {
	started, explained := time.Now(), time.Now()
	for _, gateway := range m.Gateways {
		cl, err := client.New(client.Config{URLs: []string{gateway.URL}})
		if err != nil {
			panic(err) // the URL is our own
		}
		defer cl.Close()
		for {
			ready, problems := check(ctx, cl, time.Since(started) > degradedAfter)
			if ready {
				break
			}
			if time.Since(explained) > explainInterval {
				explained = time.Now()
				for _, p := range problems {
					fmt.Fprintln(c.Out, "Still waiting:", p.Message, p.Action)
				}
			}
			if !sleep.For(ctx, pollInterval) {
				return false
			}
		}
	}
	return true
}

func check(ctx context.Context, cl *client.Client, degradedWillDo bool) (bool, []api.Problem) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	cluster, err := cl.Cluster(ctx)
	if err != nil {
		return false, []api.Problem{{Message: err.Error()}}
	}
	if !diagnose.Settled(cluster) && (!degradedWillDo || !diagnose.Working(cluster)) {
		return false, cluster.Problems
	}
	count, err := cl.Count(ctx, client.CountRequest{Query: "*", From: "1s"})
	if err != nil {
		return false, []api.Problem{{Message: err.Error()}}
	}
	return len(count.Summary.Answered) == len(cluster.Shards), []api.Problem{{Message: "A first search is still partial."}}
}

// feedDemo sends generated logs as any sender would.
func (c *Config) feedDemo(ctx context.Context, url string) {
	cl, err := client.New(client.Config{URLs: []string{url}})
	if err == nil {
		err = gen.Demo(ctx, newestDemoLine(ctx, cl), func(ctx context.Context, body []byte) error {
			for key := rand.Text(); ; {
				if _, err := cl.Ingest(ctx, client.IngestRequest{Body: body, Key: key}); err == nil || !sleep.For(ctx, time.Second) {
					return err
				}
			}
		})
	}
	if ctx.Err() == nil {
		fmt.Fprintln(c.Out, "The demo has stopped:", err)
	}
}

// newestDemoLine returns the time of the last line that the demo fed to this directory, or zero if it has fed none lately.
func newestDemoLine(ctx context.Context, cl *client.Client) time.Time {
	for {
		lines, summary, err := cl.SearchAll(ctx, client.SearchRequest{Query: gen.DemoQuery, Newest: 1, Timeout: time.Minute})
		if len(lines) > 0 {
			return lines[0].Time
		}
		if err == nil && summary.Status != api.Busy || !sleep.For(ctx, time.Second) {
			return time.Time{}
		}
	}
}
