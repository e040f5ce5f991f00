package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAReplacedNodeBringsBackNoDeletedLine(t *testing.T) {
	known.Bug(t, "bug-replaced-node-undoes-a-delete.md", func(t *testing.T) {
		s := startShard(t)
		succeed := func(args ...string) {
			clustertest.Eventually(t, args[1], func() error {
				if r := s.Run(args...); r.Code != 0 {
					return fmt.Errorf("%+v", r)
				}
				return nil
			})
		}
		s.c.Stop()
		s.restart(s.c) // its proof fetches every line
		s.c.Kill()
		d := s.NewNode("n3")
		d.Start()
		succeed("admin", "drain", s.c.Name)
		s.WaitFor("c is replaced and released", func(c *api.Cluster) bool {
			return c.Shards[0].Healthy && slices.Contains(c.Shards[0].Replicas, d.Name)
		})
		succeed("admin", "undrain", s.c.Name)
		members := []*clustertest.Member{s.a, s.b, d}
		clustertest.KillAll(members)
		for _, m := range members {
			m.Wipe()
			m.Start()
		}
		s.acceptLoss()
		s.WaitHealthy()
		succeed("admin", "acknowledge", "--yes")
		succeed("admin", "delete", "line", "--from", "1h", "--yes")
		s.c.Start()
		s.awaitLog(s.c, "deleted a replica", 1)
		lines, _, err := s.Client().SearchAll(t.Context(), client.SearchRequest{Query: "line"})
		if err != nil || len(lines) > 0 {
			t.Errorf("%d lines are back: %v", len(lines), err)
		}
	})
}
