package backup_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestARemotePlaceIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	for place, refused := range map[string]bool{
		"s3://bucket/x": true, "gs://bucket": true, "file:///x": true, "ops@vault:x": true, "vault:/x": true, "vault:x": true,
		"10.0.0.5:/backups": true, "[fd00::5]:/backups": true, "nas:2027-01-07": true, "nas2:2027-01-07": true,
		"./s3://bucket/x": false, "2027-01-06T10:00:00": false, "logs-10:00": false, "2027.01.07.17:14": false,
	} {
		cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "backup", place, "--url", c.URL())
		cmd.Dir = t.TempDir()
		out, err := cmd.CombinedOutput()
		made, _ := os.ReadDir(cmd.Dir)
		if refused != (err != nil) || refused != (len(made) == 0) || refused != strings.Contains(string(out), "local directory") {
			t.Errorf("%s: got %v and %q, and it made %v", place, err, out, made)
		}
	}
}

func TestAGapBetweenBackupsIsRefused(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	send(t, c, "first")
	run(t, c, 0, "Backed up 100 lines", "backup", dir+"/full")
	send(t, c, "second")
	run(t, c, 0, "Backed up 0 lines", "backup", dir+"/short", "--since", "1ns")
	run(t, c, 0, "Backed up 200 lines", "backup", dir+"/long", "--since", "1h")

	run(t, c, 1, "there is a gap", "restore", "--check", dir+"/full", dir+"/short")
	run(t, c, 1, "there is a gap", "restore", "--yes", dir+"/short", dir+"/full")
	c.SetDatasets("old")
	run(t, c, 0, "there is a gap", "restore", "--yes", "--into", "old", "--allow-gaps", dir+"/full", dir+"/short")
	if result := c.Run("restore", "--check", dir+"/full", dir+"/long"); result.Code != 0 || result.Stderr != "" {
		t.Errorf("backups that overlap: %+v", result)
	}
}

func TestRestoredLinesAreInTheNextBackup(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1})
	run(t, c, 1, "unfinished", "restore", "--yes", "testdata/v1", "--url", breakOff(t, c, "/finish", 0))
	run(t, c, 0, "Backed up 2 lines", "backup", dir+"/during", "--since", "1ns")
	run(t, c, 0, "Restored 2 lines", "restore", "--yes", "testdata/v1")
	run(t, c, 0, "Backed up 2 lines", "backup", dir+"/after", "--since", "1h")
	clustertest.Eventually(t, "a later backup to leave them out", func() error {
		if result := c.Run("backup", t.TempDir(), "--since", "1ns"); !strings.Contains(result.Stdout, "Backed up 0 lines") {
			return fmt.Errorf("got %+v", result)
		}
		return nil
	})

	loseEveryDisk(t, c)
	acknowledgeSoon(t, c)
	run(t, c, 0, "Restored 2 lines", "restore", "--yes", "testdata/v1")
	before := time.Now()
	c.Nodes[0].Stop()
	c.Nodes[0].Start() // which may be on a disk that has lost lines
	clustertest.Eventually(t, "a backup after a restart to read the shard whole", func() error {
		if result := c.Run("backup", t.TempDir(), "--since", time.Since(before).String()); !strings.Contains(result.Stdout, "Backed up 2 lines") {
			return fmt.Errorf("got %+v", result)
		}
		return nil
	})
}

func TestCover(t *testing.T) {
	// Times are in hours, and a since of 0 is a full backup.
	of := func(since, started float64, shards ...backup.ShardFile) *backup.Manifest {
		m := &backup.Manifest{Cluster: "a", Shards: 2, Started: epoch.Add(time.Duration(started * float64(time.Hour))), Files: shards}
		if since != 0 {
			m.Since = epoch.Add(time.Duration(since * float64(time.Hour)))
		}
		if shards == nil {
			m.Files = []backup.ShardFile{{Shard: 0}, {Shard: 1}}
		}
		return m
	}
	expect := func(gap, note string, backups ...*backup.Manifest) {
		t.Helper()
		got := backup.Cover(backups)
		for i, sentences := range [][]string{got.Gaps, got.Notes} {
			want := []string{gap, note}[i]
			if len(sentences) != min(len(want), 1) || !strings.Contains(fmt.Sprint(sentences), want) {
				t.Errorf("got %q, want %q", sentences, want)
			}
		}
	}
	expect("", "", of(0, 1))
	expect("", "", of(4, 6), of(0, 3), of(2, 5))
	expect("", "", of(0, 1), of(2, 3), of(0, 4)) // a later full backup fills the gap
	expect("", "", of(0, 1, backup.ShardFile{Shard: 0}), of(0, 2, backup.ShardFile{Shard: 1}))
	expect("Every shard: there is a gap of 1h0m0s", "", of(0, 1), of(2, 3))
	expect("Shard 1: there is a gap", "", of(0, 2), of(1, 4, backup.ShardFile{Shard: 0}), of(3, 5))
	expect("", "Shard 1: in none", of(0, 1, backup.ShardFile{Shard: 0}))
	expect("", "no full backup", of(1, 2))
	expect("", "overlap by only", of(0, 1), of(1, 2))

	first, second := backup.ShardFile{Shard: 0}, backup.ShardFile{Shard: 1}
	expect("", "", of(0, 24), of(23, 48, first), of(23, 50, second))
	expect("", "", of(0, 24, first), of(0, 26, second), of(23, 50, first), of(25, 48, second))
	expect("", "", of(0, 24, first), of(0, 26, second), of(0, 26, second))
	expect("", "Shard 1: in none of the latest", of(0, 24), of(23, 48, first))
	expect("", "Shard 1: in none of the latest", of(0, 24, first), of(0, 26, second), of(23, 48, first))
	expect("", "", of(0, 24, first), of(0, 40, second), of(23, 48, first), of(39, 64, second))
	expect("", "", of(0, 24), of(23, 25, first), of(23, 28, second))
	expect("", "Shard 0: in none of the latest", of(0, 24, first), of(0, 40, second), of(39, 64, second))
	expect("", "Shard 1: in none of the latest", of(0, 24), of(23, 48, first), of(23, 50, second), of(47, 72, first))
	beforeGrowth := of(0, 24, first)
	beforeGrowth.Shards = 1
	expect("", "", beforeGrowth, of(23, 48))
	expect("", "Shard 1: in none of the latest", beforeGrowth, of(23, 48, first))

	expired := func(hours time.Duration, m *backup.Manifest) *backup.Manifest {
		m.Horizon = epoch.Add(hours * time.Hour).UnixNano()
		return m
	}
	expect("", "", expired(10, of(0, 24)), expired(24, of(23, 48)))
	expect("", "", of(0, 24), expired(30, of(22, 48)), of(23, 31)) // the third has those lines
	expect("", "had passed the retention", of(0, 24), expired(30, of(23, 48)))
	expect("", "had passed the retention", expired(10, of(0, 24)), expired(30, of(0, 48)))
}

func TestACheckNamesLinesThatExpiredBetweenTwoBackups(t *testing.T) {
	t.Parallel()
	full, next := t.TempDir(), t.TempDir()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	run(t, c, 0, "Backed up", "backup", full)
	send(t, c, "between")
	run(t, c, 0, "kept", "admin", "retention", "1s", "--yes")
	awaitLines(t, c, 0)
	run(t, c, 0, "kept", "admin", "retention", "14d")
	run(t, c, 0, "Backed up 0 lines", "backup", next, "--since", "25h")
	run(t, c, 0, "had passed the retention", "restore", "--check", full, next)
}

// interruptBackup leaves a backup that has only the second of two shards.
func interruptBackup(t *testing.T, c *clustertest.Cluster, dir string) {
	down := c.WaitHealthy().Shards[0].Replicas
	for _, name := range down {
		c.Member(name).Kill()
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	cmd := exec.CommandContext(ctx, clustertest.Binary(t), "backup", dir, "--url", c.URL())
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	clustertest.Eventually(t, "shard 1 to be finished", func() error {
		var m backup.Manifest
		data, _ := os.ReadFile(filepath.Join(dir, "unfinished.json"))
		if json.Unmarshal(data, &m) != nil || len(m.Files) != 1 {
			return errors.New("it is not on record")
		}
		return nil
	})
	interrupt()
	_ = cmd.Wait() // it was killed
	run(t, c, 1, "not a finished backup", "restore", "--check", dir)
	for _, name := range down {
		c.Member(name).Start()
	}
}

func TestAResumedBackupLacksTheLinesThatWereDeletedMeanwhile(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "backup")
	c := clustertest.Start(t, clustertest.Options{Nodes: 6, Shards: 2, InMemory: true})
	feed(t, c, 0, time.Second)
	interruptBackup(t, c, dir)
	clustertest.Eventually(t, "the delete", func() error {
		if r := c.Run("admin", "delete", "*", "--from", "2000-01-01", "--to", "2100-01-01", "--yes"); r.Code != 0 {
			return errors.New(r.Stderr)
		}
		return nil
	})
	run(t, c, 0, "Backed up 0 lines", "backup", dir)
}

func TestAnInterruptedBackupResumes(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "backup")
	c := clustertest.Start(t, clustertest.Options{Nodes: 6, Shards: 2, InMemory: true})
	feed(t, c, 0, time.Second)
	want, _ := everything(t, c)
	interruptBackup(t, c, dir)

	// With shard 1 out of reach, only the file that is already there can supply it.
	resume := c.PauseShard(1)
	run(t, c, 1, "another --since", "backup", dir, "--since", "1h")
	run(t, c, 0, fmt.Sprintf("Backed up %d lines", len(want)), "backup", dir)
	resume()
	c.Stop()

	c = clustertest.Start(t, clustertest.Options{Shards: 2})
	run(t, c, 0, "Restored", "restore", "--yes", dir)
	if got, _ := everything(t, c); len(want) == 0 || !cmp.Equal(want, got) {
		t.Errorf("restored %d lines of %d, or changed some", len(got), len(want))
	}
}
