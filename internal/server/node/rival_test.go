package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// missedLoss gives some stopped nodes the map of a control that accepted and acknowledged a loss at that time, with them as the survivors.
func (s *shard) missedLoss(at time.Time, nodes ...*clustertest.Member) {
	s.t.Helper()
	data, err := os.ReadFile(filepath.Join(nodes[0].Dir, agent.MapFile))
	if err != nil {
		s.t.Fatal(err)
	}
	m, err := shardmap.Decode(data)
	if err != nil {
		s.t.Fatal(err)
	}
	var members []shardmap.NodeID
	for _, n := range nodes {
		members = append(members, m.NodeNamed(n.Name).ID)
	}
	m.Shards[0].Epoch = shardmap.Epoch(at.UnixMicro())
	m.Shards[0], _ = m.Shards[0].Accept(members, shardmap.Doubt{Until: at.UnixNano(), Reason: "accepted"})
	m.Shards[0], _ = m.Shards[0].Acknowledge(at.UnixNano())
	for _, n := range nodes {
		if err := os.WriteFile(filepath.Join(n.Dir, agent.MapFile), m.Encode(), 0o600); err != nil {
			s.t.Fatal(err)
		}
	}
}

func TestALossOnALaterClockUndoesNoneThatCameAfterIt(t *testing.T) {
	s := startShard(t)
	acknowledge := func() {
		if r := s.Run("admin", "acknowledge", "--yes"); r.Code != 0 {
			t.Fatalf("%+v", r)
		}
	}
	s.WaitHealthy()
	s.control((*clustertest.Member).Pause)
	clustertest.KillAll([]*clustertest.Member{s.a, s.b})
	s.control((*clustertest.Member).Resume)
	s.missedLoss(time.Now().Add(time.Hour), s.a, s.b)

	latest := []*clustertest.Member{s.c, s.NewNode("n3"), s.NewNode("n4")}
	latest[1].Start()
	latest[2].Start()
	s.WaitFor("the new nodes", func(c *api.Cluster) bool { return len(c.Nodes) == 5 })
	s.acceptLoss()
	s.WaitHealthy()
	acknowledge()
	s.save(10)
	s.forgetWrites()

	clustertest.KillAll(latest)
	s.a.Start()
	s.b.Start()
	all := client.SearchRequest{Query: "line"}
	s.WaitFor("the returning nodes to serve", func(c *api.Cluster) bool {
		return c.Shards[0].Available && slices.Contains(c.Shards[0].Replicas, s.a.Name)
	})
	s.awaitLines(all, 1000, api.Partial)
	s.expectMissing()

	for _, m := range latest {
		m.Start()
	}
	s.awaitLines(all, 1010, api.Partial)
	acknowledge()
	s.expectComplete()
}
