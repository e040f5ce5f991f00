package node_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// Control on old disks would look the same, and there the absent member may have saved more.
func TestOneOfAPairIsDoubtedAfterAllOfControlRestarts(t *testing.T) {
	s := startShard(t)
	s.c.Kill()
	s.awaitMembers(s.a, s.b)
	s.b.Kill()
	clustertest.KillAll(s.Controls)
	s.control((*clustertest.Member).Start)
	var said string
	s.WaitFor("the loss to be accepted", func(*api.Cluster) bool {
		said += s.Run("admin", "accept-loss", "--yes").Stdout
		return strings.Contains(said, "Shard 0 will")
	})
	if !strings.Contains(said, "start over") {
		t.Fatal(said)
	}
	s.c.Start()
	s.WaitFor("the shard to serve", func(c *api.Cluster) bool { return len(c.Shards) > 0 && c.Shards[0].Available })
	s.expectMissing()
	s.WaitFor("the loss to be acknowledged", func(*api.Cluster) bool { return s.Run("admin", "acknowledge", "--yes").Code == 0 })
	s.expectComplete()
}

func TestOneOfAPairIsKnownToHoldEverythingAfterAnElection(t *testing.T) {
	s := startShard(t)
	s.c.Kill()
	s.awaitMembers(s.a, s.b)
	s.b.Kill()
	s.Member(s.WaitFor("a controller", func(c *api.Cluster) bool { return c.Controller != "" }).Controller).Kill()
	var offer string
	s.WaitFor("accept-loss to be offered", func(*api.Cluster) bool {
		r := s.Run("admin", "accept-loss")
		offer = r.Stdout + r.Stderr
		return strings.Contains(offer, "--yes")
	})
	if !strings.Contains(offer, "holds every saved line") {
		t.Error(offer)
	}
}
