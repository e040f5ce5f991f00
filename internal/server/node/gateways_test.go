package node_test

import (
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
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// startWithTwoGateways is startShard, and also returns the gateway that the shard's methods do not use.
func startWithTwoGateways(t *testing.T) (*shard, *clustertest.Member) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1, Gateways: 2, InMemory: true})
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

// snapshots copies some running members' disks.
func snapshots(members []*clustertest.Member) (goBack func()) {
	var each []func()
	for _, m := range members {
		m.Pause()
		each = append(each, m.Snapshot())
		m.Resume()
	}
	return func() {
		for _, f := range each {
			f()
		}
	}
}

func (s *shard) saveThrough(gateway *clustertest.Member) {
	body := fmt.Appendf(nil, `{"time":%q,"message":"line %d"}`, client.Time(s.start.Add(time.Minute)), s.saved)
	clustertest.Eventually(s.t, "a line is saved", func() error {
		_, err := gateway.Client().Ingest(s.t.Context(), client.IngestRequest{Body: body, Key: "last"})
		return err
	})
	s.saved++
}

func TestTwoOldDisksWaitForTheOnlyGatewayThatCanTell(t *testing.T) {
	s, witness := startWithTwoGateways(t)
	s.control((*clustertest.Member).Pause)
	goBack := snapshots(s.Nodes)
	s.saveThrough(witness)
	clustertest.KillAll(slices.Concat([]*clustertest.Member{witness}, s.Nodes, s.Controls))
	goBack()
	for _, m := range s.Nodes {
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
	goBack := snapshots(s.Nodes)
	s.saveThrough(witness)
	witness.Kill()
	clustertest.Eventually(t, "control to record the positions", func() error {
		if !slices.ContainsFunc(s.Controls, func(m *clustertest.Member) bool { return strings.Contains(m.Output(), "no longer wait for a gateway") }) {
			return fmt.Errorf("%s is not excused", witness.Name)
		}
		return nil
	})
	clustertest.KillAll(s.Nodes)
	goBack()
	for _, m := range s.Nodes {
		m.Start()
	}
	s.awaitStranded()
}

func TestTwoOldDisksDoNotReviveAnEndedEpoch(t *testing.T) {
	s := startShard(t)
	gateway, later := s.Gateways[0], []*clustertest.Member{s.NewNode("n3"), s.NewNode("n4")}
	later[0].Start()
	later[1].Start()
	s.WaitFor("the new nodes", func(c *api.Cluster) bool { return len(c.Nodes) == 5 })
	s.succeed("admin", "retention", "30d", "--yes") // Once that is confirmed, the disks have the new nodes too.
	s.a.Pause()
	old := []*clustertest.Member{gateway, s.b, s.c}
	goBack := snapshots(old)
	s.succeed("admin", "drain", s.a.Name, s.b.Name)
	s.awaitMembers(s.c, later[0], later[1])
	s.save(10)

	clustertest.KillAll(slices.Concat(old, later, s.Controls))
	goBack()
	s.a.Resume()
	s.b.Start()
	s.restart(s.c)
	s.startGateway()
	for range 5 {
		s.expectMissing()
	}
}

func TestAGatewaysGreetingStopsNoNodeThatHasNoMap(t *testing.T) {
	s := startShard(t)
	s.control((*clustertest.Member).Pause)
	s.a.Kill()
	if err := os.Remove(filepath.Join(s.a.Dir, agent.MapFile)); err != nil {
		t.Fatal(err)
	}
	s.a.Start()
	time.Sleep(4 * time.Second) // for the gateway to connect
	if !s.a.Running() {
		t.Fatal("the node has stopped")
	}
	s.control((*clustertest.Member).Resume)
	s.WaitHealthy()
}
