package node_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestADiskThatIsPutBackAfterASuccessorsBackupDoublesNoCount(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 2})
	s := &shard{Cluster: c, t: t, a: c.Nodes[0], b: c.Nodes[1], c: c.Nodes[2], start: time.Now().Add(-20 * time.Minute)}
	const requests = 40
	own, later := filepath.Join(t.TempDir(), "own"), filepath.Join(t.TempDir(), "later")
	for range requests {
		s.Ingest(client.IngestRequest{Body: []byte(`{"message":"unkeyed"}`)})
	}
	search := client.SearchRequest{Query: "unkeyed", From: client.Time(s.start), Timeout: time.Minute}
	saved, _, err := s.Client().SearchAll(t.Context(), search)
	if err != nil || len(saved) < requests { // more, if a request was retried
		t.Fatalf("%d of %d lines were saved: %v", len(saved), requests, err)
	}
	s.succeed("backup", own)
	successor := &shard{Cluster: clustertest.Start(t, clustertest.Options{Shards: 1}), t: t}
	successor.succeed("restore", "--yes", own)
	successor.succeed("backup", later)
	successor.Stop()
	s.save(10)
	putBack := s.loseEveryDisk()
	s.restoreAfterLoss(later)
	s.succeed("admin", "acknowledge", "--yes")
	putBack()
	s.awaitLines(client.SearchRequest{Query: "line"}, s.saved, api.Complete)
	s.WaitHealthy()
	s.awaitCopiesBack(search, len(saved))
	s.expectFoundAndCounted(search, 2*len(saved)) // once in each dataset
}

// restoreAfterLoss expects the cluster, though empty, to take a backup only into a dataset of its own.
func (s *shard) restoreAfterLoss(backup string) {
	s.t.Helper()
	if r := s.Run("restore", "--yes", backup); r.Code != 1 || !strings.Contains(r.Stderr, "has lost lines") {
		s.t.Fatalf("%+v", r)
	}
	s.SetDatasets("restored")
	s.succeed("restore", "--yes", "--into", "restored", backup)
}
