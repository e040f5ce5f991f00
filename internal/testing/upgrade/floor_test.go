//go:build external

package upgrade

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

const (
	advice      = "stop every member first"
	linesBefore = 20
)

// startWithLines returns a cluster of an old release, and what it holds.
func startWithLines(t *testing.T, old string) (*clustertest.Cluster, contents) {
	c := clustertest.Start(t, clustertest.Options{Program: old, InMemory: true})
	for i := range linesBefore {
		c.Save(clustertest.Record{"time": time.Now(), "message": "before the upgrade", "number": i})
	}
	return c, read(t, c)
}

func startWith(program string, members ...*clustertest.Member) {
	for _, m := range members {
		m.Argv[0] = program
		m.Start()
	}
}

// mustRefuse starts a stopped member with a program, which must exit with the advice.
func mustRefuse(t *testing.T, program string, m *clustertest.Member) {
	t.Helper()
	logged := len(m.Output())
	startWith(program, m)
	m.WaitExit()
	if said := m.Output()[logged:]; !strings.Contains(said, advice) {
		t.Fatalf("%s said:\n%s", m.Name, said)
	}
}

func mustHold(t *testing.T, c *clustertest.Cluster, want contents) {
	t.Helper()
	if got := read(t, c); got != want {
		t.Fatalf("the cluster holds %+v, and not %+v", got, want)
	}
}

func TestARollFromBelowTheFloorStopsAndCanGoBack(t *testing.T) { forEach(t, belowFloor, tryToRoll) }

func tryToRoll(t *testing.T, old string) {
	c, want := startWithLines(t, old)
	before := c.WaitHealthy()
	for _, m := range []*clustertest.Member{c.Nodes[0], c.Gateways[0], c.Controls[0]} {
		m.Stop()
		files := fileSums(t, m.Dir)
		mustRefuse(t, clustertest.Binary(t), m)
		after := fileSums(t, m.Dir)
		maps.DeleteFunc(after, func(path string, _ [32]byte) bool { _, was := files[path]; return !was })
		if !maps.Equal(files, after) {
			t.Errorf("the files of %s went from %x to %x", m.Name, files, after)
		}
		startWith(old, m)
		c.WaitHealthy()
	}

	// A node with an empty directory is not taken in.
	newcomer := c.NewNode("newcomer")
	mustRefuse(t, clustertest.Binary(t), newcomer)

	// With no old control member left to warn it, a new controller learns of the old cluster from the nodes.
	for _, m := range c.Controls {
		m.Stop()
	}
	startWith(clustertest.Binary(t), c.Controls...)
	c.WaitFor("a controller to stop", func(*api.Cluster) bool {
		return slices.ContainsFunc(c.Controls, func(m *clustertest.Member) bool { return !m.Running() })
	})
	for _, m := range c.Controls {
		m.Stop()
	}
	startWith(old, c.Controls...)
	after := c.WaitFor("the old controller", func(s *api.Cluster) bool { return s.Healthy && s.Controller != "" })
	if after.ClusterVersion != before.ClusterVersion || len(after.Nodes) != len(before.Nodes) {
		t.Errorf("the cluster went from %+v to %+v", before, after)
	}
	mustHold(t, c, want)
}

func TestANodeMayMissTheFullStop(t *testing.T) { forEach(t, belowFloor, missTheFullStop) }

func missTheFullStop(t *testing.T, old string) {
	c, want := startWithLines(t, old)
	sharesProtocol := c.Status().ClusterVersion != 0
	c.Stop()
	away := c.Nodes[2]
	startWith(clustertest.Binary(t), slices.Concat(c.Controls, c.Nodes[:2], c.Gateways)...)
	c.WaitFor("the floor", func(s *api.Cluster) bool { return s.ClusterVersion == int(shardmap.FloorClusterVersion) })
	// Releases before 0.3.0 cannot even connect. Nor do they leave proof that a machine has not rebooted, so their replicas wait for the third.
	if sharesProtocol {
		c.Save(clustertest.Record{"time": time.Now(), "message": "while a node is away"})
		if want = read(t, c); want.lines != linesBefore+1 {
			t.Fatalf("without the node, the cluster holds %d lines", want.lines)
		}
		mustRefuse(t, old, away)
	}
	startWith(clustertest.Binary(t), away)
	c.WaitFor("the cluster version to rise", func(s *api.Cluster) bool {
		return s.Healthy && s.ClusterVersion == int(shardmap.SupportedClusterVersion)
	})
	c.Nodes[0].Stop()
	mustHold(t, c, want)
}

func TestControlMayLoseItsStateInTheFullStop(t *testing.T) { forEach(t, belowFloor, loseControl) }

func loseControl(t *testing.T, old string) {
	c, want := startWithLines(t, old)
	c.Stop()
	for _, m := range c.Controls {
		m.Wipe()
	}
	startWith(clustertest.Binary(t), c.Members()...)
	c.WaitFor("the cluster version to rise", func(s *api.Cluster) bool {
		return s.Healthy && s.ClusterVersion == int(shardmap.SupportedClusterVersion)
	})
	mustHold(t, c, want)
}
