package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// succeed runs a command until it exits 0.
func (s *shard) succeed(args ...string) {
	clustertest.Eventually(s.t, args[1], func() error {
		if r := s.Run(args...); r.Code != 0 {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

// loseAllButAReplacedNode leaves the lines on c alone, which is down, and which control has released.
func (s *shard) loseAllButAReplacedNode() {
	s.c.Stop()
	s.restart(s.c) // its proof fetches every line
	s.c.Kill()
	d := s.NewNode("n3")
	d.Start()
	s.succeed("admin", "drain", s.c.Name)
	s.WaitFor("c is replaced and released", func(c *api.Cluster) bool {
		return c.Shards[0].Healthy && slices.Contains(c.Shards[0].Replicas, d.Name)
	})
	s.succeed("admin", "undrain", s.c.Name)
	members := []*clustertest.Member{s.a, s.b, d}
	clustertest.KillAll(members)
	for _, m := range members {
		m.Wipe()
		m.Start()
	}
	s.acceptLoss()
	s.WaitHealthy()
	s.succeed("admin", "acknowledge", "--yes")
}

func TestAReplacedNodeGivesBackWhatItsShardHasLost(t *testing.T) {
	s := startShard(t)
	s.loseAllButAReplacedNode()
	s.c.Start()
	s.awaitLines(client.SearchRequest{Query: "line"}, s.saved, api.Complete)
}

func TestAReplacedNodeBringsBackNoDeletedLine(t *testing.T) {
	known.Bug(t, "bug-replaced-node-undoes-a-delete.md", func(t *testing.T) {
		s := startShard(t)
		s.loseAllButAReplacedNode()
		s.succeed("admin", "delete", "line", "--from", "1h", "--yes")
		s.c.Start()
		s.awaitLog(s.c, "deleted a replica", 1)
		lines, _, err := s.Client().SearchAll(t.Context(), client.SearchRequest{Query: "line"})
		if err != nil || len(lines) > 0 {
			t.Errorf("%d lines are back: %v", len(lines), err)
		}
	})
}

func TestAReplacedNodeCountsNoLineTwiceAfterShardsWereAdded(t *testing.T) {
	known.Bug(t, "bug-replaced-node-doubles-a-count.md", func(t *testing.T) {
		s := startShard(t)
		const requests = 20
		ahead := time.Now().Add(time.Hour)
		send := func() {
			for i := range requests {
				s.Ingest(client.IngestRequest{Body: fmt.Appendf(nil, `{"time":%q,"message":"ahead"}`, client.Time(ahead)), Key: fmt.Sprint("ahead ", i)})
			}
		}
		send()
		s.loseAllButAReplacedNode()
		s.succeed("admin", "shards", "4", "--yes")
		send()
		s.c.Start()
		s.awaitLines(client.SearchRequest{Query: "line"}, s.saved, api.Complete)
		count, err := s.Client().Count(t.Context(), client.CountRequest{Query: "ahead", To: client.Time(ahead.Add(time.Hour)), Timeout: time.Minute})
		if err != nil || count.Total != requests {
			t.Errorf("%d lines are counted as %+v: %v", requests, count, err)
		}
	})
}
