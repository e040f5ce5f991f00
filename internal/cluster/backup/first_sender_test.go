package backup_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestARestoreShowsOnlyOnceTheClusterHasItsDeletes(t *testing.T) {
	known.Bug(t, "bug-restore-doubles-retry-of-first-sender.md", func(t *testing.T) {
		dir := t.TempDir()
		old := clustertest.Start(t, clustertest.Options{Shards: 1})
		send(t, old, "secret")
		deleteSoon(t, old, "secret 1")
		run(t, old, 0, "Backed up", "backup", dir)
		old.Stop()
		c := clustertest.Start(t, clustertest.Options{Shards: 1})
		run(t, c, 1, "interrupted", "restore", "--yes", "--url", breakOff(t, c, "commit-deletion", 0), dir)
		if r := c.Run("status"); strings.Contains(r.Stdout, "restore is unfinished") {
			t.Error("senders may start, and their retries would not be recognised")
		}
	})
}
