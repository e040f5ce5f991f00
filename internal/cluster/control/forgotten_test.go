package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestANodeThatRecoveredControlNeverHeardOfCanReturn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	stale, witness := c.Nodes[:2], c.Nodes[2]
	c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "message": "early"})
	clustertest.KillAll(stale)
	forgotten := c.NewNode("n3")
	forgotten.Start()
	awaitVersion(t, c.Nodes[2:], c.WaitFor("n3 to join", func(s *api.Cluster) bool { return nodeIn(s, "n3").Up }).Version)

	loseControl(c)
	for _, n := range stale {
		n.Start()
	}
	newcomer := c.NewNode("x")
	newcomer.Start()
	c.WaitFor("x to join", func(s *api.Cluster) bool { return len(s.Shards) > 0 && nodeIn(s, "x").Up })
	forgotten.Start()
	c.WaitFor("n3 to join or exit", func(s *api.Cluster) bool { return nodeIn(s, "n3").Up || !forgotten.Running() })
	if !forgotten.Running() {
		t.Fatal("n3 has exited, since x has its ID")
	}
	witness.Start()
	c.WaitFor("all five nodes to work", func(s *api.Cluster) bool {
		return s.Healthy && len(s.Nodes) == 5 && !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return !n.Up })
	})
	if got := countSince(t, c, "1h", "early"); strings.TrimSpace(got) != "1" {
		t.Errorf("the line is counted as %q", got)
	}
}
