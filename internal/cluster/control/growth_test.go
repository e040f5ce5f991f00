package control_test

import (
	"context"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

var growTo = flag.Int("grow-to", 4, "the nodes and shards that TestAClusterGrows ends with")

const linesPerRequest = 20

// growthLoad sends keyed requests, follows them in a tail, and counts them.
type growthLoad struct {
	t       *testing.T
	clients []*client.Client
	// begun and saved count lines.
	begun, saved, counts atomic.Int64

	mu       sync.Mutex
	requests []client.IngestRequest
	tailed   map[string]bool
}

// send saves a new request. One in 16 comes from a host whose clock is an hour ahead.
func (l *growthLoad) send(phase string) {
	number := l.begun.Add(linesPerRequest) / linesPerRequest
	at := time.Now()
	if number%16 == 0 {
		at = at.Add(time.Hour)
	}
	record := fmt.Sprintf(`{"time":%q,"message":"grown","phase":%q}`+"\n", at.Format(time.RFC3339Nano), phase)
	request := client.IngestRequest{Body: []byte(strings.Repeat(record, linesPerRequest)), Key: fmt.Sprint(number)}
	for l.t.Context().Err() == nil {
		if _, err := l.clients[0].Ingest(l.t.Context(), request); err == nil {
			break
		}
	}
	l.saved.Add(linesPerRequest)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.requests = append(l.requests, request)
}

// count checks one gateway's count, and reports whether it was complete.
func (l *growthLoad) count(ctx context.Context, gateway *client.Client) (complete bool) {
	least := l.saved.Load()
	count, err := gateway.Count(ctx, client.CountRequest{Query: "grown", From: "1h", To: client.Time(time.Now().Add(2 * time.Hour)), Timeout: 10 * time.Second})
	if err != nil {
		return false
	}
	l.counts.Add(1)
	complete = count.Summary.Status == api.Complete
	if most := l.begun.Load(); count.Total > most || complete && count.Total < least {
		l.t.Errorf("counted %d of %d to %d lines: %+v", count.Total, least, most, count.Summary)
	}
	return complete
}

func (l *growthLoad) checkCount() {
	clustertest.Eventually(l.t, "a complete count", func() error {
		if !l.count(l.t.Context(), l.clients[0]) {
			return fmt.Errorf("it is partial")
		}
		return nil
	})
}

func (l *growthLoad) follow(round client.Round) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tailed == nil {
		l.tailed = map[string]bool{}
	}
	for _, line := range round.Lines {
		if l.tailed[line.ID] {
			l.t.Errorf("the tail repeats %s", line.ID)
		}
		l.tailed[line.ID] = true
	}
	return nil
}

func (l *growthLoad) awaitTail() {
	clustertest.Eventually(l.t, "the tail to show every line", func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.tailed == nil || len(l.tailed) != int(l.saved.Load()) {
			return fmt.Errorf("it has shown %d of %d", len(l.tailed), l.saved.Load())
		}
		return nil
	})
}

func TestAClusterGrows(t *testing.T) {
	t.Parallel()
	total := strconv.Itoa(*growTo)
	c := clustertest.Start(t, clustertest.Options{Shards: max(1, *growTo/10), Gateways: 2})
	l := &growthLoad{t: t, clients: []*client.Client{c.Client(), c.Gateways[1].Client()}}
	var tails, workers sync.WaitGroup
	tailing, stopTail := context.WithCancel(t.Context())
	t.Cleanup(tails.Wait)
	t.Cleanup(workers.Wait)
	tails.Go(func() { _ = l.clients[0].Tail(tailing, client.TailRequest{Query: "grown"}, l.follow) }) // It ends with its context.
	l.awaitTail()
	loading, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	for _, gateway := range l.clients {
		workers.Go(func() {
			for ; loading.Err() == nil; sleep.For(loading, 20*time.Millisecond) {
				l.send("before")
			}
		})
		workers.Go(func() {
			for ; loading.Err() == nil; sleep.For(loading, 50*time.Millisecond) {
				l.count(loading, gateway)
			}
		})
	}
	for i := len(c.Nodes); i < *growTo; i++ {
		c.NewNode(fmt.Sprint("added", i)).Start()
	}
	c.WaitFor("advice to add shards", func(s *api.Cluster) bool { return hasProblem(s, "shardlight admin shards "+total) })
	if text := mustRun(t, c, 1, "admin", "shards", total); !strings.Contains(text, "--yes") || c.Status().Growing {
		t.Fatalf("without --yes: %s", text)
	}

	// One gateway misses the change, and a node and the controller fail in the middle of it.
	c.Gateways[1].Pause()
	controller := c.Member(c.Status().Controller)
	if err := c.Client().Call(t.Context(), "POST", "/api/v1/admin/shards", api.AdminRequest{Shards: *growTo, Confirm: true}, nil); err != nil {
		t.Fatal(err)
	}
	for _, m := range []*clustertest.Member{c.Nodes[0], controller} {
		m.Kill()
		m.Start()
	}
	c.WaitFor("the growth to end", func(s *api.Cluster) bool { return len(s.Shards) == *growTo && !s.Growing })
	c.Gateways[1].Resume()
	mustRun(t, c, 0, "admin", "shards", total, "--yes")
	if text := mustRun(t, c, 1, "admin", "shards", "1", "--yes"); !strings.Contains(text, "never falls") {
		t.Error(text)
	}
	clustertest.Eventually(t, "keyed lines on a new shard", func() error {
		lines, _, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: "grown", From: "1m", Newest: 1})
		if err == nil && (len(lines) == 0 || lines[0].Shard < max(1, *growTo/10)) {
			return fmt.Errorf("the newest are %+v", lines)
		}
		return err
	})
	stopLoad()
	workers.Wait()
	checkSpread(t, c, l)

	for _, request := range l.requests {
		clustertest.Eventually(t, "a retry", func() error {
			_, err := l.clients[1].Ingest(t.Context(), request)
			return err
		})
	}
	l.checkCount()
	l.awaitTail()
	stopTail()

	loseControl(c)
	for _, n := range c.Nodes {
		n.Start()
	}
	c.WaitFor("control to recover every shard", func(s *api.Cluster) bool { return s.Controller != "" && len(s.Shards) == *growTo })
	l.checkCount()
	t.Logf("%d lines in %d requests, each sent twice; %d counts checked", l.saved.Load(), len(l.requests), l.counts.Load())
}

// checkSpread sends about 60 requests for each shard, and requires each to get near its share.
func checkSpread(t *testing.T, c *clustertest.Cluster, l *growthLoad) {
	const senders, share = 4, 60
	c.WaitHealthy()
	var wg sync.WaitGroup
	for range senders {
		wg.Go(func() {
			for range *growTo * share / senders {
				l.send("after")
			}
		})
	}
	wg.Wait()
	lines, _, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: "phase:after", From: "1h", Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	byShard := make([]int, *growTo)
	for _, line := range lines {
		byShard[line.Shard]++
	}
	t.Logf("new lines by shard: %v", byShard)
	for shard, n := range byShard {
		if requests := n / linesPerRequest; requests < share/4 || requests > 2*share {
			t.Errorf("shard %d took %d requests", shard, requests)
		}
	}
}
