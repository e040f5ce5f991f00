package control_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// ledger writes numbered lines, and checks that searches find each of them once.
type ledger struct {
	t      *testing.T
	client *client.Client
	saved  int
}

const linesPerWrite = 10

func (l *ledger) write(requests int) error {
	for range requests {
		var body []byte
		for i := range linesPerWrite {
			body = fmt.Appendf(body, `{"time":%q,"message":"line %d"}`+"\n", time.Now().Format(time.RFC3339Nano), l.saved+i)
		}
		ctx, cancel := context.WithTimeout(context.Background(), clustertest.Patience)
		_, err := l.client.Ingest(ctx, client.IngestRequest{Body: body, Key: fmt.Sprint(l.saved)})
		cancel()
		if err != nil {
			return fmt.Errorf("ingest: %w", err)
		}
		l.saved += linesPerWrite
	}
	return nil
}

func (l *ledger) search(timeout time.Duration) ([]api.Line, *api.Summary, error) {
	return l.client.SearchAll(context.Background(), client.SearchRequest{Query: "line", From: "1h", Timeout: timeout})
}

func (l *ledger) verify() error {
	lines, summary, err := l.search(time.Minute)
	if err != nil {
		return fmt.Errorf("search: %w", err)
	}
	seen := map[string]bool{}
	for _, line := range lines {
		seen[line.Message] = true
	}
	if summary.Status != "complete" || len(lines) != l.saved || len(seen) != l.saved {
		return fmt.Errorf("%d lines, %d different, of %d saved: %+v", len(lines), len(seen), l.saved, summary)
	}
	return nil
}

// check writes to every shard, and then expects a complete and right answer.
func (l *ledger) check() {
	l.t.Helper()
	if err := l.write(30); err != nil {
		l.t.Fatal(err)
	}
	if err := l.verify(); err != nil {
		l.t.Fatal(err)
	}
}

// underLoad writes and searches throughout do. Every search must be complete.
func (l *ledger) underLoad(do func()) {
	l.t.Helper()
	done := make(chan struct{})
	var wg sync.WaitGroup
	defer wg.Wait()
	defer close(done)
	wg.Go(func() {
		for {
			err := l.write(1)
			if err == nil {
				err = l.verify()
			}
			if err != nil {
				l.t.Error(err)
				return
			}
			select {
			case <-done:
				return
			case <-time.After(30 * time.Millisecond):
			}
		}
	})
	do()
}

func start(t *testing.T, options clustertest.Options) (*clustertest.Cluster, *ledger) {
	t.Parallel()
	options.Env = append(options.Env, "SHARDLIGHT_REPLACE_AFTER=4s")
	options.InMemory = true // or 4 s of slow fsyncs would move replicas
	c := clustertest.Start(t, options)
	l := &ledger{t: t, client: c.Client()}
	l.check()
	return c, l
}

func nodeIn(status *api.Cluster, name string) api.NodeStatus {
	if i := slices.IndexFunc(status.Nodes, func(n api.NodeStatus) bool { return n.Name == name }); i >= 0 {
		return status.Nodes[i]
	}
	return api.NodeStatus{}
}

func epochs(status *api.Cluster) (epochs []uint64) {
	for _, s := range status.Shards {
		epochs = append(epochs, s.Epoch)
	}
	return epochs
}

// mustRun runs a client command, which must end with that code.
func mustRun(t *testing.T, c *clustertest.Cluster, code int, args ...string) string {
	t.Helper()
	result := c.Run(args...)
	if result.Code != code {
		t.Fatalf("%q: got %+v, want code %d", args, result, code)
	}
	return result.Stdout + result.Stderr
}
