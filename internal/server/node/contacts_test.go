package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

func TestABackupHasALineThatWasSavedLongAfterItArrived(t *testing.T) {
	s := startShard(t)
	s.strandOnC("late")
	time.Sleep(35 * time.Second) // a shorter absence is covered by the overlap of backups
	since := time.Now()
	s.succeed("backup", t.TempDir())
	s.restart(s.c)
	s.WaitHealthy()
	s.awaitLines(client.SearchRequest{Query: "late"}, 1, api.Complete)
	r := s.Run("backup", t.TempDir(), "--since", time.Since(since).String())
	if !regexp.MustCompile(`Backed up (1|1001) line`).MatchString(r.Stdout) {
		t.Errorf("%+v", r)
	}
}

func TestABackupHasALineThatAFrozenGatewaySentLate(t *testing.T) {
	s := startShard(t)
	s.WaitHealthy()
	arrival := time.Now().Add(-3 * time.Minute)
	s.succeed("backup", t.TempDir())
	for _, node := range []*clustertest.Member{s.a, s.b, s.c} {
		s.writeArrived(node, "late", arrival)
	}
	r := s.Run("backup", t.TempDir(), "--since", "150s")
	if !regexp.MustCompile(`Backed up 1001 line`).MatchString(r.Stdout) {
		t.Errorf("%+v", r)
	}
}

// strandOnC leaves a line on c alone, and kills c.
func (s *shard) strandOnC(message string) {
	s.WaitHealthy()
	s.a.Pause()
	s.b.Pause()
	s.writeTo(s.c, message)
	s.c.Kill()
	s.a.Resume()
	s.b.Resume()
}

// writeTo stores a line on one node, as a gateway does that dies before it reaches the others.
func (s *shard) writeTo(node *clustertest.Member, message string) {
	s.writeArrived(node, message, time.Now())
}

func (s *shard) writeArrived(node *clustertest.Member, message string, arrival time.Time) {
	saved, readErr := os.ReadFile(filepath.Join(node.Dir, agent.MapFile))
	m, err := shardmap.Decode(saved)
	if err != nil {
		s.t.Fatal(readErr, err)
	}
	pool := wire.NewPool(wire.PoolConfig{Lane: wire.Ingest})
	defer pool.Close()
	request := ingest.Request{Records: []line.Record{{Time: s.start.UnixNano(), Message: message}}}
	for b := range ingest.Batches(request, line.BatchID{1}) {
		b.Arrival = arrival.UnixNano()
		clustertest.Eventually(s.t, node.Name+" takes the line", func() error {
			reply, err := pool.Link(wire.NodeTarget(m, m.NodeNamed(node.Name).ID)).Call(s.t.Context(), &msg.Write{Batch: *b})
			if refusal, refused := reply.(*msg.Refuse); refused {
				return errors.New(refusal.Reason.String())
			}
			return err
		})
	}
}
