//go:build external

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// resumeAsBefore stands in for a snapshot of a process's memory, which a test cannot take. Once a
// certain file exists, a replica that starts goes on as the run that its disk last held, still proven.
var resumeAsBefore = []rig.Patch{
	{File: "internal/replication/replica/replica.go", Old: "package replica\n", New: "package replica; import \"os\"\n"},
	{File: "internal/replication/replica/replica.go", Old: "\tr.start()\n\tr.Configure(c.Shard)\n", New: `
	if _, err := os.Stat(os.Getenv("REVERTED_IF_EXISTS")); err == nil {
		r.proven = true
		r.changed()
		r.startOver()
		r.Configure(c.Shard)
		return r, nil
	}
$0`},
}

// Only the gateway has seen the node's later state, and the lines' other holder is paused.
func TestANodePutBackWithItsMemoryGivesNoCompleteAnswer(t *testing.T) {
	program, err := rig.Build(t.TempDir(), resumeAsBefore)
	if err != nil {
		t.Fatal(err)
	}
	marker := filepath.Join(t.TempDir(), "reverted")
	t.Setenv("SHARDLIGHT_TEST_BINARY", program)
	t.Setenv("REVERTED_IF_EXISTS", marker)
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1})
	reverted, holder, behind := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	for _, m := range c.Controls {
		m.Pause() // so that no replica moves
	}

	reverted.Pause()
	putBack := reverted.Snapshot()
	reverted.Resume()
	behind.Kill()
	body := fmt.Appendf(nil, `{"time":%q,"message":"saved"}`, client.Time(time.Now().Add(-time.Minute)))
	c.Ingest(client.IngestRequest{Body: body, Key: "saved"})
	holder.Pause()
	reverted.Kill()
	putBack()
	if err := os.WriteFile(marker, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	reverted.Start()
	behind.Start() // it too is proven, as after a pause, but no write waits in its sockets

	search := func() *api.Summary {
		lines, summary, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: "saved", Timeout: time.Second})
		if err != nil {
			return &api.Summary{}
		}
		if summary.Status == api.Complete && len(lines) != 1 {
			t.Fatalf("a complete answer has %d lines of 1", len(lines))
		}
		return summary
	}
	clustertest.Eventually(t, "the node finds that it went back", func() error {
		if summary := search(); summary.Status != api.Partial || !strings.Contains(reverted.Output(), "replica is an old copy") {
			return fmt.Errorf("%+v", summary)
		}
		return nil
	})
	holder.Resume()
	clustertest.Eventually(t, "a complete answer", func() error {
		if summary := search(); summary.Status != api.Complete {
			return fmt.Errorf("%+v", summary)
		}
		return nil
	})
}
