package backup_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func deleteSoon(t *testing.T, c *clustertest.Cluster, query string) {
	t.Helper()
	clustertest.Eventually(t, "the delete", func() error {
		if r := c.Run(append([]string{"admin", "delete", query}, anyTime...)...); r.Code != 0 {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

// rebuilt returns a new cluster that has a backup's lines.
func rebuilt(t *testing.T, backup string) *clustertest.Cluster {
	t.Helper()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, c, 0, "Restored", "restore", "--yes", backup)
	run(t, c, 0, "Acknowledged", "admin", "acknowledge", "--yes")
	return c
}

func TestARestoreDeletesNoLostLineUnasked(t *testing.T) {
	t.Parallel()
	whole, scrubbed := t.TempDir(), t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1})
	send(t, c, "audit")
	send(t, c, "orders")
	run(t, c, 0, "Backed up 200 lines", "backup", whole)
	scratch := rebuilt(t, whole)
	deleteSoon(t, scratch, "orders")
	run(t, scratch, 0, "Backed up 100 lines", "backup", scrubbed)
	scratch.Stop()

	clustertest.KillAll(c.Nodes)
	for _, n := range c.Nodes {
		n.Wipe()
		n.Start()
	}
	clustertest.Eventually(t, "the loss", func() error {
		if r := c.Run("admin", "accept-loss", "--yes"); !strings.Contains(r.Stdout, "start over") {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	c.WaitHealthy()
	run(t, c, 1, "--apply-deletes", "restore", "--yes", scrubbed)
	run(t, c, 0, "Restored 200 lines", "restore", "--yes", whole)
	expectCount(t, c, "orders", 100)
}

func TestAPredecessorsBackupBringsBackNoExpiredSecret(t *testing.T) {
	known.Bug(t, "bug-predecessors-backup-brings-back-a-secret.md", func(t *testing.T) {
		t.Parallel()
		dir := t.TempDir()
		first := clustertest.Start(t, clustertest.Options{Shards: 1})
		send(t, first, "secret")
		run(t, first, 0, "Backed up 100 lines", "backup", dir)
		first.Stop()
		c := rebuilt(t, dir)
		mark(t, c)()
		deleteSoon(t, c, "other") // which removes the expired lines
		run(t, c, 0, "Restored all but 100 lines", "restore", "--yes", dir)
		expectCount(t, c, "secret", 0)
	})
}

func TestARestoreThatIsRunAgainLeavesOutNoLine(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, first, "kept")
	send(t, first, "other")
	deleteSoon(t, first, "other")
	run(t, first, 0, "", "backup", dir)
	first.Stop()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "own")
	mark(t, c)() // so its horizon is past the backup's lines
	for range 2 {
		run(t, c, 0, "Restored 100 lines", "restore", "--yes", "--apply-deletes", dir)
	}
}

func TestASecondRestoreBringsBackNoExpiredSecret(t *testing.T) {
	known.Bug(t, "bug-second-restore-forgets-a-delete.md", func(t *testing.T) {
		t.Parallel()
		older, later := t.TempDir(), t.TempDir()
		c := clustertest.Start(t, clustertest.Options{Shards: 1})
		send(t, c, "secret")
		run(t, c, 0, "Backed up 100 lines", "backup", older)
		mark(t, c)()
		deleteSoon(t, c, "other") // which removes the expired lines
		send(t, c, "kept")
		run(t, c, 0, "Backed up 100 lines", "backup", later)
		c.Stop()
		another := rebuilt(t, later)
		run(t, another, 0, "", "restore", "--yes", older)
		expectCount(t, another, "secret", 0)
	})
}
