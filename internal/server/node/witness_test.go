package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// The third control member runs throughout, but is paused during the delete.
func TestOneWitnessLetsNoDeletedLineShow(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1, Gateways: 2})
	s := &shard{Cluster: c, t: t, a: c.Nodes[0], b: c.Nodes[1], c: c.Nodes[2], start: time.Now().Add(-20 * time.Minute)}
	s.save(100)
	s.c.Stop()
	s.restart(s.c)
	s.awaitWitnesses()
	controller := c.Member(s.WaitFor("control to settle", diagnose.Settled).Controller)
	others := slices.DeleteFunc(slices.Clone(c.Controls), func(m *clustertest.Member) bool { return m == controller })
	witness, old, apart := others[0], []*clustertest.Member{controller, others[1]}, c.Gateways[1]
	s.control((*clustertest.Member).Pause)
	clustertest.KillAll([]*clustertest.Member{apart, s.c})
	goBack := []func(){old[0].Snapshot(), old[1].Snapshot()}
	for _, m := range old {
		m.Resume()
	}
	s.succeed(deleteEveryLine...)

	clustertest.KillAll(append([]*clustertest.Member{s.a, s.b, c.Gateways[0]}, old...))
	for i, m := range old {
		goBack[i]()
		m.Start()
	}
	witness.Resume()
	s.c.Start()
	apart.Start()
	clustertest.Eventually(t, "the gateway to reach control", func() error {
		for _, m := range c.Controls {
			if !m.Running() { // Its etcd has found the others' logs to differ. It starts afresh, as under a supervisor.
				m.Start()
			}
		}
		return reachesControl(t, apart)
	})
	s.expectNoLine(apart.Client(), "line")
}
