package node_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestADiskThatIsPutBackAfterARestoreDoublesNoCount(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 2})
	s := &shard{Cluster: c, t: t, a: c.Nodes[0], b: c.Nodes[1], c: c.Nodes[2], start: time.Now().Add(-20 * time.Minute)}
	const requests = 40
	ahead, backup := time.Now().Add(time.Hour), filepath.Join(t.TempDir(), "backup")
	for range requests {
		s.Ingest(client.IngestRequest{Body: fmt.Appendf(nil, `{"time":%q,"message":"ahead"}`, client.Time(ahead))})
	}
	search := client.SearchRequest{Query: "ahead", To: client.Time(ahead.Add(time.Hour)), Timeout: time.Minute}
	saved, _, err := s.Client().SearchAll(t.Context(), search)
	if err != nil || len(saved) < requests { // more, if a request was retried
		t.Fatalf("%d of %d lines were saved: %v", len(saved), requests, err)
	}
	s.succeed("backup", backup)
	s.save(10)
	putBack := s.loseEveryDisk()
	s.succeed("admin", "shards", "5", "--yes")
	s.restoreAfterLoss(backup)
	s.succeed("admin", "acknowledge", "--yes")
	putBack()
	s.awaitLines(client.SearchRequest{Query: "line"}, s.saved, api.Complete)
	s.WaitHealthy()
	s.awaitCopiesBack(search, len(saved))
	s.expectFoundAndCounted(search, 2*len(saved)) // once in each dataset
}

// awaitCopiesBack waits until every shard has copied the saved lines from the disk that was put back. Each does so in its own time,
// and their loss was acknowledged, so a complete answer may lack them meanwhile. It may never lack a restored line.
func (s *shard) awaitCopiesBack(search client.SearchRequest, saved int) {
	s.t.Helper()
	clustertest.Eventually(s.t, "the lines of the disk that was put back", func() error {
		counts, err := s.Client().Stats(s.t.Context(), client.StatsRequest{Query: search.Query + " | stats count() by dataset", To: search.To, Timeout: search.Timeout})
		if err != nil || slices.ContainsFunc(counts.Rows, func(r api.Row) bool { return *r.Values["count()"] > float64(saved) }) {
			s.t.Fatalf("%d lines in each dataset are counted as %+v: %v", saved, counts, err)
		}
		lines, summary, err := s.Client().SearchAll(s.t.Context(), search)
		found := map[string]int{}
		for _, l := range lines {
			found[l.Dataset]++
		}
		if err != nil || found["restored"] != saved || found["default"] > saved {
			s.t.Fatalf("of %d lines in each dataset, %v are found: %+v, %v", saved, found, summary, err)
		}
		if found["default"] < saved {
			return fmt.Errorf("%d of %d are back", found["default"], saved)
		}
		return nil
	})
}

func (s *shard) expectFoundAndCounted(search client.SearchRequest, want int) {
	s.t.Helper()
	lines, _, err := s.Client().SearchAll(s.t.Context(), search)
	if err != nil || len(lines) != want {
		s.t.Fatalf("%d of %d lines are found: %v", len(lines), want, err)
	}
	count, err := s.Client().Count(s.t.Context(), client.CountRequest{Query: search.Query, From: search.From, To: search.To, Timeout: search.Timeout})
	if err != nil || count.Total != int64(want) {
		s.t.Errorf("%d lines are counted as %+v: %v", want, count, err)
	}
}
