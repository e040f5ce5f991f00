package node_test

import (
	"fmt"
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

// loseAAndB gives up a and b, which are stopped. Their maps have a change that control never hears of, as if it had lost its state.
// It returns the shard's new members.
func (s *shard) loseAAndB(missed func(m *shardmap.Map, aAndB []shardmap.NodeID)) []*clustertest.Member {
	s.t.Helper()
	away := []*clustertest.Member{s.a, s.b}
	s.WaitHealthy()
	s.control((*clustertest.Member).Pause)
	clustertest.KillAll(away)
	s.control((*clustertest.Member).Resume)

	data, err := os.ReadFile(filepath.Join(s.a.Dir, agent.MapFile))
	if err != nil {
		s.t.Fatal(err)
	}
	m, err := shardmap.Decode(data)
	if err != nil {
		s.t.Fatal(err)
	}
	missed(m, []shardmap.NodeID{m.NodeNamed(s.a.Name).ID, m.NodeNamed(s.b.Name).ID})
	for _, n := range away {
		if err := os.WriteFile(filepath.Join(n.Dir, agent.MapFile), m.Encode(), 0o600); err != nil {
			s.t.Fatal(err)
		}
	}

	members := []*clustertest.Member{s.c, s.NewNode("n3"), s.NewNode("n4")}
	members[1].Start()
	members[2].Start()
	s.WaitFor("the new nodes", func(c *api.Cluster) bool { return len(c.Nodes) == 5 })
	s.acceptLoss()
	s.WaitHealthy()
	s.succeed("admin", "acknowledge", "--yes")
	return members
}

func TestALossOnALaterClockUndoesNoneThatCameAfterIt(t *testing.T) {
	s := startShard(t)
	latest := s.loseAAndB(func(m *shardmap.Map, aAndB []shardmap.NodeID) {
		at := time.Now().Add(time.Hour).UnixNano()
		m.Shards[0], _ = m.Shards[0].Outrank(at).Accept(aAndB, shardmap.Doubt{Until: at, Reason: "accepted"})
		m.Shards[0], _ = m.Shards[0].Acknowledge(at)
	})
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
	s.succeed("admin", "acknowledge", "--yes")
	s.expectComplete()
}

// missGrowth accepts a loss, while only a and b know that there are three shards.
func (s *shard) missGrowth() {
	s.loseAAndB(func(m *shardmap.Map, aAndB []shardmap.NodeID) {
		m.BeginGrowth([]shardmap.Shard{shardmap.NewShard(1, aAndB), shardmap.NewShard(2, aAndB)})
		m.SearchNewShards()
		m.FenceOldShards(s.start.UnixNano())
		m.OpenNewShards(nil)
	})
}

func (s *shard) bringGrowthBack() {
	s.a.Start()
	s.b.Start()
	s.WaitFor("the new shards", func(c *api.Cluster) bool { return len(c.Shards) == 3 && c.Shards[1].Available && c.Shards[2].Available })
}

func TestAGrowthThatALossMissedCountsNoRetryTwice(t *testing.T) {
	s := startShard(t)
	s.missGrowth()
	const requests = 30
	now := time.Now()
	send := func(every int) {
		for i := 0; i < requests; i += every {
			at := now.Add(time.Duration(i%3) * time.Hour) // most are dated ahead
			s.Ingest(client.IngestRequest{Body: fmt.Appendf(nil, `{"time":%q,"message":"keyed"}`, client.Time(at)), Key: fmt.Sprint("keyed ", i)})
		}
	}
	send(1)
	s.bringGrowthBack()

	to := client.Time(now.Add(3 * time.Hour))
	expectEachOnce := func(what string, ask func() (int64, *api.Summary, error)) {
		clustertest.Eventually(t, what, func() error {
			total, summary, err := ask()
			if err == nil && total > requests {
				t.Fatalf("%s: %d lines of %d", what, total, requests)
			}
			if err == nil && (total != requests || summary.Status != api.Complete || len(summary.Answered) != 3) {
				return fmt.Errorf("%d lines, %+v", total, summary)
			}
			return err
		})
	}
	// The gateway learns of the strays before any has a copy.
	for _, every := range []int{requests, 2, 1, 1} {
		send(every)
		expectEachOnce("a count", func() (int64, *api.Summary, error) {
			count, err := s.Client().Count(t.Context(), client.CountRequest{Query: "keyed", To: to, Timeout: time.Minute})
			if err != nil {
				return 0, nil, err
			}
			return count.Total, &count.Summary, nil
		})
		expectEachOnce("patterns", func() (int64, *api.Summary, error) {
			patterns, err := s.Client().Patterns(t.Context(), client.PatternsRequest{Query: "keyed", To: to, Timeout: time.Minute})
			if err != nil {
				return 0, nil, err
			}
			return patterns.Total, &patterns.Summary, nil
		})
	}
}

func TestATailShowsNoStrayAgain(t *testing.T) {
	s := startShard(t)
	s.missGrowth()
	cursor, shown := s.tailRound("").Cursor, 0
	sendAndFollow := func() {
		for i := range 30 {
			s.Ingest(client.IngestRequest{Body: fmt.Appendf(nil, `{"time":%q,"message":"keyed"}`, client.Time(s.start)), Key: fmt.Sprint("keyed ", i)})
		}
		for range 5 {
			round := s.tailRound(cursor)
			cursor = round.Cursor
			shown += len(slices.DeleteFunc(round.Lines, func(l api.Line) bool { return l.Message != "keyed" }))
		}
	}
	sendAndFollow()
	s.bringGrowthBack()
	sendAndFollow()
	if shown != 30 {
		t.Errorf("the tail showed %d lines of 30", shown)
	}
}
