package control_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func says(text string) func(*api.Cluster) bool {
	return func(s *api.Cluster) bool {
		return slices.ContainsFunc(s.Problems, func(p api.Problem) bool { return strings.Contains(p.Message+" "+p.Action, text) })
	}
}

func TestDeadNodeIsReplacedAndThenRefilled(t *testing.T) {
	c, l := start(t, clustertest.Options{Nodes: 4})
	l.underLoad(func() {
		c.Member("n1").Kill()
		c.WaitFor("n1 to be replaced", says("shardlight admin remove n1"))
		c.WaitHealthy()
		c.Member("n1").Start()
		c.WaitFor("n1 to get its share back", func(s *api.Cluster) bool {
			return s.Healthy && !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Replicas != 3 })
		})
	})
}

func TestAddDrainAndRemove(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	if out := mustRun(t, c, 1, "admin", "drain", "n0"); !strings.Contains(out, "add a node first") {
		t.Errorf("draining one of three nodes: %s", out)
	}
	l.underLoad(func() {
		c.NewNode("new").Start()
		c.WaitFor("the node to join", func(s *api.Cluster) bool { return nodeIn(s, "new").Up })
		if out := mustRun(t, c, 1, "admin", "remove", "n0"); !strings.Contains(out, "still holds") {
			t.Errorf("removing a node in use: %s", out)
		}
		mustRun(t, c, 0, "admin", "drain", "n0")
		c.WaitFor("n0 to drain", says("shardlight admin remove n0"))
		clustertest.Eventually(t, "n0 to delete its replicas", func() error {
			if left, _ := os.ReadDir(filepath.Join(c.Member("n0").Dir, "shards")); len(left) > 0 {
				return errors.New("some are left")
			}
			return nil
		})
		mustRun(t, c, 0, "admin", "remove", "n0")
		c.Member("n0").WaitExit()
	})
	n0 := c.Member("n0")
	if result := clustertest.Run(t, nil, n0.Argv[1:]...); result.Code != 1 || !strings.Contains(result.Stderr, "empty directory") {
		t.Errorf("starting a removed node: %+v", result)
	}
	c.Up.Stop()
	c.Member("new").Kill()
	c.Member("new").Start()
	c.Reopen() // without n0
	l.client, n0 = c.Client(), c.Member("n0")
	n0.WaitExit()
	n0.Wipe()
	n0.Start()
	c.WaitFor("n0 to join as a new node", func(s *api.Cluster) bool { return nodeIn(s, "n0").Up })
	l.check()
}

func TestNodeMovesToAnotherAddress(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	n, addr := c.Nodes[2], clustertest.Address(clustertest.Ports(t, 2))
	l.underLoad(func() {
		n.Stop()
		n.Argv = append(n.Argv, "--listen", addr)
		n.Start()
		c.WaitFor("it to serve there", func(s *api.Cluster) bool { return s.Healthy && nodeIn(s, n.Name).Address == addr })
	})
	c.Nodes[0].Kill()
	l.check()
}

func TestStatusNamesANodeThatPeersCannotReach(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	n, wrong := c.Nodes[2], clustertest.Address(clustertest.Ports(t, 1))
	l.underLoad(func() {
		for _, advertise := range []string{wrong, n.Flag("--listen")} {
			n.Stop()
			n.Argv = append(n.Argv, "--advertise", advertise)
			n.Start()
			c.WaitFor("status to follow", func(s *api.Cluster) bool {
				return nodeIn(s, n.Name).Address == advertise && says("cannot reach "+wrong)(s) == (advertise == wrong)
			})
		}
		c.WaitHealthy()
	})
}

func TestCrashDuringZoneOutage(t *testing.T) {
	c, l := start(t, clustertest.Options{Nodes: 9, Zones: 3})
	zone, before := []string{"n0", "n3", "n6"}, c.Status().Shards
	l.underLoad(func() {
		for _, name := range zone {
			c.Member(name).Pause()
		}
		c.WaitFor("every shard to shrink", func(s *api.Cluster) bool {
			return says("drain --down")(s) && !slices.ContainsFunc(s.Shards, func(s api.ShardStatus) bool { return s.Detail != "2 of 3 replicas" })
		})
	})
	c.Member("n1").Kill()
	c.Member("n1").Start()
	c.WaitFor("n1 to prove itself from one peer", func(s *api.Cluster) bool { return nodeIn(s, "n1").Up && diagnose.Working(s) })
	l.underLoad(func() {
		for _, name := range zone {
			c.Member(name).Resume()
		}
		c.WaitHealthy()
	})
	for i, s := range c.Status().Shards {
		slices.Sort(s.Replicas)
		if !slices.Equal(s.Replicas, before[i].Replicas) || s.Copying != "" {
			t.Errorf("shard %d was on %v, and is %+v", i, before[i].Replicas, s)
		}
	}
}

func TestRollingRestart(t *testing.T) {
	c, l := start(t, clustertest.Options{Nodes: 6, Zones: 3, Gateways: 2})
	both, err := client.New(client.Config{URLs: []string{c.Gateways[0].URL, c.Gateways[1].URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer both.Close()
	l.client = both
	l.underLoad(func() {
		for _, m := range c.Members() {
			m.Stop()
			m.Start()
			mustRun(t, c, 0, "status", "--wait", "2m", "--url", cmp.Or(m.URL, c.URL()))
		}
	})
}

func TestAcceptLoss(t *testing.T) {
	c, l := start(t, clustertest.Options{Nodes: 6})
	if out := mustRun(t, c, 0, "admin", "accept-loss", "--yes"); !strings.Contains(out, "Nothing was changed") {
		t.Errorf("on a healthy cluster: %s", out)
	}
	replicas := c.Status().Shards[0].Replicas
	c.Member(replicas[0]).Kill()
	c.Member(replicas[1]).Kill()
	c.WaitFor("status to offer the command", says("shardlight admin accept-loss"))
	mustRun(t, c, 3, "status")
	if out := mustRun(t, c, 1, "admin", "accept-loss"); !strings.Contains(out, "lost for good") {
		t.Errorf("without --yes: %s", out)
	}
	mustRun(t, c, 0, "admin", "accept-loss", "--yes")
	doubt := c.WaitHealthy().Shards[0].DoubtUntil

	_, summary, err := l.search(time.Minute)
	if err != nil || summary.Status != "partial" || !strings.Contains(summary.Missing[0].Reason, "accepted") {
		t.Errorf("reaching into the doubt: %+v, %v", summary, err)
	}
	if err := l.write(30); err != nil {
		t.Fatal(err)
	}
	mustRun(t, c, 0, "admin", "acknowledge", "--yes")
	if got := countSince(t, c, doubt.Format(time.RFC3339Nano), "line"); got != "300\n" {
		t.Errorf("after the doubt: %q", got)
	}
}

func TestSecondDeathLosesNothing(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	c.Member("n0").Kill()
	c.WaitFor("every shard to shrink", func(s *api.Cluster) bool {
		return !slices.ContainsFunc(s.Shards, func(s api.ShardStatus) bool { return s.Detail != "2 of 3 replicas" })
	})
	l.check()
	c.Member("n1").Kill()
	c.WaitFor("status to offer the command", says("shardlight admin accept-loss"))
	c.NewNode("a").Start()
	c.NewNode("b").Start()
	if out := mustRun(t, c, 0, "admin", "accept-loss", "--yes"); !strings.Contains(out, "3 shards (0, 1, 2) will go on from a replica that holds every") {
		t.Errorf("got %s", out)
	}
	c.WaitHealthy()
	l.check()
}

func TestRetention(t *testing.T) {
	c, _ := start(t, clustertest.Options{})
	mustRun(t, c, 1, "admin", "retention", "14")
	mustRun(t, c, 0, "admin", "retention", "14d", "--yes")
	if s := c.Status(); s.Retention != "336h0m0s" || time.Since(s.Horizon) < 336*time.Hour {
		t.Errorf("retention %s, horizon %s", s.Retention, s.Horizon)
	}
	if out := mustRun(t, c, 1, "admin", "retention", "1s"); !strings.Contains(out, "--yes") {
		t.Errorf("got %s", out)
	}
	mustRun(t, c, 0, "admin", "retention", "1s", "--yes")
	first := c.Status().Horizon
	c.WaitFor("the horizon to advance", func(s *api.Cluster) bool { return s.Horizon.After(first) })
	mustRun(t, c, 0, "admin", "retention", "14d")
	if s := c.Status(); s.Horizon.Before(first) {
		t.Errorf("the horizon went back to %s", s.Horizon)
	}
}

// countSince returns what a complete count prints, without the hints on standard error.
func countSince(t *testing.T, c *clustertest.Cluster, from, query string) string {
	t.Helper()
	result := c.Run("count", "--from", from, "--timeout", "1m", query)
	if result.Code != 0 {
		t.Fatalf("counting %q: %+v", query, result)
	}
	return result.Stdout
}

func TestRetentionDeletesOldLinesOnly(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	c.Nodes[2].Stop() // it must neither keep the lines nor hand them back
	mustRun(t, c, 0, "admin", "retention", "1s", "--yes")
	awaitEmpty := func(nodes []*clustertest.Member) {
		clustertest.Eventually(t, "the old lines to be deleted", func() error {
			for _, n := range nodes {
				if lines := n.Metrics()["shardlight_store_lines"]; lines > 0 {
					return fmt.Errorf("%s has %v", n.Name, lines)
				}
			}
			return nil
		})
	}
	awaitEmpty(c.Nodes[:2])
	mustRun(t, c, 0, "admin", "retention", "1h")
	c.Nodes[2].Start()
	c.WaitHealthy()
	awaitEmpty(c.Nodes)
	if got := countSince(t, c, "1h", "line"); got != "0\n" {
		t.Errorf("of %d old lines, a count finds %s", l.saved, got)
	}

	// Age counts from arrival, whatever the timestamp.
	c.Save(clustertest.Record{"time": "2001-01-01T00:00:00Z", "message": "late"})
	if got := countSince(t, c, "2000-01-01T00:00:00Z", "late"); got != "1\n" {
		t.Errorf("a line with an old timestamp: %s", got)
	}
}

func TestANodeWithAnUnreadableMapOrIdentityRejoins(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	n := c.Nodes[0]
	for _, name := range []string{agent.MapFile, identity.File} {
		n.Stop()
		path := filepath.Join(n.Dir, name)
		// Nothing is mapped at a process's address 0, so reading this file gives EIO.
		if err := errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path)); err != nil {
			t.Fatal(err)
		}
		n.Start()
		clustertest.Eventually(t, name+" to be written again", func() error {
			_, err := os.ReadFile(path)
			return err
		})
		c.WaitHealthy()
	}
	l.check()
}
