package search_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

const (
	requests        = 60
	linesPerRequest = 1000
	total           = requests * linesPerRequest
)

// feed saves the lines "line 0" and up, a millisecond apart, in the last few minutes.
func feed(t *testing.T, c *clustertest.Cluster) {
	start := time.Now().Add(-5 * time.Minute)
	for request := range requests {
		var body bytes.Buffer
		for i := request; i < total; i += requests {
			fmt.Fprintf(&body, `{"time":%q,"message":"line %d"}`+"\n", client.Time(start.Add(time.Duration(i)*time.Millisecond)), i)
		}
		clustertest.Eventually(t, "a request is saved", func() error {
			_, err := c.Client().Ingest(t.Context(), client.IngestRequest{Body: body.Bytes(), Key: fmt.Sprint(request)})
			return err
		})
	}
}

func checkRun(t *testing.T, lines []api.Line, s *api.Summary, err error, first int) {
	t.Helper()
	if err != nil || s.Status != api.Complete || len(lines) != total-first {
		t.Fatalf("%d lines, %+v, %v", len(lines), s, err)
	}
	for i, l := range lines {
		if l.Message != fmt.Sprint("line ", first+i) {
			t.Fatalf("%q is at %d", l.Message, first+i)
		}
	}
}

func TestRealClusterUnderStallsPausesAndKills(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 6, Args: []string{"--stall", "0.05:500ms"}})
	feed(t, c)
	ask := func() (hedges int) {
		t.Helper()
		for range 10 {
			lines, s, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: "line", Newest: 500, Timeout: time.Minute})
			checkRun(t, lines, s, err, total-500)
			count, err := c.Client().Count(t.Context(), client.CountRequest{Query: "line", Timeout: time.Minute})
			if err != nil || count.Total != total || count.Summary.Status != api.Complete {
				t.Fatalf("%+v, %v", count, err)
			}
			hedges += s.Stats.Hedges + count.Summary.Stats.Hedges
		}
		lines, s, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Timeout: time.Minute})
		checkRun(t, lines, s, err, 0)
		return hedges + s.Stats.Hedges
	}
	hedges := ask()
	c.Nodes[0].Pause()
	hedges += ask()
	if hedges == 0 {
		t.Error("nothing was hedged")
	}
	c.Nodes[0].Kill()
	ask()
}

func TestRealClusterNamesAPausedShard(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 6})
	feed(t, c)
	paused := c.WaitHealthy().Shards[0].Replicas
	for _, name := range paused {
		c.Member(name).Pause()
	}
	lines, s, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Newest: 500, Timeout: 5 * time.Second})
	if err != nil || s.Status != api.Partial || s.Missing[0].Shard != 0 || len(s.Answered) == 0 || len(lines) != 500 {
		t.Fatalf("%d lines, %+v, %v", len(lines), s, err)
	}
	if !slices.IsSortedFunc(lines, func(a, b api.Line) int { return a.Time.Compare(b.Time) }) {
		t.Error("the lines are out of order")
	}
	for _, name := range paused {
		c.Member(name).Resume()
	}
	lines, s, err = c.Client().SearchAll(t.Context(), client.SearchRequest{Newest: 500, Timeout: time.Minute})
	checkRun(t, lines, s, err, total-500)
}
