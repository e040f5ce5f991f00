package explore_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// BenchmarkEndpoints times each endpoint through a gateway of 12 real nodes,
// which hold 3.6 million lines. Run it with -benchtime 30x.
func BenchmarkEndpoints(b *testing.B) {
	for _, shards := range []int{12, 600} {
		b.Run(fmt.Sprint(shards, "shards"), func(b *testing.B) {
			cluster := clustertest.Start(b, clustertest.Options{Nodes: 12, Shards: shards})
			c, ctx := cluster.Client(), b.Context()
			fill(b, c)
			time.Sleep(10 * time.Second) // for the sealing of full memory tables
			lines, _, err := c.SearchAll(ctx, client.SearchRequest{Query: "level:error", To: "1m", Newest: 1000, Timeout: time.Minute})
			must(b, err)

			around := func(n int, oneHost bool) func() (*api.Summary, error) {
				return func() (*api.Summary, error) {
					l := lines[rand.IntN(len(lines))]
					request := client.ContextRequest{ID: l.ID, Time: l.Time, Before: n, After: n, Timeout: time.Minute}
					if oneHost {
						request.Query = "host:=" + l.Fields["host"]
					}
					stream, err := c.Context(ctx, request)
					if err != nil {
						return nil, err
					}
					defer stream.Close()
					_, summary, err := stream.All()
					return summary, err
				}
			}
			fields := func(field, prefix string) func() (*api.Summary, error) {
				return func() (*api.Summary, error) {
					fields, err := c.Fields(ctx, client.FieldsRequest{Field: field, Prefix: prefix, Limit: 50, Timeout: time.Minute})
					if err != nil {
						return nil, err
					}
					return &fields.Summary, nil
				}
			}
			timeEach(b, "context-0", around(0, false))
			timeEach(b, "context-20", around(20, false))
			timeEach(b, "context-20-host", around(20, true))
			timeEach(b, "context-5000", around(5000, false))
			timeEach(b, "names", fields("", ""))
			timeEach(b, "service", fields("service", ""))
			timeEach(b, "host", fields("host", ""))
			timeEach(b, "trace_id", fields("trace_id", ""))
			timeEach(b, "trace_id-prefix", fields("trace_id", "a1"))
			b.Run("tail", func(b *testing.B) { timeTail(b, c) })
		})
	}
}

func fill(b *testing.B, c *client.Client) {
	var sending errgroup.Group
	sending.SetLimit(32)
	now := time.Now()
	for batch := range gen.New(gen.Config{Seed: rand.Uint64(), Rate: 24_000}).Batches(now.Add(-150*time.Second), now) {
		body := batch.AppendJSON(nil)
		sending.Go(func() error {
			_, err := c.Ingest(b.Context(), client.IngestRequest{Body: body, Key: "fill"})
			return err
		})
	}
	must(b, sending.Wait())
}

func timeEach(b *testing.B, name string, ask func() (*api.Summary, error)) {
	b.Run(name, func(b *testing.B) {
		var waits []time.Duration
		for b.Loop() {
			start := time.Now()
			summary, err := ask()
			must(b, err)
			if summary.Status != api.Complete {
				b.Fatal(summary.Status, summary.Missing)
			}
			waits = append(waits, time.Since(start))
		}
		report(b, waits)
	})
}

// timeTail measures from a line's acknowledgement to its delivery.
func timeTail(b *testing.B, c *client.Client) {
	ctx, stop := context.WithCancel(b.Context())
	var tailing sync.WaitGroup
	defer tailing.Wait()
	defer stop()
	begun, delivered := make(chan struct{}), make(chan struct{}, 1)
	begin := sync.OnceFunc(func() { close(begun) })
	tailing.Go(func() {
		_ = c.Tail(ctx, client.TailRequest{Query: "probe:*"}, func(r client.Round) error {
			begin()
			if len(r.Lines) > 0 {
				delivered <- struct{}{}
			}
			return nil
		})
	})
	<-begun
	var waits []time.Duration
	for b.Loop() {
		time.Sleep(rand.N(time.Second)) // to fall anywhere between two polls
		_, err := c.Ingest(ctx, client.IngestRequest{Body: []byte(`{"message":"m","probe":"1"}`)})
		must(b, err)
		start := time.Now()
		<-delivered
		waits = append(waits, time.Since(start))
	}
	report(b, waits)
}

func report(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "max-ms")
}
