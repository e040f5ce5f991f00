package node_test

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// expectNoLine searches for some seconds, and fails if any answer has a line.
func (s *shard) expectNoLine(c *client.Client, query string) {
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		lines, summary, _ := c.SearchAll(s.t.Context(), client.SearchRequest{Query: query, From: "1h", To: client.Time(time.Now())})
		if len(lines) > 0 {
			s.t.Fatalf("%d lines are back, in the answer %+v", len(lines), summary)
		}
	}
}

func TestADiskThatIsPutBackBringsNoDeletedLine(t *testing.T) {
	known.Bug(t, "bug-disk-put-back-after-a-loss.md", func(t *testing.T) {
		s := startShard(t)
		s.c.Stop()
		s.restart(s.c) // its proof fetches every line
		clustertest.KillAll(s.Nodes)
		putBack := s.c.Snapshot()
		for _, m := range s.Nodes {
			m.Wipe()
			m.Start()
		}
		s.acceptLoss()
		s.WaitHealthy()
		s.succeed("admin", "acknowledge", "--yes")
		s.succeed(deleteEveryLine...)
		s.c.Kill()
		putBack()
		s.restart(s.c)
		s.expectNoLine(s.Client(), "line")
	})
}

func TestAnUnconfirmedLineOnANodeThatIsDownIsDeletedToo(t *testing.T) {
	known.Bug(t, "bug-unconfirmed-line-outlives-a-delete.md", func(t *testing.T) {
		s := startShard(t)
		s.strandOnC("secret")
		s.succeed("admin", "delete", "secret", "--from", "1h", "--yes")
		s.restart(s.c)
		s.expectNoLine(s.Client(), "secret")
	})
}
