package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestEveryReadIsCompleteWithAZoneAndANodeDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 6, Shards: 4, Zones: 3, InMemory: true})
	const requests = 40
	saved := 0
	save := func() {
		for range requests {
			c.Save(clustertest.Record{"message": fmt.Sprint("line ", saved), "service": "web", "n": saved, "time": time.Now()})
			saved++
		}
	}
	awaitTailed := tailAll(t, c)
	save()

	zone := c.Nodes[0].Flag("--zone")
	clustertest.KillAll(slices.DeleteFunc(slices.Clone(c.Nodes), func(m *clustertest.Member) bool { return m.Flag("--zone") != zone }))
	status := c.WaitFor("arbiters", func(s *api.Cluster) bool {
		return len(s.Shards) > 0 && !slices.ContainsFunc(s.Shards, func(s api.ShardStatus) bool { return s.Arbiter == "" || *s.FailuresTolerated == 0 })
	})
	save()
	away, alone := c.Member(status.Shards[0].Replicas[0]), c.Member(status.Shards[0].Replicas[1])
	away.Pause()
	defer away.Resume()
	save()
	awaitTailed(saved)

	lines, summary, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: "line", Timeout: time.Minute})
	if err != nil || summary.Status != api.Complete || len(lines) != saved {
		t.Fatalf("a search has %d of %d lines: %+v, %v", len(lines), saved, summary, err)
	}
	complete, all := `"status":"complete"`, fmt.Sprint(saved)
	around := url.Values{"id": {lines[0].ID}, "time": {lines[0].Time.Format(time.RFC3339Nano)}, "after": {"500"}}
	for path, parts := range map[string][]string{
		"/api/v1/search?timeout=1m&q=line&newest=5":                          {complete, fmt.Sprint("line ", saved-1)},
		"/api/v1/overview?timeout=1m&q=line&step=1m":                         {complete, `"total":` + all},
		"/api/v1/count?timeout=1m&q=line&by=service":                         {complete, `"total":` + all},
		"/api/v1/stats?timeout=1m&q=line | stats sum(n) as s":                {complete, fmt.Sprint(saved * (saved - 1) / 2)},
		"/api/v1/patterns?timeout=1m&q=line":                                 {complete, `"count":` + all},
		"/api/v1/fields?timeout=1m&q=line":                                   {complete, "service"},
		"/api/v1/context?timeout=1m&" + around.Encode():                      {complete, fmt.Sprint("line ", saved-1)},
		`/loki/api/v1/query?query=sum(count_over_time({service="web"}[1h]))`: {`"status":"success"`, `"` + all + `"`},
	} {
		answer := answerTo(t, c.URL()+strings.ReplaceAll(path, " ", "+"))
		if slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(answer, part) }) || strings.Contains(answer, "warnings") {
			t.Errorf("%s lacks one of %q: %.2000s", path, parts, answer)
		}
	}
	if alone.Metrics()["shardlight_replica_appeals_total"] == 0 {
		t.Error("the member that is alone has made no appeal")
	}
}

func answerTo(t *testing.T, address string) string {
	reply, err := http.Get(address)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return string(body)
}

// tailAll starts a tail. await returns once it has had so many lines, and misses no shard. It must have had each once.
func tailAll(t *testing.T, c *clustertest.Cluster) (await func(lines int)) {
	ctx, cancel := context.WithCancel(t.Context())
	var mu sync.Mutex
	var ids []string
	var last api.Checkpoint
	var running sync.WaitGroup
	running.Go(func() {
		_ = c.Client().Tail(ctx, client.TailRequest{Query: "line"}, func(r client.Round) error { // It ends with ctx.
			mu.Lock()
			defer mu.Unlock()
			for _, l := range r.Lines {
				ids = append(ids, l.ID)
			}
			last = r.Checkpoint
			return nil
		})
	})
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	await = func(lines int) {
		clustertest.Eventually(t, "the tail", func() error {
			mu.Lock()
			defer mu.Unlock()
			if distinct := len(slices.Compact(slices.Sorted(slices.Values(ids)))); last.Cursor == "" || len(last.Missing) > 0 || distinct != lines || len(ids) != lines {
				return fmt.Errorf("it has had %d lines, %d of them distinct, of %d, and is at %+v", len(ids), distinct, lines, last)
			}
			return nil
		})
	}
	await(0)
	return await
}
