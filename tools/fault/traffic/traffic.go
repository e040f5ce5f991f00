// Package traffic plays a cluster's senders and engineers, and records all that
// they send and get back. It judges nothing.
package traffic

import (
	"context"
	"io"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// Rates is the steady load, each a second.
type Rates struct{ Lines, Reads float64 }

// Traffic is the load of one run.
type Traffic struct {
	*history.Recorder
	gateways *gateways
	// Cluster makes the requests that are no part of the record.
	Cluster *client.Client

	requests sync.WaitGroup
	chains   atomic.Int64
	// reading and writing count the steady load's requests in flight.
	reading, writing atomic.Int64

	mu    sync.Mutex
	keyed []history.Batch // those acknowledged, which may be sent again
}

// Open checks that the cluster is there, and starts a record in dir.
func Open(ctx context.Context, access client.Config, dir string, seed uint64, directed bool) (*Traffic, error) {
	cluster, err := client.New(access)
	if err != nil {
		return nil, err
	}
	gateways, err := newGateways(access)
	if err != nil {
		return nil, err
	}
	status, err := cluster.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	// The run's name is not the seed's, so that a seed can be used again on one cluster.
	recorder, err := history.Create(dir, history.Header{
		Run: "r" + strconv.FormatUint(rand.Uint64(), 36), Seed: seed, Shards: len(status.Shards), Directed: directed,
	})
	return &Traffic{Recorder: recorder, gateways: gateways, Cluster: cluster}, err
}

// Start begins the steady load. stop ends it, and waits for the last replies.
func (t *Traffic) Start(rates Rates) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	t.requests.Go(func() { t.watchStalls(ctx) })
	for gateway := range t.gateways.urls {
		t.requests.Go(func() { t.watchGateway(ctx, gateway) })
	}
	t.requests.Go(func() {
		t.arrive(ctx, &t.requests, rates.Lines/meanBatch, limited(&t.writing, maxWriting, func(r *rand.Rand) { t.send(ctx, r) }))
	})
	t.requests.Go(func() {
		t.arrive(ctx, &t.requests, rates.Reads, limited(&t.reading, maxReading, func(r *rand.Rand) { t.ask(t.question(r), r) }))
	})
	return sync.OnceFunc(func() {
		cancel()
		t.requests.Wait()
	})
}

// Close ends the record.
func (t *Traffic) Close() error {
	t.Cluster.Close()
	t.gateways.http.CloseIdleConnections()
	return t.Recorder.Close()
}

// Past this many requests in flight, new ones are skipped: senders that are
// slowed do not pile up for ever.
const maxWriting, maxReading = 256, 1024

func limited(running *atomic.Int64, limit int64, job func(*rand.Rand)) func(*rand.Rand) {
	return func(r *rand.Rand) {
		defer running.Add(-1)
		if running.Add(1) <= limit {
			job(r)
		}
	}
}

// arrive starts jobs at random times, whether or not earlier ones have ended.
func (t *Traffic) arrive(ctx context.Context, jobs *sync.WaitGroup, perSecond float64, job func(*rand.Rand)) {
	r := t.random()
	for due := t.Now(); perSecond > 0; {
		due += time.Duration(r.ExpFloat64() / perSecond * float64(time.Second))
		if !Sleep(ctx, due-t.Now()) {
			return
		}
		own := rand.New(rand.NewPCG(r.Uint64(), r.Uint64()))
		jobs.Go(func() { job(own) })
	}
}

func (t *Traffic) random() *rand.Rand {
	return rand.New(rand.NewPCG(t.Seed, uint64(t.chains.Add(1))))
}

// Sleep reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// watchStalls records when this process was not run, which tells a late reply
// from a frozen machine.
func (t *Traffic) watchStalls(ctx context.Context) {
	const tick, noticeable = 5 * time.Millisecond, 10 * time.Millisecond
	for last := t.Now(); Sleep(ctx, tick); {
		now := t.Now()
		if now-last > tick+noticeable {
			t.AddSpan(history.Span{Kind: history.Stall, Period: history.Period{From: last + tick, To: now}})
		}
		last = now
	}
}

// watchGateway records when a gateway fails to answer a trivial request. That is
// all that is known of a gateway's faults when they come from outside.
func (t *Traffic) watchGateway(ctx context.Context, gateway int) {
	const tick, slow = 50 * time.Millisecond, 100 * time.Millisecond
	for Sleep(ctx, tick) {
		x := t.exchange(request{gateway: gateway, path: "/healthz", patience: time.Second, read: func(_ int, body io.Reader) error {
			_, err := io.Copy(io.Discard, body)
			return err
		}})
		if x.Error != "" || x.Length() > slow {
			t.AddSpan(history.Span{Kind: history.GatewaySilent, Gateway: gateway, Period: history.Period{From: x.From - tick, To: x.To}})
		}
	}
}
