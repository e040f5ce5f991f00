package gateway_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/residue"
)

const archivedShards = 3

func TestAnArchiveInADirectory(t *testing.T) {
	t.Parallel()
	testArchive(t, &url.URL{Scheme: "file", Path: filepath.Join(t.TempDir(), "the logs")})
}

func TestAConfirmedChangeIsInTheArchive(t *testing.T) {
	t.Parallel()
	location := &url.URL{Scheme: "file", Path: filepath.Join(t.TempDir(), "logs")}
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	expect := func(r clustertest.Result, code int, warns bool) {
		t.Helper()
		if r.Code != code || strings.Contains(r.Stdout+r.Stderr, "would undo") != warns {
			t.Fatalf("%+v", r)
		}
	}
	rename := func(from, to string) {
		if err := os.Rename(location.Path+from, location.Path+to); err != nil {
			t.Fatal(err)
		}
	}
	applyArchive(t, c, location)
	expect(c.Run("admin", "flush"), 0, false)
	rename("", ".away")
	expect(c.Run("token", "revoke", "abcdefghijkl"), 1, true)
	expect(c.Run("admin", "retention", "30d", "--yes"), 0, true)
	rename(".away", "")
	clustertest.Eventually(t, "a change with no warning", func() error {
		if r := c.Run("admin", "retention", "40d", "--yes"); r.Code != 0 || strings.Contains(r.Stdout, "would undo") {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	clustertest.KillAll(c.Members())

	c = clustertest.Start(t, clustertest.Options{Shards: 1})
	expect(c.Run("admin", "recover", location.String(), "--yes"), 0, false)
	if got := c.Run("admin", "settings"); !strings.Contains(got.Stdout, "40d") {
		t.Errorf("%+v", got)
	}
}

func applyArchive(t *testing.T, c *clustertest.Cluster, location *url.URL) clustertest.Result {
	path := filepath.Join(t.TempDir(), "settings.yaml")
	if err := os.WriteFile(path, fmt.Appendf(nil, "archive: {url: %q}", location), 0o600); err != nil {
		t.Fatal(err)
	}
	return c.Run("admin", "apply", path, "--yes")
}

func testArchive(t *testing.T, location *url.URL) {
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: archivedShards})
	store, err := objstore.Open(location)
	if err != nil {
		t.Fatal(err)
	}
	expect := func(r clustertest.Result, code int, text string) {
		t.Helper()
		if r.Code != code || !strings.Contains(r.Stdout+r.Stderr, text) {
			t.Fatalf("want %d and %q, got %+v", code, text, r)
		}
	}
	save := func(message string) {
		for i := range 20 {
			c.Save(clustertest.Record{"message": message, "n": i, "time": time.Now().Add(-time.Minute)})
		}
	}
	save("hunter2")
	expect(c.Run("admin", "flush"), 1, "has no archive")
	expect(applyArchive(t, c, location), 0, "Applied")
	save("later")
	expect(c.Run("admin", "flush"), 0, "is in the archive")
	if lines, secrets := readArchive(t, store); lines != 40 || secrets == 0 {
		t.Fatalf("the archive has %d lines, and the secret in %d segments", lines, secrets)
	}
	c.WaitFor("the status to show it", func(c *api.Cluster) bool {
		return c.Archive != nil && c.Archive.Lines == 40 && c.Archive.LagSeconds == 0
	})

	expect(c.Run("admin", "delete", "hunter2", "--from", "1h", "--yes"), 0, "")
	if records, err := store.List(t.Context(), "deletions", ""); len(records) != 1 {
		t.Errorf("the delete has returned, and the archive has the records %q (%v)", records, err)
	}
	c.WaitFor("the lines to be erased", func(c *api.Cluster) bool { return c.Deletions != nil && c.Deletions.Erased })
	if lines, secrets := readArchive(t, store); lines != 40 || secrets != 0 {
		t.Errorf("the archive has %d lines, and the secret in %d segments", lines, secrets)
	}
	expect(applyArchive(t, clustertest.Start(t, clustertest.Options{Nodes: 3}), location), 1, "belongs to the cluster "+c.Status().ID)
}

// readArchive counts the lines in the catalogs, and the segments, listed or not, that have the secret.
func readArchive(t *testing.T, store objstore.Store) (lines int64, secrets int) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for shard := range line.ShardID(archivedShards) {
		log := catalog.NewLog(store, shard, 1)
		must(log.Follow(t.Context()))
		for _, s := range log.Segments {
			lines += s.Lines() - s.ReceiptLines()
		}
		folder := fmt.Sprintf("shards/%d/segments", shard)
		names, err := store.List(t.Context(), folder, "")
		must(err)
		for _, name := range names {
			data, err := store.Read(t.Context(), folder+"/"+name, 0, objstore.Whole)
			must(err)
			batches, err := residue.Batches("1.seg", data)
			must(err)
			if residue.Holds(batches, "hunter2") {
				secrets++
			}
		}
	}
	return lines, secrets
}
