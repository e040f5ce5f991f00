package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// missDelete leaves everything down. The gateway that it returns, and the shard's third node, were so during a delete.
func missDelete(t *testing.T) (*shard, *clustertest.Member) {
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1, Gateways: 2})
	s := &shard{Cluster: c, t: t, a: c.Nodes[0], b: c.Nodes[1], c: c.Nodes[2], start: time.Now().Add(-20 * time.Minute)}
	s.save(100)
	s.c.Stop()
	s.restart(s.c)
	apart := c.Gateways[1]
	clustertest.KillAll([]*clustertest.Member{apart, s.c})
	s.succeed(deleteEveryLine...)
	clustertest.KillAll(append([]*clustertest.Member{s.a, s.b}, c.Controls...))
	return s, apart
}

func TestMembersThatMissedADeleteShowNoDeletedLine(t *testing.T) {
	t.Parallel()
	s, apart := missDelete(t)
	s.c.Start()
	apart.Start()
	s.expectNoLine(apart.Client(), "line")
}

func TestAControlThatRecoversFromThoseMembersLetsNoDeletedLineShow(t *testing.T) {
	t.Parallel()
	s, apart := missDelete(t)
	s.Gateways[0].Kill()
	for _, m := range s.Controls {
		m.Wipe()
		m.Start()
	}
	s.c.Start()
	apart.Start()
	awaitControl(t, apart)
	s.expectNoLine(apart.Client(), "line")
}

func awaitControl(t *testing.T, gateway *clustertest.Member) {
	t.Helper()
	clustertest.Eventually(t, "the gateway to reach control", func() error { return reachesControl(t, gateway) })
}

func reachesControl(t *testing.T, gateway *clustertest.Member) error {
	status, err := gateway.Client().Cluster(t.Context())
	if err == nil && (status.Controller == "" || len(status.Nodes) == 0) {
		return fmt.Errorf("got %+v", status)
	}
	return err
}

func TestAControlOnOldDisksLetsNoDeletedLineShow(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 1, Gateways: 2})
	s := &shard{Cluster: c, t: t, a: c.Nodes[0], b: c.Nodes[1], c: c.Nodes[2], start: time.Now().Add(-20 * time.Minute)}
	s.save(100)
	s.c.Stop()
	s.restart(s.c)
	s.awaitWitnesses()
	apart := c.Gateways[1]
	s.control((*clustertest.Member).Pause)
	clustertest.KillAll([]*clustertest.Member{apart, s.c})
	var goBack []func()
	s.control(func(m *clustertest.Member) { goBack = append(goBack, m.Snapshot()) })
	s.control((*clustertest.Member).Resume)
	s.WaitFor("a controller", func(c *api.Cluster) bool { return c.Controller != "" })
	s.succeed(deleteEveryLine...)

	clustertest.KillAll(c.Members())
	for i, m := range c.Controls {
		goBack[i]()
		m.Start()
	}
	s.c.Start()
	apart.Start()
	awaitControl(t, apart)
	s.expectNoLine(apart.Client(), "line")
}

// awaitWitnesses waits until each control member has followed a controller that was sure of its map, since it last started.
func (s *shard) awaitWitnesses() {
	s.t.Helper()
	for _, m := range s.Controls {
		clustertest.Eventually(s.t, m.Name+" to be a witness", func() error {
			if log := m.Output(); strings.LastIndex(log, "can vouch for the map") <= strings.LastIndex(log, "as a learner") {
				return errors.New("it is not")
			}
			return nil
		})
	}
}

func TestAGatewayThatReachesControlStillShowsALoneReplicasLines(t *testing.T) {
	s := startShard(t)
	s.awaitEveryLine(s.c)
	clustertest.KillAll([]*clustertest.Member{s.a, s.b})
	clustertest.Eventually(t, "the survivor's lines", func() error {
		lines, summary, err := s.Client().SearchAll(t.Context(), client.SearchRequest{Query: "line", From: "1h", To: client.Time(time.Now())})
		if err == nil && len(lines) != s.saved {
			return fmt.Errorf("got %d lines, in the answer %+v", len(lines), summary)
		}
		return err
	})
}

func TestALoneReplicasLinesStillShowAfterAnElection(t *testing.T) {
	s := startShard(t)
	s.awaitEveryLine(s.c)
	s.awaitWitnesses()
	clustertest.KillAll([]*clustertest.Member{s.a, s.b})
	s.Member(s.WaitFor("a controller", func(c *api.Cluster) bool { return c.Controller != "" }).Controller).Kill()
	s.forgetWrites() // and the last controller's word
	s.awaitLines(client.SearchRequest{Query: "line", From: "1h", To: client.Time(time.Now())}, s.saved, api.Partial)
}
