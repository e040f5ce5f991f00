package explore_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// BenchmarkPatterns times patterns beside a histogram, over 30 minutes, through a gateway
// of 12 real nodes. It needs about 3 GB of disk and 10 GB of memory. Run it with -benchtime 15x.
func BenchmarkPatterns(b *testing.B) {
	for _, size := range []struct{ shards, lines int }{{3, 3_600_000}, {100, 120_000}, {600, 10_000}} {
		b.Run(fmt.Sprint(size.shards, "shards"), func(b *testing.B) {
			c, ctx := clustertest.Start(b, clustertest.Options{Nodes: 12, Shards: size.shards}).Client(), b.Context()
			end := time.Now()
			fillRange(b, c, size.shards*size.lines, end)
			time.Sleep(15 * time.Second) // for the merges
			from, to := client.Time(end.Add(-30*time.Minute)), client.Time(end)
			for _, q := range []string{"level:error", "*"} {
				// A node remembers a query's matches by its text.
				fresh := func() string { return q + strings.Repeat(" ", rand.IntN(3000)) }
				timeEach(b, q+"/histogram", func() (*api.Summary, error) {
					reply, err := c.Count(ctx, client.CountRequest{Query: fresh(), From: from, To: to, Step: 30 * time.Second, By: "level", Timeout: time.Minute})
					must(b, err)
					return &reply.Summary, nil
				})
				for _, step := range []time.Duration{0, time.Minute} {
					timeEach(b, fmt.Sprint(q, "/patterns-", step), func() (*api.Summary, error) {
						reply, err := c.Patterns(ctx, client.PatternsRequest{Query: fresh(), From: from, To: to, Step: step, Limit: 200, Timeout: time.Minute})
						must(b, err)
						return &reply.Summary, nil
					})
				}
			}
		})
	}
}

// fillRange saves so many lines, over the 30 minutes before end.
func fillRange(b *testing.B, c *client.Client, lines int, end time.Time) {
	const senders, length, requestBytes = 24, 30 * time.Minute, 400 << 10
	seed := rand.Uint64()
	var sending errgroup.Group
	for sender := range senders {
		sending.Go(func() error {
			var body []byte
			send := func() error {
				_, err := c.Ingest(b.Context(), client.IngestRequest{Body: body, Key: "fill"})
				body = nil
				return err
			}
			config := gen.Config{Seed: seed + uint64(sender), Rate: float64(lines) / senders / length.Seconds()}
			for batch := range gen.New(config).Batches(end.Add(-length), end) {
				body = batch.AppendJSON(body)
				if len(body) < requestBytes {
					continue
				}
				if err := send(); err != nil {
					return err
				}
			}
			return send()
		})
	}
	must(b, sending.Wait())
}
