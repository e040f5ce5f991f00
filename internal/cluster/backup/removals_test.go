package backup_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestARestoredClustersBackupsKnowTheRemovalsOfTheOldOne(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startWithReused(t)
	sendKeyed(t, c, "reused", "early")
	run(t, c, 0, "Backed up 1", "backup", dir+"/a1")
	c.SetDatasets("default")
	c.SetDatasets("reused")
	sendKeyed(t, c, "reused", "late")
	run(t, c, 0, "Backed up 1", "backup", dir+"/a2")
	c.Stop()

	c = startWithReused(t)
	run(t, c, 0, "Restored", "restore", "--yes", dir+"/a1", dir+"/a2")
	sendKeyed(t, c, "reused", "own") // It may arrive before the old cluster's horizon, which lay ahead.
	run(t, c, 0, "Backed up 2", "backup", dir+"/b1")
	c.Stop()

	c = startWithReused(t)
	run(t, c, 0, "Restored", "restore", "--yes", dir+"/a1", dir+"/b1")
	expectOnly(t, c, "late", "own")
}

func TestAThirdClustersBackupKnowsTheRemovalsOfTheSecond(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := startWithReused(t)
	sendKeyed(t, c, "reused", "early")
	run(t, c, 0, "Backed up 1", "backup", dir+"/a1")
	c.Stop()

	c = startWithReused(t)
	run(t, c, 0, "Restored", "restore", "--yes", dir+"/a1")
	c.SetDatasets("default")
	c.SetDatasets("reused")
	sendKeyed(t, c, "reused", "late")
	run(t, c, 0, "Backed up 1", "backup", dir+"/b1")
	c.Stop()

	c = startWithReused(t)
	run(t, c, 0, "Restored", "restore", "--yes", dir+"/b1")
	run(t, c, 0, "Backed up 1", "backup", dir+"/c1")
	c.Stop()

	c = startWithReused(t)
	run(t, c, 1, "removed one of that name", "restore", "--yes", dir+"/a1", dir+"/c1")
	run(t, c, 0, "Restored", "restore", "--yes", dir+"/b1", dir+"/c1")
	expectOnly(t, c, "late")
}

func startWithReused(t *testing.T) *clustertest.Cluster {
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.SetDatasets("reused")
	return c
}
