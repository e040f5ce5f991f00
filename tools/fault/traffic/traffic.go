// Package traffic plays a cluster's senders and engineers, and records all that
// they send and get back. It judges nothing.
package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// Rates is the steady load, each a second.
type Rates struct {
	Lines, Reads float64
	// BulkLines are only counted. They keep the nodes sealing and merging.
	BulkLines float64
	// HeavyReads are large pages, large counts and costly queries.
	HeavyReads float64
}

// Traffic is the load of one run.
type Traffic struct {
	*history.Recorder
	gateways *gateways
	// Cluster makes the requests that are no part of the record.
	Cluster *client.Client
	tails   *client.Client

	requests sync.WaitGroup
	chains   atomic.Int64
	// hasTools is set while every gateway serves the agents' tools.
	hasTools atomic.Bool
	// remoteURLs is set once the run has a second cluster.
	remoteURLs atomic.Pointer[[]string]

	mu       sync.Mutex
	keyed    []history.Batch // those acknowledged, which may be sent again
	datasets []string        // those among which new batches are dealt
	asked    string          // as in history.Question's Datasets
	flooder  string          // the token of the caller that floods
}

// SendTo deals new batches among datasets, of which "" is the default one. With none, all go to that.
func (t *Traffic) SendTo(datasets ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.datasets = datasets
}

// AskOnly keeps new questions to some datasets. With none, they read all.
func (t *Traffic) AskOnly(datasets ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.asked = strings.Join(datasets, ",")
}

func (t *Traffic) askedDatasets() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.asked
}

// Open checks that the cluster is there, and starts a record in dir.
func Open(ctx context.Context, access client.Config, dir string, seed uint64, directed bool) (*Traffic, error) {
	first := access
	if directed { // the director knows when that gateway works
		first.URLs = access.URLs[:1]
	}
	cluster, err := client.New(first)
	if err != nil {
		return nil, err
	}
	tails, err := client.New(access)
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
	if len(status.Shards) == 0 {
		return nil, errors.New("the cluster has not been created yet")
	}
	// The run's name is not the seed's, so that a seed can be used again on one cluster.
	recorder, err := history.Create(dir, history.Header{
		Run: "r" + strconv.FormatUint(rand.Uint64(), 36), Seed: seed, Shards: len(status.Shards), Directed: directed,
	})
	return &Traffic{Recorder: recorder, gateways: gateways, Cluster: cluster, tails: tails}, err
}

// Start begins the steady load. stop ends it, and waits for the last replies.
func (t *Traffic) Start(rates Rates) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	t.requests.Go(func() { t.watchStalls(ctx) })
	for gateway := range t.gateways.urls {
		t.requests.Go(func() { t.watchGateway(ctx, gateway) })
	}
	// Past a number of requests in flight, new ones are skipped: senders that
	// are slowed do not pile up for ever.
	stream := func(perSecond float64, most int64, job func(*rand.Rand)) {
		var running atomic.Int64
		t.requests.Go(func() {
			t.arrive(ctx, &t.requests, perSecond, func(r *rand.Rand) {
				defer running.Add(-1)
				if running.Add(1) <= most {
					job(r)
				}
			})
		})
	}
	stream(rates.Lines/meanBatch, 256, func(r *rand.Rand) { t.send(ctx, r) })
	stream(rates.BulkLines/bulkBatch, 16, func(r *rand.Rand) { t.deliver(ctx, t.newBatch(r, bulkBatch, true, true), r) })
	stream(rates.Reads, 1024, func(r *rand.Rand) { t.ask(t.question(r), r) })
	stream(rates.Reads/readsPerOverview, 256, func(r *rand.Rand) { t.ask(t.overview(r), r) })
	stream(rates.Reads/readsPerToolCall, 256, t.askAsAgent)
	stream(rates.HeavyReads, 2, func(r *rand.Rand) { t.ask(t.heavyQuestion(r), r) })
	loadEnded, endLoad := context.WithCancel(context.Background())
	var tail sync.WaitGroup
	tail.Go(func() { t.follow(loadEnded) })
	return sync.OnceFunc(func() {
		cancel()
		t.requests.Wait()
		endLoad()
		tail.Wait()
	})
}

// Close ends the record.
func (t *Traffic) Close() error {
	t.Cluster.Close()
	t.tails.Close()
	t.gateways.http.CloseIdleConnections()
	return t.Recorder.Close()
}

// arrive starts jobs at random times, whether or not earlier ones have ended.
func (t *Traffic) arrive(ctx context.Context, jobs *sync.WaitGroup, perSecond float64, job func(*rand.Rand)) {
	r := t.random()
	for due := t.Now(); perSecond > 0; {
		due += time.Duration(r.ExpFloat64() / perSecond * float64(time.Second))
		if !sleep.For(ctx, due-t.Now()) {
			return
		}
		own := rand.New(rand.NewPCG(r.Uint64(), r.Uint64()))
		jobs.Go(func() { job(own) })
	}
}

func (t *Traffic) random() *rand.Rand {
	return rand.New(rand.NewPCG(t.Seed, uint64(t.chains.Add(1))))
}
