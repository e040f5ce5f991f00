package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func deleteSoon(t *testing.T, c *clustertest.Cluster, query string, flags ...string) {
	t.Helper()
	clustertest.Eventually(t, "the delete", func() error {
		if r := c.Run(slices.Concat([]string{"admin", "delete", query}, anyTime, flags)...); r.Code != 0 {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

// acknowledgeSoon waits out the refusal of a shard that is forming.
func acknowledgeSoon(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	clustertest.Eventually(t, "the acknowledgement", func() error {
		r := c.Run("admin", "acknowledge", "--yes")
		if strings.Contains(r.Stderr, "out of service or changing") {
			return fmt.Errorf("%+v", r)
		}
		if r.Code != 0 || !strings.Contains(r.Stdout+r.Stderr, "Acknowledged") {
			t.Fatalf("got %+v", r)
		}
		return nil
	})
}

// loseEveryDisk accepts the loss of all the cluster's lines.
func loseEveryDisk(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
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
}

// rebuilt returns a new cluster that has a backup's lines.
func rebuilt(t *testing.T, backup string) *clustertest.Cluster {
	t.Helper()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, c, 0, "Restored", "restore", "--yes", backup)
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

	loseEveryDisk(t, c)
	run(t, c, 0, "Shard 0 may lack saved lines, and so may this backup", "backup", t.TempDir())
	run(t, c, 1, "has lost lines", "restore", "--yes", scrubbed)
	c.SetDatasets("scrubbed", "whole")
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", "--into", "scrubbed", scrubbed)
	run(t, c, 0, "Restored 200 lines", "restore", "--yes", "--into", "whole", whole)
	expectCount(t, c, "orders", 100)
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
	mark(t, c)() // so its horizon is past the backup's lines
	for range 2 {
		run(t, c, 0, "Restored 100 lines", "restore", "--yes", dir)
	}
}

// Its lines were not in the cluster when it deleted, or had arrived anew.
func TestADeleteKeepsNoOtherClustersLinesOut(t *testing.T) {
	t.Parallel()
	early, late := t.TempDir(), t.TempDir()
	first := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, first, "early")
	run(t, first, 0, "Backed up 100 lines", "backup", early)
	send(t, first, "late")
	run(t, first, 0, "Backed up 200 lines", "backup", late)
	first.Stop()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	mark(t, c)()
	deleteSoon(t, c, "other")
	run(t, c, 0, "100 lines had passed the retention", "restore", "--yes", early)
	send(t, c, "another")
	deleteSoon(t, c, "another")
	run(t, c, 0, "Restored 200 lines", "restore", "--yes", late)
	expectCount(t, c, "early", 100)
	expectCount(t, c, "late", 100)
}

func TestABackupsDeleteKeepsNoExpiredLineOut(t *testing.T) {
	t.Parallel()
	own, foreign := t.TempDir(), t.TempDir()
	other := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, other, "secret")
	deleteSoon(t, other, "secret")
	run(t, other, 0, "Backed up 0 lines", "backup", foreign)
	other.Stop()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "own")
	run(t, c, 0, "Backed up 100 lines", "backup", own)
	expireAll(t, c)
	run(t, c, 0, "Restored 0 lines", "restore", "--yes", foreign)
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", own)
	expectCount(t, c, "own", 100)
}

func TestARestoreCountsNoDeletedLine(t *testing.T) {
	t.Parallel()
	older, later := t.TempDir(), t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 2})
	send(t, c, "first")
	send(t, c, "second")
	run(t, c, 0, "Backed up 200 lines", "backup", older)
	deleteSoon(t, c, "7")
	run(t, c, 0, "Backed up 198 lines", "backup", later)
	deleteSoon(t, c, "second")
	for dir, deleted := range map[string]int{older: 101, later: 99} {
		expireAll(t, c)
		r := c.Run("restore", "--yes", dir)
		for _, want := range []string{"Restored 99 lines", fmt.Sprintf("Another %d lines", deleted), "\n99 lines had passed the retention"} {
			if !strings.Contains(r.Stdout, want) {
				t.Errorf("got %+v, want %q", r, want)
			}
		}
		expectCount(t, c, "*", 99)
	}
}

// The first cluster gets lines with earlier arrivals after its first backup.
func TestADeleteKeepsOutNoLineThatABackupLacked(t *testing.T) {
	t.Parallel()
	side, monday, tuesday := t.TempDir(), t.TempDir(), t.TempDir()
	first, other := clustertest.Start(t, clustertest.Options{Shards: 1}), clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, first, "early")
	send(t, other, "between")
	run(t, other, 0, "Backed up 100 lines", "backup", side)
	other.Stop()
	send(t, first, "late")
	run(t, first, 0, "Backed up 200 lines", "backup", monday)
	first.SetDatasets("side")
	run(t, first, 0, "Restored 100 lines", "restore", "--yes", "--into", "side", side)
	run(t, first, 0, "Backed up 300 lines", "backup", tuesday)
	first.Stop()
	c := rebuilt(t, monday)
	c.SetDatasets("side")
	mark(t, c)()
	deleteSoon(t, c, "early OR late")
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", tuesday)
	expectCount(t, c, "*", 100)
	expectCount(t, c, "between", 100)
}

// liveAtADelete returns a cluster whose lines have expired, come back from its own backup, and outlived a delete.
// They first came from the foreign backup, and arrived anew then.
func liveAtADelete(t *testing.T) (c *clustertest.Cluster, foreign, own string) {
	t.Helper()
	foreign, own = t.TempDir(), t.TempDir()
	first := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, first, "kept")
	run(t, first, 0, "Backed up 100 lines", "backup", foreign)
	first.Stop()
	c = clustertest.Start(t, clustertest.Options{Shards: 1})
	mark(t, c)()
	run(t, c, 0, "100 lines had passed the retention", "restore", "--yes", foreign)
	run(t, c, 0, "Backed up 100 lines", "backup", own)
	expireAll(t, c)
	run(t, c, 0, "100 lines had passed the retention", "restore", "--yes", own)
	deleteSoon(t, c, "other")
	expectCount(t, c, "kept", 100)
	return c, foreign, own
}

func TestLinesThatWereLiveAtADeleteComeFromAPredecessorsBackup(t *testing.T) {
	t.Parallel()
	c, foreign, _ := liveAtADelete(t)
	expireAll(t, c)
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", foreign)
}

func TestLinesThatWereLiveAtADeleteComeFromTheClustersOwnBackup(t *testing.T) {
	t.Parallel()
	c, _, own := liveAtADelete(t)
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", own)
	deleteSoon(t, c, "7")
	mark(t, c)()
	run(t, c, 0, "Restored 99 lines", "restore", "--yes", own)
	expectCount(t, c, "kept", 99)
}

func TestALineThatWasLostAtADeleteStaysDeleted(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1})
	send(t, c, "secret")
	run(t, c, 0, "Backed up 100 lines", "backup", dir)
	expireAll(t, c)
	run(t, c, 0, "100 lines had passed the retention", "restore", "--yes", dir)
	loseEveryDisk(t, c)
	acknowledgeSoon(t, c)
	deleteSoon(t, c, "secret")
	run(t, c, 0, "Restored", "restore", "--yes", dir)
	expectCount(t, c, "secret", 0)
}

func TestLinesThatWereSentAgainBeforeADeleteComeFromTheClustersOwnBackup(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "kept")
	run(t, c, 0, "Backed up 100 lines", "backup", dir)
	mark(t, c)()
	send(t, c, "kept")
	deleteSoon(t, c, "other")
	c.SetDatasets("old")
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", "--into", "old", dir)
	expectCountIn(t, c, "old", "kept", 100)
}

// The two backups have the same lines, and the first cluster's says nothing of its successor.
func TestLinesThatWereLiveAtADeleteComeFromASuccessorsBackup(t *testing.T) {
	t.Parallel()
	older, later := t.TempDir(), t.TempDir()
	first := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, first, "kept")
	run(t, first, 0, "Backed up 100 lines", "backup", older)
	first.Stop()
	second := rebuilt(t, older)
	run(t, second, 0, "Backed up 100 lines", "backup", later)
	second.Stop()
	c := rebuilt(t, later)
	expireAll(t, c)
	run(t, c, 0, "had passed the retention", "restore", "--yes", older)
	deleteSoon(t, c, "other")
	expectCount(t, c, "kept", 100)
	expireAll(t, c)
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", later)
}

func TestASecondRestoreClaimsNoNewAge(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "kept")
	run(t, c, 0, "Backed up 100 lines", "backup", dir)
	expireAll(t, c)
	run(t, c, 0, "counts from when they were first restored", "restore", "--yes", dir)
	expireUpTo := mark(t, c)
	run(t, c, 0, "counts from when they were first restored", "restore", "--yes", dir)
	expireUpTo()
	awaitLines(t, c, 0)
}

// deletedAfterAnUnrelatedRestore returns a cluster in which the foreign backup's lines expired, and never came back before a delete.
func deletedAfterAnUnrelatedRestore(t *testing.T, flags ...string) (c *clustertest.Cluster, foreign string) {
	t.Helper()
	foreign, own := t.TempDir(), t.TempDir()
	first := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, first, "secret")
	run(t, first, 0, "Backed up 100 lines", "backup", foreign)
	first.Stop()
	c = rebuilt(t, foreign)
	expireAll(t, c)
	send(t, c, "own")
	run(t, c, 0, "Backed up", "backup", own)
	expireAll(t, c)
	run(t, c, 0, "had passed the retention", "restore", "--yes", own)
	deleteSoon(t, c, "secret", flags...)
	c.SetDatasets("old")
	return c, foreign
}

func TestARestoreThatMayBringBackASecretSaysSo(t *testing.T) {
	t.Parallel()
	c, foreign := deletedAfterAnUnrelatedRestore(t, "--forget-query")
	run(t, c, 0, "repeat the delete", "restore", "--yes", "--into", "old", foreign)
}

func TestAnUnrelatedRestoreBringsBackNoSecret(t *testing.T) {
	t.Parallel()
	c, foreign := deletedAfterAnUnrelatedRestore(t)
	run(t, c, 0, "Another 100 lines were deleted", "restore", "--yes", "--into", "old", foreign)
	expectCount(t, c, "secret", 0)
}

func TestASecondRestoreBringsBackNoExpiredSecret(t *testing.T) {
	t.Parallel()
	older, later := t.TempDir(), t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "secret")
	send(t, c, "expired")
	run(t, c, 0, "Backed up 200 lines", "backup", older)
	mark(t, c)()
	awaitLines(t, c, 0)
	deleteSoon(t, c, "secret")
	send(t, c, "kept")
	run(t, c, 0, "Backed up 100 lines", "backup", later)
	c.Stop()
	another := rebuilt(t, later)
	expireAll(t, another)
	for range 2 {
		run(t, another, 0, "Restored 100 lines", "restore", "--yes", older)
		expectCount(t, another, "secret", 0)
		expectCount(t, another, "expired", 100)
	}
}

// The copy's delete lists none of the original's lines, but its rule would take them.
func TestARuleFromAnotherClusterDeletesNoLineUnasked(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c, other := clustertest.Start(t, clustertest.Options{Shards: 2}), clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "orders")
	deleteSoon(t, other, "orders")
	send(t, c, "later orders")
	run(t, other, 0, "Backed up 0 lines", "backup", dir)
	other.Stop()
	run(t, c, 1, "holds lines", "restore", "--yes", dir)
	c.SetDatasets("old")
	run(t, c, 0, "Restored 0 lines", "restore", "--yes", "--into", "old", dir)
	expectCount(t, c, "orders", 200)
}

// The secret had expired at its delete, which so lists none of its lines. Only the later backup knows of that delete.
func TestAChainCannotBeSplitAcrossADelete(t *testing.T) {
	t.Parallel()
	older, later := t.TempDir(), t.TempDir()
	first := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, first, "secret")
	run(t, first, 0, "Backed up 100 lines", "backup", older)
	expireAll(t, first)
	deleteSoon(t, first, "secret")
	send(t, first, "kept")
	run(t, first, 0, "Backed up 100 lines", "backup", later)
	first.Stop()

	c := rebuilt(t, older)
	run(t, c, 1, "other deletes", "restore", "--yes", later)
	run(t, c, 1, "other deletes", "restore", "--yes", older, later)
	c.SetDatasets("old")
	run(t, c, 0, "Restored 100 lines", "restore", "--yes", "--into", "old", later)
	run(t, c, 1, "name that restore's too", "restore", "--yes", "--into", "old", older)
	run(t, c, 0, "Another 100 lines were deleted", "restore", "--yes", "--into", "old", older, later)
	expectCountIn(t, c, "old", "*", 100)
	expectCountIn(t, c, "old", "kept", 100)
}
