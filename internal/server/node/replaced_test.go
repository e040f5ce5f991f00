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

// refused runs a command that c must hold up.
func (s *shard) refused(args ...string) {
	s.t.Helper()
	clustertest.Eventually(s.t, args[1]+" is refused", func() error {
		r := s.Run(args...)
		if r.Code == 0 {
			s.t.Fatalf("while %s is away: %+v", s.c.Name, r)
		}
		if !strings.Contains(r.Stderr, "admin remove "+s.c.Name) {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

var deleteEveryLine = []string{"admin", "delete", "line", "--from", "1h", "--yes"}

func TestADeleteReachesAReplacedNodeThatIsAway(t *testing.T) {
	s := startShard(t)
	s.loseAllButAReplacedNode()
	s.succeed(deleteEveryLine...)
	s.c.Start()
	s.awaitLog(s.c, "deleted a replica", 1)
	s.expectNoLine(s.Client(), "line")
}

func TestAReplacedNodeBringsBackNoDeletedLine(t *testing.T) {
	s, forgetEveryLine := startShard(t), append(slices.Clip(deleteEveryLine), "--forget-query")
	s.loseAllButAReplacedNode()
	s.refused(forgetEveryLine...)
	if out := s.Run("status").Stdout; !strings.Contains(out, "so do deletes that forget") {
		t.Errorf("status says %s", out)
	}
	s.c.Start()
	s.succeed(forgetEveryLine...) // at the first moment that it is taken
	s.awaitLog(s.c, "deleted a replica", 1)
	if lines, _, err := s.Client().SearchAll(t.Context(), client.SearchRequest{Query: "line", Timeout: time.Minute}); len(lines) > 0 {
		t.Errorf("%d lines are back: %v", len(lines), err)
	}
	s.awaitLines(client.SearchRequest{Query: "line"}, 0, api.Complete)
}

func TestARemovedNodeHoldsUpNoDeleteOrGrowth(t *testing.T) {
	s := startShard(t)
	s.loseAllButAReplacedNode()
	s.succeed("admin", "remove", s.c.Name)
	s.succeed(deleteEveryLine...)
	s.succeed("admin", "shards", "2", "--yes")
}

func TestAReplacedNodeCountsNoLineTwiceAfterShardsWereAdded(t *testing.T) {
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
	s.refused("admin", "shards", "4", "--yes")
	s.c.Start()
	s.succeed("admin", "shards", "4", "--yes")
	send()
	s.awaitLines(client.SearchRequest{Query: "line"}, s.saved, api.Complete)
	clustertest.Eventually(t, "a complete count", func() error {
		count, err := s.Client().Count(t.Context(), client.CountRequest{Query: "ahead", To: client.Time(ahead.Add(time.Hour)), Timeout: time.Minute})
		if err == nil && count.Summary.Status != api.Complete {
			return fmt.Errorf("%+v", count)
		}
		if err == nil && count.Total != requests {
			t.Errorf("%d lines are counted as %+v", requests, count)
		}
		return err
	})
}
