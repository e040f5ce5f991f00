package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// waitLeft returns the longest wait for a dropped node, or 0 unless every shard serves on two replicas and waits.
func waitLeft(s *api.Cluster) (left time.Duration) {
	for _, shard := range s.Shards {
		if len(shard.Replicas) != 2 || !shard.Available || shard.NextCopy == nil || shard.NextCopy.WaitsFor != api.WaitsForReturn {
			return 0
		}
		left = max(left, time.Duration(shard.NextCopy.InSeconds)*time.Second)
	}
	return left
}

func TestTheWaitForAZoneOutlastsControllersAndPauses(t *testing.T) {
	const wait, away = time.Hour, 10 * time.Second
	c, l := start(t, clustertest.Options{Nodes: 9, Zones: 3, Env: []string{"SHARDLIGHT_OUTAGE_REPLACE_AFTER=1h"}})
	c.WaitHealthy()
	if out := mustRun(t, c, 0, "status"); !strings.Contains(out, "Tolerance: 9 shards can take 1 more failure\n") {
		t.Errorf("with all well, status says:\n%s", out)
	}
	zone := []*clustertest.Member{c.Member("n0"), c.Member("n3"), c.Member("n6")}
	// longWait returns what is left of the wait, which never ends earlier than it should.
	longWait := func(failed time.Time) (left time.Duration) {
		c.WaitFor("every shard to wait for the zone", func(s *api.Cluster) bool {
			left = waitLeft(s)
			return left > wait/2
		})
		if least := wait - time.Since(failed); left < least {
			t.Fatalf("%v is left of the wait, and should be at least %v", left, least)
		}
		return left
	}
	failed := time.Now()
	for _, m := range zone {
		m.Kill()
	}
	before := longWait(failed)

	for _, m := range c.Controls {
		m.Kill()
	}
	c.WaitFor("the copies to wait for control", func(s *api.Cluster) bool {
		return s.Shards[0].NextCopy != nil && s.Shards[0].NextCopy.WaitsFor == api.WaitsForControl
	})
	time.Sleep(away) // The nodes alone see this time pass.
	for _, m := range c.Controls {
		m.Start()
	}
	c.WaitFor("a controller", func(s *api.Cluster) bool { return s.Controller != "" })
	c.Member("n1").Pause()
	c.WaitFor("the pause to show", func(s *api.Cluster) bool { return !nodeIn(s, "n1").Up })
	c.Member("n1").Resume()
	if after := longWait(failed); after > before-away {
		t.Errorf("%v was left of the wait, and %v is after control was away for %v", before, after, away)
	}
	c.WaitFor("each pair's arbiter to vouch for it", func(s *api.Cluster) bool {
		return !slices.ContainsFunc(s.Shards, func(s api.ShardStatus) bool { return s.Arbiter == "" || *s.FailuresTolerated != 1 })
	})
	if out := mustRun(t, c, 0, "status"); !strings.Contains(out, "9 shards can take 1 more failure") || !strings.Contains(out, "Next copy: ") {
		t.Errorf("with a zone down, status says:\n%s", out)
	}

	for _, m := range zone {
		m.Start()
	}
	c.WaitFor("the zone to be back", func(s *api.Cluster) bool {
		return s.Healthy && !slices.ContainsFunc(s.Shards, func(s api.ShardStatus) bool { return s.NextCopy != nil || *s.FailuresTolerated != 1 })
	})
	failed = time.Now()
	for _, m := range zone {
		m.Kill()
	}
	longWait(failed)
	l.check()
}
