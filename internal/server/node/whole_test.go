package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestANodeIsReadyOnceTheClusterHasBeenWhole(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1, InMemory: true, Env: []string{"SHARDLIGHT_READY_ONCE_WHOLE=true"}})
	awaitReady := func(m *clustertest.Member) {
		clustertest.Eventually(t, "a ready node", func() error {
			if !isReady(t, m) {
				return errors.New("it is not")
			}
			return nil
		})
	}
	dead, restarted, calm := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	awaitReady(calm)
	dead.Kill()
	c.WaitFor("two replicas", func(s *api.Cluster) bool { return len(s.Shards[0].Replicas) == 2 })
	restarted.Stop()
	restarted.Start()
	c.Save(clustertest.Record{"time": client.Time(time.Now()), "message": "both replicas serve"})
	awaitReady(calm)
	if isReady(t, restarted) {
		t.Error("a new node is ready while a shard has two replicas")
	}
	dead.Start()
	awaitReady(restarted)
}
