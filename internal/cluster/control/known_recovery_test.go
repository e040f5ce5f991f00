package control_test

import (
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestANodeThatRecoveredControlNeverHeardOfCanReturn(t *testing.T) {
	t.Parallel()
	known.Bug(t, "bug-forgotten-node-loses-its-id.md", func(t *testing.T) {
		c := clustertest.Start(t, clustertest.Options{Shards: 1})
		stale := c.Nodes[:2]
		clustertest.KillAll(stale)
		forgotten := c.NewNode("n3")
		forgotten.Start()
		awaitVersion(t, c.Nodes[2:], c.WaitFor("n3 to join", func(s *api.Cluster) bool { return nodeIn(s, "n3").Up }).Version)

		loseControl(c)
		for _, n := range stale {
			n.Start()
		}
		c.NewNode("x").Start()
		c.WaitFor("x to join", func(s *api.Cluster) bool { return len(s.Shards) > 0 && nodeIn(s, "x").Up })
		forgotten.Start()
		c.WaitFor("n3 to join or exit", func(s *api.Cluster) bool { return nodeIn(s, "n3").Up || !forgotten.Running() })
		if !forgotten.Running() {
			t.Error("n3 has exited, since x has its ID")
		}
	})
}
