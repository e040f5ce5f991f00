package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
	"github.com/shardlight/shardlight/internal/write/ingest"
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

func TestMembersThatMissedADeleteShowNoDeletedLine(t *testing.T) {
	known.Bug(t, "bug-cut-off-gateway-shows-deleted-lines.md", func(t *testing.T) {
		t.Parallel()
		c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1, Gateways: 2})
		s := &shard{Cluster: c, t: t, a: c.Nodes[0], b: c.Nodes[1], c: c.Nodes[2], start: time.Now().Add(-20 * time.Minute)}
		s.save(100)
		s.c.Stop()
		s.restart(s.c)
		apart := c.Gateways[1]
		clustertest.KillAll([]*clustertest.Member{apart, s.c})
		s.succeed(deleteEveryLine...)
		clustertest.KillAll(append([]*clustertest.Member{s.a, s.b}, c.Controls...))
		s.c.Start()
		apart.Start()
		s.expectNoLine(apart.Client(), "line")
	})
}

func TestAnUnconfirmedLineOnANodeThatIsDownIsDeletedToo(t *testing.T) {
	known.Bug(t, "bug-unconfirmed-line-outlives-a-delete.md", func(t *testing.T) {
		s := startShard(t)
		s.a.Pause()
		s.b.Pause()
		s.writeTo(s.c, "secret")
		s.c.Kill()
		s.a.Resume()
		s.b.Resume()
		s.succeed("admin", "delete", "secret", "--from", "1h", "--yes")
		s.restart(s.c)
		s.expectNoLine(s.Client(), "secret")
	})
}

// writeTo stores a line on one node, as a gateway does that dies before it reaches the others.
func (s *shard) writeTo(node *clustertest.Member, message string) {
	saved, readErr := os.ReadFile(filepath.Join(node.Dir, agent.MapFile))
	m, err := shardmap.Decode(saved)
	if err != nil {
		s.t.Fatal(readErr, err)
	}
	pool := wire.NewPool(wire.PoolConfig{Lane: wire.Ingest})
	defer pool.Close()
	request := ingest.Request{Records: []line.Record{{Time: s.start.UnixNano(), Message: message}}}
	for b := range ingest.Batches(request, line.BatchID{1}) {
		b.Arrival = time.Now().UnixNano()
		reply, err := pool.Link(wire.NodeTarget(m, m.NodeNamed(node.Name).ID)).Call(s.t.Context(), &msg.Write{Batch: *b})
		if _, confirmed := reply.(*msg.Confirm); !confirmed {
			s.t.Fatalf("%s did not take the line: %+v, %v", node.Name, reply, err)
		}
	}
}
