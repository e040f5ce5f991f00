//go:build external

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAnOldArchiveOpensWhole(t *testing.T) { forEach(t, withArchives, openArchive) }

func openArchive(t *testing.T, old string) {
	dir := filepath.Join(t.TempDir(), "archive")
	c := clustertest.Start(t, clustertest.Options{Shards: 1, Program: old, InMemory: true})
	settings := fmt.Sprintf("archive: {url: %q, durable: true}\ndatasets: {default: {retention: off, hot: 1s}}", "file://"+dir)
	run(t, c, "admin", "apply", fileWith(t, settings), "--yes")
	sent := fill(t, c)
	want := read(t, c)
	if want.lines != sent {
		t.Fatalf("the old release has %d of %d lines", want.lines, sent)
	}
	run(t, c, "admin", "flush")
	c.WaitFor("lines to go cold", func(s *api.Cluster) bool { return len(s.Datasets) > 0 && s.Datasets[0].ColdLines > 0 })
	c.Stop()

	// A new cluster takes over a copy of the archive, as the old release left it.
	copied := t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	recovered := clustertest.Start(t, clustertest.Options{Shards: 1, InMemory: true})
	run(t, recovered, "admin", "recover", "file://"+copied, "--yes")
	run(t, recovered, "admin", "acknowledge", "--yes")
	if got := read(t, recovered); got != want {
		t.Errorf("the recovered cluster holds %+v, and not %+v", got, want)
	}
	recovered.Stop()

	c.Up.Argv[0] = clustertest.Binary(t)
	c.Reopen()
	c.WaitHealthy()
	if got := read(t, c); got != want {
		t.Errorf("the upgraded cluster holds %+v, and not %+v", got, want)
	}
	c.Save(clustertest.Record{"time": time.Now(), "message": "after the upgrade"})
	run(t, c, "admin", "flush")
}
