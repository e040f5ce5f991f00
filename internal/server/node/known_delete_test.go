package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// expectNoLine searches for some seconds, and until there has been an answer. It fails if any has a line.
func (s *shard) expectNoLine(c *client.Client, query string) {
	search := func() error {
		lines, summary, err := c.SearchAll(s.t.Context(), client.SearchRequest{Query: query, From: client.Time(time.Now().Add(-time.Hour)), To: client.Time(time.Now())})
		if len(lines) > 0 {
			s.t.Fatalf("%d lines are back, in the answer %+v", len(lines), summary)
		}
		return err
	}
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		_ = search()
	}
	clustertest.Eventually(s.t, "an answer", search)
}

// loseEveryDisk accepts and acknowledges the loss. It returns what starts c on its old disk.
func (s *shard) loseEveryDisk() (putBack func()) {
	s.c.Stop()
	s.restart(s.c) // its proof fetches every line
	clustertest.KillAll(s.Nodes)
	rollBack := s.c.Snapshot()
	for _, m := range s.Nodes {
		m.Wipe()
		m.Start()
	}
	s.acceptLoss()
	s.WaitHealthy()
	s.succeed("admin", "acknowledge", "--yes")
	return func() {
		s.c.Kill()
		rollBack()
		s.restart(s.c)
	}
}

// resendAcrossALossAndAGrowth returns what puts a lost disk back, and what checks a count of the lines that were sent again.
func (s *shard) resendAcrossALossAndAGrowth() (putBack func(), checkCount func() error) {
	const requests = 20
	ahead := time.Now().Add(time.Hour)
	send := func() {
		for i := range requests {
			s.Ingest(client.IngestRequest{Body: fmt.Appendf(nil, `{"time":%q,"message":"ahead"}`, client.Time(ahead)), Key: fmt.Sprint("ahead ", i)})
		}
	}
	send()
	putBack = s.loseEveryDisk()
	s.succeed("admin", "shards", "4", "--yes")
	send()
	return putBack, func() error {
		s.awaitLines(client.SearchRequest{Query: "line"}, s.saved, api.Complete)
		count, err := s.Client().Count(s.t.Context(), client.CountRequest{Query: "ahead", To: client.Time(ahead.Add(time.Hour)), Timeout: time.Minute})
		if err == nil && (count.Total != requests || count.Summary.Status != api.Complete) {
			return fmt.Errorf("%d lines are counted as %+v", requests, count)
		}
		return err
	}
}

func TestADiskThatIsPutBackDoublesNoCount(t *testing.T) {
	putBack, checkCount := startShard(t).resendAcrossALossAndAGrowth()
	putBack()
	clustertest.Eventually(t, "a right count", checkCount)
}

func TestADiskThatIsPutBackAfterASecondLossDoublesNoCount(t *testing.T) {
	s := startShard(t)
	putBack, checkCount := s.resendAcrossALossAndAGrowth()
	s.WaitHealthy()
	s.a.Stop()
	s.restart(s.a) // its proof fetches every line
	emptied := []*clustertest.Member{s.b, s.c}
	clustertest.KillAll(emptied)
	for _, m := range emptied {
		m.Wipe()
		m.Start()
	}
	s.WaitFor("every shard to start over", func(c *api.Cluster) bool {
		s.Run("admin", "accept-loss", "--yes")
		return !slices.ContainsFunc(c.Shards, func(s api.ShardStatus) bool { return !s.Healthy || s.DoubtUntil.IsZero() })
	})
	s.succeed("admin", "acknowledge", "--yes")
	putBack()
	clustertest.Eventually(t, "a right count", checkCount)
}

func TestADiskThatIsPutBackDoublesNoCountBeforeControlHearsOfIt(t *testing.T) {
	s := startShard(t)
	putBack, checkCount := s.resendAcrossALossAndAGrowth()
	s.control((*clustertest.Member).Pause)
	putBack()
	if err := checkCount(); err != nil {
		t.Error(err)
	}
}

func TestADiskThatIsPutBackBringsNoDeletedLine(t *testing.T) {
	s := startShard(t)
	putBack := s.loseEveryDisk()
	s.succeed(deleteEveryLine...)
	putBack()
	s.expectNoLine(s.Client(), "line")
}

func TestAnUnconfirmedLineOnANodeThatIsDownIsDeletedToo(t *testing.T) {
	s := startShard(t)
	s.strandOnC("secret")
	s.succeed("admin", "delete", "secret", "--from", "1h", "--yes")
	s.restart(s.c)
	s.expectNoLine(s.Client(), "secret")
}
