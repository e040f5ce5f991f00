package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAnUpgradeRollsAndThenShutsOutTheEarlierRelease(t *testing.T) {
	c, l := start(t, clustertest.Options{})
	earlier, later, first := clustertest.Binary(t), clustertest.LaterRelease(t), c.Status().ClusterVersion
	restartWith := func(program string, members ...*clustertest.Member) {
		for _, m := range members {
			m.Stop()
			m.Argv[0] = program
			m.Start()
			c.WaitFor(m.Name+" to return", func(s *api.Cluster) bool { return diagnose.Settled(s) && !hasProblem(s, "down") })
		}
	}
	restartWith(later, c.Gateways...)
	l.underLoad(func() {
		restartWith(later, slices.Concat(c.Controls, c.Nodes[:2])...)
		time.Sleep(10 * time.Second) // for the last controller to have heard every member
		if s := c.Status(); s.ClusterVersion != first || !hasProblem(s, fmt.Sprintf("Member n2 holds the cluster version at %d, by running an earlier release", first)) {
			t.Fatalf("with one node to go, the cluster version is %d, with %+v", s.ClusterVersion, s.Problems)
		}
		restartWith(earlier, c.Nodes[0]) // There is still a way back.
		restartWith(later, c.Nodes[0], c.Nodes[2])
		c.WaitFor("the version to rise", func(s *api.Cluster) bool { return s.ClusterVersion == first+1 && !hasProblem(s, "cluster version") })
	})
	if status := mustRun(t, c, 0, "status"); !strings.Contains(status, fmt.Sprintln("cluster version", first+1)) {
		t.Errorf("status says:\n%s", status)
	}
	awaitVersion(t, slices.Concat(c.Nodes, c.Gateways), c.Status().Version)

	mustRefuse := func(m *clustertest.Member) {
		t.Helper()
		before := len(m.Output())
		m.Argv[0] = earlier
		m.Start()
		m.WaitExit()
		if said := m.Output()[before:]; !strings.Contains(said, fmt.Sprintf("too old for the cluster: the cluster version is %d, and it supports up to %d", first+1, first)) {
			t.Errorf("%s said:\n%s", m.Name, said)
		}
	}
	for _, m := range []*clustertest.Member{c.Nodes[0], c.Gateways[0], c.Controls[0]} {
		m.Stop()
		mustRefuse(m)
		m.Wipe()
		mustRefuse(m)
		restartWith(later, m)
	}
	l.check()
}
