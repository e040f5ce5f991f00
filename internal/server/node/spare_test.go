package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestANodeWithNoReplicaSaysThatItsDiskFails(t *testing.T) {
	s := startShard(t)
	spare := s.NewNode("n3")
	spare.Start()
	s.WaitFor("the new node", func(c *api.Cluster) bool { return len(c.Nodes) == 4 })
	obstacle := filepath.Join(spare.Dir, "probe"+vfs.TempSuffix)
	s.WaitFor("writes to fail", func(*api.Cluster) bool { return os.MkdirAll(filepath.Join(obstacle, "inside"), 0o700) == nil })
	s.awaitProblem("n3 cannot write to its disk")
	s.succeed("admin", "drain", s.a.Name)
	s.WaitFor("the drain", func(c *api.Cluster) bool { return c.Nodes[0].State == "draining" })
	if n := s.Status().Nodes[3]; n.Replicas > 0 {
		t.Errorf("it is given a replica: %+v", n)
	}
	if err := os.RemoveAll(obstacle); err != nil {
		t.Fatal(err)
	}
	s.awaitMembers(s.b, s.c, spare)
}
