package node_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestOneOfAPairIsKnownToHoldEverythingAfterControlRestarts(t *testing.T) {
	known.Bug(t, "bug-new-controller-doubts-a-whole-survivor.md", func(t *testing.T) {
		s := startShard(t)
		s.c.Kill()
		s.awaitMembers(s.a, s.b)
		s.b.Kill()
		clustertest.KillAll(s.Controls)
		s.control((*clustertest.Member).Start)
		var offer string
		s.WaitFor("accept-loss to be offered", func(*api.Cluster) bool {
			r := s.Run("admin", "accept-loss")
			offer = r.Stdout + r.Stderr
			return strings.Contains(offer, "--yes")
		})
		if !strings.Contains(offer, "holds every saved line") {
			t.Error(offer)
		}
	})
}
