package control_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// loseControl kills every control member and node, and starts control empty.
func loseControl(c *clustertest.Cluster) {
	clustertest.KillAll(c.Members())
	for _, m := range slices.Concat(c.Controls, c.Gateways) {
		m.Wipe()
		m.Start()
	}
}

func hasProblem(s *api.Cluster, text string) bool {
	return slices.ContainsFunc(s.Problems, func(p api.Problem) bool { return strings.Contains(p.Message+p.Action, text) })
}

func awaitVersion(t *testing.T, nodes []*clustertest.Member, version uint64) {
	t.Helper()
	clustertest.Eventually(t, "the nodes to have the map", func() error {
		for _, n := range nodes {
			if uint64(n.Metrics()["shardlight_map_version"]) < version {
				return errors.New(n.Name + " is behind")
			}
		}
		return nil
	})
}

func TestAnOldRetentionDoesNotComeBack(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	mustRun(t, c, 0, "admin", "retention", "1h", "--yes")
	awaitVersion(t, c.Nodes, c.Status().Version)
	c.Nodes[2].Kill()
	mustRun(t, c, 0, "admin", "retention", "off")
	last := c.Status().Version
	awaitVersion(t, c.Nodes[:2], last)

	loseControl(c)
	c.Nodes[2].Start()
	c.WaitFor("the old map to be recovered", func(s *api.Cluster) bool { return s.Controller != "" && s.Retention != "" })
	for c.Status().Version <= last+2 { // any change lets the old map overtake the new one
		c.Run("admin", "undrain", "n2")
	}
	c.Nodes[0].Start()
	c.Nodes[1].Start()
	c.WaitHealthy()
	c.WaitFor("the retention to be off", func(s *api.Cluster) bool { return s.Retention == "" && !hasProblem(s, "end-recovery") })
	l.check()
}

func TestNothingExpiresUntilEveryNodeHasReported(t *testing.T) {
	c, _ := start(t, clustertest.Options{})
	mustRun(t, c, 0, "admin", "retention", "100s", "--yes")
	awaitVersion(t, c.Nodes, c.Status().Version)
	loseControl(c)
	c.Nodes[1].Start()
	c.Nodes[2].Start()
	held := c.WaitFor("only n0 to be awaited", func(s *api.Cluster) bool { return hasProblem(s, "Node n0 has not reported") })
	time.Sleep(3 * time.Second) // the horizon would move every second
	if s := c.Status(); !s.Horizon.Equal(held.Horizon) {
		t.Fatalf("the horizon went from %s to %s", held.Horizon, s.Horizon)
	}
	if out := mustRun(t, c, 1, "admin", "end-recovery"); !strings.Contains(out, "1m40s") || !strings.Contains(out, "--yes") {
		t.Errorf("got %s", out)
	}
	mustRun(t, c, 0, "admin", "end-recovery", "--yes")
	c.WaitFor("the horizon to advance", func(s *api.Cluster) bool { return s.Horizon.After(held.Horizon) })
}

func TestRecoveredControlReusesNoNodeID(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	checkNoIDIsReused(t, c, l, func() { loseControl(c) })
}

func TestRolledBackControlReusesNoNodeID(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	var rollBacks []func()
	clustertest.KillAll(c.Controls)
	for _, m := range c.Controls {
		rollBacks = append(rollBacks, m.Snapshot())
		m.Start()
	}
	checkNoIDIsReused(t, c, l, func() {
		clustertest.KillAll(c.Members())
		c.Gateways[0].Wipe()
		c.Gateways[0].Start()
		for i, m := range c.Controls {
			rollBacks[i]()
			m.Start()
		}
	})
}

// checkNoIDIsReused adds two nodes while n0 is down. Then forget kills every node, and
// makes control forget those two. Control next hears only n0, and two strangers.
func checkNoIDIsReused(t *testing.T, c *clustertest.Cluster, l *ledger, forget func()) {
	stale := c.Nodes[0]
	stale.Kill()
	c.NewNode("n3").Start()
	c.NewNode("n4").Start()
	awaitVersion(t, c.Nodes[1:], c.WaitFor("the new nodes to hold replicas", func(s *api.Cluster) bool {
		return s.Healthy && nodeIn(s, "n3").Up && nodeIn(s, "n4").Up && nodeIn(s, "n3").Replicas+nodeIn(s, "n4").Replicas > 0
	}).Version)
	intact := slices.Clone(c.Nodes[1:])

	forget()
	stale.Start()
	c.NewNode("x").Start()
	c.NewNode("y").Start()
	c.WaitFor("the old map to be recovered", func(s *api.Cluster) bool { return s.Controller != "" && len(s.Shards) > 0 })
	time.Sleep(2 * time.Second) // x and y would have joined by now
	if s := c.Status(); len(s.Nodes) != 3 {
		t.Fatalf("IDs were given out on one node's word: %+v", s.Nodes)
	}
	for _, n := range intact {
		n.Start()
	}
	c.WaitFor("all seven nodes to be up", func(s *api.Cluster) bool {
		return s.Healthy && len(s.Nodes) == 7 && !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return !n.Up })
	})
	l.check()
}

func TestANewOrShorterRetentionAsks(t *testing.T) {
	c, _ := start(t, clustertest.Options{})
	for _, step := range []struct {
		retention string
		asks      bool
	}{{"14d", true}, {"14d", false}, {"30d", false}, {"20d", true}, {"off", false}, {"60d", true}} {
		before := c.Status().Retention
		result := c.Run("admin", "retention", step.retention)
		if asked := result.Code != 0; asked != step.asks {
			t.Fatalf("from %q to %s: %+v", before, step.retention, result)
		}
		if !step.asks {
			continue
		}
		if !strings.Contains(result.Stderr, "delete every line that arrived before") || c.Status().Retention != before {
			t.Errorf("from %q to %s: %+v", before, step.retention, result)
		}
		mustRun(t, c, 0, "admin", "retention", step.retention, "--yes")
	}
}
