package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// awaitMembers waits until the shard serves on just those nodes.
func (s *shard) awaitMembers(members ...*clustertest.Member) {
	s.t.Helper()
	s.WaitFor("the shard's members", func(c *api.Cluster) bool {
		if len(c.Shards) == 0 {
			return false
		}
		shard := c.Shards[0]
		absent := slices.ContainsFunc(members, func(m *clustertest.Member) bool { return !slices.Contains(shard.Replicas, m.Name) })
		return !absent && len(shard.Replicas) == len(members) && (shard.Healthy || shard.Detail == "2 of 3 replicas")
	})
}

// Throughout, a is proven in the epoch of a pair, which b has left behind.
func TestOneOfAPairIsNotTakenToHoldEverythingOnAnOldMap(t *testing.T) {
	for _, name := range []string{"recovered", "old disks"} {
		t.Run(name, func(t *testing.T) {
			s := startShard(t)
			s.c.Kill()
			s.awaitMembers(s.a, s.b)
			clustertest.KillAll(s.Controls)
			var goBack []func()
			for _, m := range s.Controls {
				if name == "recovered" {
					goBack = append(goBack, m.Wipe)
				} else {
					goBack = append(goBack, m.Snapshot())
				}
			}
			s.a.Pause()
			s.control((*clustertest.Member).Start)
			first := []*clustertest.Member{s.b, s.NewNode("n3"), s.NewNode("n4")}
			first[1].Start()
			first[2].Start()
			s.WaitFor("the shard to go on without a", func(c *api.Cluster) bool {
				s.Run("admin", "accept-loss", "--yes")
				return len(c.Shards) > 0 && !slices.Contains(c.Shards[0].Replicas, s.a.Name)
			})
			s.awaitMembers(first...)
			s.save(10)

			clustertest.KillAll(slices.Concat(s.Controls, s.Gateways, first))
			for _, f := range append(goBack, s.Gateways[0].Wipe) {
				f()
			}
			s.a.Resume()
			s.control((*clustertest.Member).Start)
			s.Gateways[0].Start()
			s.WaitFor("control to have a map", func(c *api.Cluster) bool { return len(c.Shards) > 0 })
			s.succeed("admin", "end-recovery", "--yes")
			second := []*clustertest.Member{s.a, s.NewNode("n5"), s.NewNode("n6")}
			second[1].Start()
			second[2].Start()
			s.acceptLoss()
			s.awaitMembers(second...)
			s.awaitLines(client.SearchRequest{Query: "line"}, 1000, api.Partial)
		})
	}
}

func TestAPairServesAfterOneRebootsWithTheController(t *testing.T) {
	s := startShard(t)
	s.WaitFor("control to settle", diagnose.Settled)
	s.c.Kill()
	lacks := func(m *clustertest.Member) bool { return !strings.Contains(m.Output(), "keeps a deferred commit") }
	var deferredAt time.Time
	s.WaitFor("a commit that is deferred, or made", func(c *api.Cluster) bool {
		if len(c.Shards) > 0 && len(c.Shards[0].Replicas) == 2 && deferredAt.IsZero() {
			deferredAt = time.Now()
		}
		return !slices.ContainsFunc(s.Controls, lacks) || len(c.Shards) > 0 && c.Shards[0].Detail == "2 of 3 replicas"
	})
	// Control commits early if one of its members is slow to answer.
	if holders := slices.DeleteFunc(slices.Clone(s.Controls), lacks); len(holders) == 0 && time.Since(deferredAt) > 18*time.Second {
		t.Fatal("no control member kept the deferred commit")
	}
	machine := []*clustertest.Member{s.b, s.Member(s.WaitFor("a controller", func(c *api.Cluster) bool { return c.Controller != "" }).Controller)}
	clustertest.KillAll(machine)
	s.b.Argv = append(s.b.Argv, "--run-dir=")
	for _, m := range machine {
		m.Start()
	}
	s.expectComplete()
}
