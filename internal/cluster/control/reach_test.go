package control_test

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestANodeWhosePortIsClosedIsReplaced(t *testing.T) {
	c, l := start(t, clustertest.Options{Nodes: 4, Shards: 1})
	closed := c.Member(c.WaitHealthy().Shards[0].Replicas[0])
	closed.Stop()
	closed.Argv = append(closed.Argv, "--advertise", clustertest.Address(clustertest.Ports(t, 1)))
	closed.Start()
	c.WaitFor("its replica to move", func(s *api.Cluster) bool {
		return s.Healthy && !slices.Contains(s.Shards[0].Replicas, closed.Name)
	})
	l.check()
}
