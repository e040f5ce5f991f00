package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAResendOfColdLinesIsStoredOnceAcrossAChangeOfRules(t *testing.T) {
	t.Parallel()
	url, file := "file://"+t.TempDir(), filepath.Join(t.TempDir(), "settings.yaml")
	request := client.IngestRequest{Body: fmt.Appendf(nil, `{"time":%q,"message":"kept"}`, client.Time(time.Now().Add(-time.Minute))), Key: "key"}
	search := client.SearchRequest{Query: "kept", Timeout: time.Minute}
	resendUnder := func(s *shard, match string) {
		t.Helper()
		if err := os.WriteFile(file, fmt.Appendf(nil, "archive: {url: %q, durable: true}\nrules: [{match: %s, drop: true}]\n", url, match), 0o600); err != nil {
			t.Fatal(err)
		}
		s.succeed("admin", "apply", file, "--yes")
		s.succeed("admin", "flush")
		s.Ingest(request)
		s.expectFoundAndCounted(search, 1)
	}
	old := &shard{Cluster: clustertest.Start(t, clustertest.Options{Shards: 1}), t: t}
	old.Ingest(request)
	resendUnder(old, "noise") // The line is hot, so this holds.
	old.Stop()
	s := &shard{Cluster: clustertest.Start(t, clustertest.Options{Shards: 1}), t: t}
	s.succeed("admin", "recover", url, "--yes")
	s.WaitHealthy()
	s.succeed("admin", "acknowledge", "--yes")
	s.awaitLines(search, 1, api.Complete)
	resendUnder(s, "chatter")
}

func TestARecoveredClusterKnowsARetryThatIsDatedAhead(t *testing.T) {
	t.Parallel()
	url, file := "file://"+t.TempDir(), filepath.Join(t.TempDir(), "settings.yaml")
	request := client.IngestRequest{Body: fmt.Appendf(nil, `{"time":%q,"message":"kept"}`, client.Time(time.Now().Add(20*time.Minute))), Key: "key"}
	search := client.SearchRequest{Query: "kept", To: client.Time(time.Now().Add(time.Hour)), Timeout: time.Minute}
	if err := os.WriteFile(file, fmt.Appendf(nil, "archive: {url: %q, durable: true}\nrules: [{match: noise, drop: true}]\n", url), 0o600); err != nil {
		t.Fatal(err)
	}
	old := &shard{Cluster: clustertest.Start(t, clustertest.Options{Shards: 1}), t: t}
	old.Ingest(request)
	old.succeed("admin", "apply", file, "--yes")
	old.succeed("admin", "flush")
	old.Stop()
	s := &shard{Cluster: clustertest.Start(t, clustertest.Options{Shards: 1}), t: t}
	s.succeed("admin", "recover", url, "--yes")
	s.WaitHealthy()
	s.succeed("admin", "acknowledge", "--yes")
	s.awaitLines(search, 1, api.Complete)
	s.Ingest(request)
	s.expectFoundAndCounted(search, 1)
}
