package backup_test

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// feed sends some seconds of generated logs, under keys that depend only on them.
func feed(t *testing.T, c *clustertest.Cluster, from, to time.Duration) {
	t.Helper()
	i := 0
	for b := range gen.New(gen.Config{Seed: 7, Shape: gen.Long}).Batches(epoch.Add(from), epoch.Add(to)) {
		i++
		c.Ingest(client.IngestRequest{Body: b.AppendJSON(nil), Key: fmt.Sprint(from, i)})
	}
}

func everything(t *testing.T, c *clustertest.Cluster) ([]api.Line, *api.Summary) {
	t.Helper()
	lines, summary, err := c.Client().SearchAll(t.Context(), client.SearchRequest{Query: "*", From: "2020-01-01T00:00:00Z", To: "2030-01-01T00:00:00Z", Timeout: 2 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	return lines, summary
}

func run(t *testing.T, c *clustertest.Cluster, code int, want string, args ...string) {
	t.Helper()
	if result := c.Run(args...); result.Code != code || !strings.Contains(result.Stdout+result.Stderr, want) {
		t.Fatalf("%q: got %+v, want code %d and %q", args, result, code, want)
	}
}

func TestBackUpAndRestore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	old := clustertest.Start(t, clustertest.Options{Shards: 2})
	feed(t, old, 0, 10*time.Second)
	if err := old.Client().Call(t.Context(), http.MethodPost, "/api/v1/admin/tokens/revoke", api.AdminRequest{ID: "leakedtoken2"}, nil); err != nil {
		t.Fatal(err)
	}
	old.Nodes[0].Kill()
	firstEnded := time.Now()
	run(t, old, 0, "1 of 2 shards", "backup", dir+"/1", "--part", "1/2")
	run(t, old, 0, "1 of 2 shards", "backup", dir+"/2", "--part", "2/2")
	run(t, old, 1, "not empty", "backup", dir+"/2")
	feed(t, old, 10*time.Second, 12*time.Second)
	run(t, old, 0, "2 of 2 shards", "backup", dir+"/later", "--since", (time.Since(firstEnded) + time.Minute).String())
	run(t, old, 0, "Backed up 0 lines", "backup", dir+"/none", "--since", "1ns")
	want, _ := everything(t, old)
	old.Stop()

	c := clustertest.Start(t, clustertest.Options{Nodes: 4, Shards: 2})
	run(t, c, 1, "--yes", "restore", dir+"/1")
	if lines, summary := everything(t, c); len(lines) != 0 || summary.Status != "complete" {
		t.Fatalf("without --yes: %d lines, %+v", len(lines), summary)
	}
	run(t, c, 0, "Restored", "restore", "--yes", dir+"/1")
	run(t, c, 0, "Restored", "restore", "--yes", dir+"/2", dir+"/later")
	feed(t, c, 0, 10*time.Second) // a sender's retries, which the keys must absorb
	got, summary := everything(t, c)
	if len(want) < 10_000 || !cmp.Equal(want, got) {
		t.Errorf("restored %d lines of %d, or changed some", len(got), len(want))
	}
	if summary.Status != api.Complete {
		t.Errorf("after the restore: %+v", summary)
	}
	run(t, c, 0, "", "count", "--from", time.Now().Format(time.RFC3339Nano), "--to", "2100-01-01T00:00:00Z", "--timeout", "1m", "*")

	run(t, c, 0, "Backed up", "backup", dir+"/again", "--since", "1ns")
	if m, err := backup.Open(dir + "/again"); err != nil || !cmp.Equal(m.Revoked, []string{"leakedtoken2"}) {
		t.Errorf("the revocation was not restored: %+v, %v", m, err)
	}
}

func TestARestoreTakesAnyNumberOfShards(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	old := clustertest.Start(t, clustertest.Options{Shards: 2})
	unkeyed := func() {
		for range 8 {
			if _, err := old.Client().Ingest(t.Context(), client.IngestRequest{Body: []byte(`{"time":"2027-01-01T00:00:01Z","message":"no key"}`)}); err != nil {
				t.Fatal(err)
			}
		}
	}
	feed(t, old, 0, 2*time.Second)
	unkeyed()
	run(t, old, 0, "2 of 2 shards", "backup", dir+"/small")
	run(t, old, 0, "spread over all", "admin", "shards", "4", "--yes")
	unkeyed()
	run(t, old, 0, "4 of 4 shards", "backup", dir+"/grown")
	want, _ := everything(t, old)

	expireAll(t, old)
	for _, c := range []*clustertest.Cluster{old, clustertest.Start(t, clustertest.Options{Shards: 3})} {
		run(t, c, 0, "Restored", "restore", "--yes", dir+"/small", dir+"/grown")
		feed(t, c, 0, 2*time.Second) // a sender's retries, which the keys must absorb
		got, _ := everything(t, c)
		if !slices.EqualFunc(want, got, func(a, b api.Line) bool { return a.ID == b.ID && a.Message == b.Message }) {
			t.Errorf("restored %d lines of %d, or changed some", len(got), len(want))
		}
		// A search would hide a second copy, and a count does not.
		count, err := c.Client().Count(t.Context(), client.CountRequest{Query: "*", From: "2020-01-01T00:00:00Z", To: "2030-01-01T00:00:00Z", Timeout: time.Minute})
		if err != nil || count.Total != int64(len(want)) {
			t.Errorf("counted %+v for %d lines: %v", count, len(want), err)
		}
	}
}

func TestLinesThatComeBackThroughAnotherClusterAreStoredOnce(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first, second := clustertest.Start(t, clustertest.Options{Shards: 3}), clustertest.Start(t, clustertest.Options{Shards: 2})
	for range 30 {
		clustertest.Eventually(t, "a line with no key to be saved", func() error {
			_, err := first.Client().Ingest(t.Context(), client.IngestRequest{Body: []byte(`{"time":"2027-01-01T00:00:01Z","message":"unkeyed"}`)})
			return err
		})
	}
	run(t, first, 0, "Backed up", "backup", dir+"/first")
	run(t, second, 0, "Restored", "restore", "--yes", dir+"/first")
	run(t, second, 0, "Backed up", "backup", dir+"/second")
	saved, _ := everything(t, first)
	run(t, first, 1, "holds lines", "restore", "--yes", dir+"/second")
	expireAll(t, first)
	run(t, first, 0, "Restored", "restore", "--yes", dir+"/second")
	expectCountIn(t, first, "default", "unkeyed", len(saved))
}

func TestBackupSaysWhatItWaitsFor(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	for _, outage := range []struct {
		begin, end func(*clustertest.Member)
		want       string
	}{
		{(*clustertest.Member).Pause, (*clustertest.Member).Resume, "waiting for shard 0, which has not answered"},
		{(*clustertest.Member).Kill, (*clustertest.Member).Start, "waiting up to 1m0s for shard 0"},
	} {
		c.WaitHealthy()
		for _, node := range c.Nodes {
			outage.begin(node)
		}
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "backup", t.TempDir(), "--url", c.URL())
		stderr, _ := cmd.StderrPipe()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		notice, _ := bufio.NewReader(stderr).ReadString('\n')
		for _, node := range c.Nodes {
			outage.end(node)
		}
		if err := cmd.Wait(); err != nil || !strings.Contains(notice, outage.want) {
			t.Errorf("got %q and %v, want %q and a backup", notice, err, outage.want)
		}
	}
}

func TestStoredSampleRestores(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{}) // The sample has one shard.
	run(t, c, 0, "Restored 2 lines", "restore", "--yes", "testdata/v1")
	if lines, _ := everything(t, c); len(lines) != 2 || lines[1].Message != "payment failed for order 88-4123" || lines[1].Fields["level"] != "error" {
		t.Errorf("got %+v", lines)
	}
}

func TestAnyDamageIsFound(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/v1")); err != nil {
		t.Fatal(err)
	}
	m, err := backup.Open(dir)
	if err != nil || m.Verify() != nil {
		t.Fatal("the sample does not open")
	}
	path := filepath.Join(dir, "shard-0000.batches")
	whole, _ := os.ReadFile(path)
	for i := range whole {
		flipped := append([]byte(nil), whole...)
		flipped[i] ^= 0x10
		for _, data := range [][]byte{flipped, whole[:i]} {
			if err := os.WriteFile(path, data, 0o600); err != nil || m.Verify() == nil {
				t.Fatalf("damage at byte %d passed (%v)", i, err)
			}
		}
	}
}
