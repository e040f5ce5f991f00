package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// startWithTwoGateways is startShard, and also returns the gateway that the shard's methods do not use.
func startWithTwoGateways(t *testing.T) (*shard, *clustertest.Member) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1, Gateways: 2})
	s := &shard{Cluster: c, t: t, a: c.Nodes[0], b: c.Nodes[1], c: c.Nodes[2], start: time.Now().Add(-20 * time.Minute)}
	s.save(100)
	return s, c.Gateways[1]
}

// awaitProblem searches until status has some text. No answer may be complete and wrong meanwhile.
func (s *shard) awaitProblem(text string) {
	s.t.Helper()
	clustertest.Eventually(s.t, text, func() error {
		s.search(500 * time.Millisecond)
		if out := s.Run("status").Stdout; !strings.Contains(out, text) {
			return fmt.Errorf("status says %s", out)
		}
		return nil
	})
}

func TestAnAcceptedLossWaitsForAGatewayBeyondTheCut(t *testing.T) {
	s, apart := startWithTwoGateways(t)
	for _, m := range []*clustertest.Member{apart, s.a, s.b} {
		m.Pause()
	}
	s.NewNode("n3").Start()
	s.NewNode("n4").Start()
	s.WaitFor("the new nodes", func(c *api.Cluster) bool { return len(c.Nodes) == 5 })
	s.acceptLoss()
	s.awaitProblem("has not heard of an accepted loss")
	time.Sleep(4 * time.Second) // longer than a lease
	if shard := s.Status().Shards[0]; shard.Available {
		t.Fatalf("lines can be saved that %s would answer without: %+v", apart.Name, shard)
	}
	apart.Resume()
	s.WaitHealthy()
}

// saveAfterSnapshots copies each node's disk, and then saves a line through a gateway.
func (s *shard) saveAfterSnapshots(witness *clustertest.Member) (goBack []func()) {
	for _, m := range s.Nodes {
		m.Pause()
		goBack = append(goBack, m.Snapshot())
		m.Resume()
	}
	clustertest.Eventually(s.t, "a line is saved", func() error {
		_, err := witness.Client().Ingest(s.t.Context(), client.IngestRequest{Body: []byte("line 100\n"), Key: "last"})
		return err
	})
	s.saved++
	return goBack
}

func TestTwoOldDisksWaitForTheOnlyGatewayThatCanTell(t *testing.T) {
	s, witness := startWithTwoGateways(t)
	s.control((*clustertest.Member).Pause)
	goBack := s.saveAfterSnapshots(witness)
	clustertest.KillAll(slices.Concat([]*clustertest.Member{witness}, s.Nodes, s.Controls))
	for i, m := range s.Nodes {
		goBack[i]()
		m.Argv = append(m.Argv, "--run-dir=") // as after a reboot
		m.Start()
	}
	s.control((*clustertest.Member).Start)
	s.awaitProblem("replicas wait for it")
	s.expectMissing()
	witness.Start()
	s.awaitStranded()
}

func TestControlTellsOfOldDisksInPlaceOfAGatewayThatIsGone(t *testing.T) {
	s, witness := startWithTwoGateways(t)
	goBack := s.saveAfterSnapshots(witness)
	witness.Kill()
	clustertest.Eventually(t, "control to record the positions", func() error {
		if !slices.ContainsFunc(s.Controls, func(m *clustertest.Member) bool { return strings.Contains(m.Output(), "no longer wait for a gateway") }) {
			return fmt.Errorf("%s is not excused", witness.Name)
		}
		return nil
	})
	clustertest.KillAll(s.Nodes)
	for i, m := range s.Nodes {
		goBack[i]()
		m.Start()
	}
	s.awaitStranded()
}
