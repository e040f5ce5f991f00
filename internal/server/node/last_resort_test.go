package node_test

import (
	"fmt"
	"testing"
	"time"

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
	clustertest.Eventually(t, "the gateway to reach control", func() error {
		status, err := apart.Client().Cluster(t.Context())
		if err == nil && (status.Controller == "" || len(status.Nodes) == 0) {
			return fmt.Errorf("got %+v", status)
		}
		return err
	})
	s.expectNoLine(apart.Client(), "line")
}

func TestAGatewayThatReachesControlStillShowsALoneReplicasLines(t *testing.T) {
	s := startShard(t)
	s.c.Stop()
	s.restart(s.c) // its proof fetches every line
	clustertest.KillAll([]*clustertest.Member{s.a, s.b})
	clustertest.Eventually(t, "the survivor's lines", func() error {
		lines, summary, err := s.Client().SearchAll(t.Context(), client.SearchRequest{Query: "line", From: "1h", To: client.Time(time.Now())})
		if err == nil && len(lines) != s.saved {
			return fmt.Errorf("got %d lines, in the answer %+v", len(lines), summary)
		}
		return err
	})
}
