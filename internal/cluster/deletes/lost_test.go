package deletes_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// awaitOutput runs a command until it exits with that code, and prints that text.
func awaitOutput(t *testing.T, c *clustertest.Cluster, code int, text string, args ...string) {
	t.Helper()
	clustertest.Eventually(t, text, func() error {
		if r := c.Run(args...); r.Code != code || !strings.Contains(r.Stdout+r.Stderr, text) {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

// loseEveryRecord deletes one line of two, between two backups. It then empties every disk but the gateway's, and accepts the loss.
func loseEveryRecord(t *testing.T) (c *clustertest.Cluster, before, after string) {
	t.Parallel()
	c, before, after = clustertest.Start(t, clustertest.Options{Shards: 1}), t.TempDir(), t.TempDir()
	then := time.Now().Add(-time.Minute)
	c.Save(clustertest.Record{"time": then, "message": "kept"}, clustertest.Record{"time": then, "message": "hunter2"})
	awaitOutput(t, c, 0, "Backed up 2 lines", "backup", before)
	awaitOutput(t, c, 0, "", "admin", "delete", "hunter2", "--from", "1h", "--yes")
	awaitOutput(t, c, 0, "Backed up 1 line", "backup", after)
	lost := slices.Concat(c.Nodes, c.Controls)
	clustertest.KillAll(lost)
	for _, m := range lost {
		m.Wipe()
	}
	for _, m := range c.Controls {
		m.Start()
	}
	c.WaitFor("control to get the gateway's map", func(s *api.Cluster) bool { return s.Controller != "" && len(s.Shards) > 0 })
	for _, m := range c.Nodes {
		m.Start()
	}
	awaitOutput(t, c, 0, "will start over", "admin", "accept-loss", "--yes")
	awaitOutput(t, c, 3, "No member that is up has the record", "status")
	c.SetDatasets("before", "after")
	return c, before, after
}

func expectRestored(t *testing.T, c *clustertest.Cluster, backup, into, count string) {
	t.Helper()
	awaitOutput(t, c, 0, "Restored", "restore", "--yes", "--into", into, backup)
	awaitOutput(t, c, 0, "", "admin", "acknowledge", "--yes")
	clustertest.Eventually(t, "a complete count", func() error {
		if r := c.Run("count", "*", "--from", "1h"); r.Code != 0 || r.Stdout != count+"\n" {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

func TestARestoreSuppliesARecordThatEveryMemberHasLost(t *testing.T) {
	c, _, after := loseEveryRecord(t)
	expectRestored(t, c, after, "after", "1")
	c.WaitHealthy()
}

func TestTheMetricsCallAShardThatLacksARecordUnavailable(t *testing.T) {
	c, _, _ := loseEveryRecord(t)
	clustertest.Eventually(t, "the metrics to agree with status", func() error {
		// Until its replicas are proven, the shard is unavailable in any case.
		for range 20 {
			var unavailable float64
			for _, m := range c.Controls {
				unavailable += m.Metrics()[`shardlight_control_shards{state="unavailable"}`]
			}
			if unavailable != 1 {
				return fmt.Errorf("%v shards are unavailable", unavailable)
			}
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
}

func TestALostRecordCanBeGivenUpAndFoundAgain(t *testing.T) {
	c, before, after := loseEveryRecord(t)
	awaitOutput(t, c, 1, "can come back", "admin", "accept-loss")
	awaitOutput(t, c, 0, "can come back", "admin", "accept-loss", "--yes")
	expectRestored(t, c, before, "before", "2")
	expectRestored(t, c, after, "after", "2") // one in each dataset
	awaitOutput(t, c, 0, "2\n", "count", "kept", "--from", "1h")
}

func TestADeleteThatIsRepeatedAfterItsRecordWasGivenUpAwaitsEveryNode(t *testing.T) {
	c, before, _ := loseEveryRecord(t)
	awaitOutput(t, c, 0, "can come back", "admin", "accept-loss", "--yes")
	expectRestored(t, c, before, "before", "2")
	c.WaitFor("the erasure", func(s *api.Cluster) bool { return s.Deletions != nil && s.Deletions.Erased })
	down := c.Nodes[2]
	down.Kill()
	awaitOutput(t, c, 0, "Deleted", "admin", "delete", "hunter2", "--from", "1h", "--yes")
	if d := c.Status().Deletions; d.Erased || !slices.Contains(d.Erasing, down.Name) || d.Lines != 1 {
		t.Errorf("%s is down with the line, and the status is %+v", down.Name, d)
	}
	down.Start()
	c.WaitFor("the erasure", func(s *api.Cluster) bool { return s.Deletions != nil && s.Deletions.Erased })
}
