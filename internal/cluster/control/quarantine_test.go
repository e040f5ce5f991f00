package control_test

import (
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestASpareThatPeersCannotReachGetsNoReplicaUntilTheyCan(t *testing.T) {
	c, l := start(t, clustertest.Options{Shards: 4, Env: []string{"SHARDLIGHT_REPLACE_AFTER=3s"}})
	spare := c.NewNode("n3", "--advertise", clustertest.Address(clustertest.Ports(t, 1)))
	l.underLoad(func() {
		spare.Start()
		c.WaitFor("the quarantine", func(s *api.Cluster) bool {
			return says("n3 is quarantined")(s) && nodeIn(s, "n3").Replicas == 0 && s.Healthy
		})
		spare.Stop()
		spare.Argv = append(spare.Argv, "--advertise", spare.Flag("--listen"))
		spare.Start()
		c.WaitFor("its end", func(s *api.Cluster) bool { return !says("quarantined")(s) && nodeIn(s, "n3").Replicas > 0 && s.Healthy })
	})
}
