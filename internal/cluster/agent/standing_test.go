package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestWhenNodesAloneKeepAGatewaysStanding(t *testing.T) {
	for name, c := range map[string]struct {
		cut                      int
		away, alone              time.Duration
		atFirst, removed         bool
		unlisted, needsEveryNode bool
		want                     bool
	}{
		"most nodes":                                 {cut: 2, want: true},
		"most nodes, after a restart":                {cut: 1, away: 30 * time.Second, want: true},
		"half of the nodes":                          {cut: 3, want: true},
		"half of the nodes, after a long time alone": {cut: 3, alone: 5 * time.Minute, want: true},
		"a minority":                                 {cut: 4, atFirst: true},
		"most nodes, after a long absence":           {cut: 1, away: shardmap.StandingTime},
		"most nodes, and it is not listed":           {cut: 1, unlisted: true},
		"most nodes, and it needs every one":         {cut: 1, needsEveryNode: true},
		"every node that is not removed":             {cut: 1, removed: true, unlisted: true, needsEveryNode: true, want: true},
		"every node":                                 {away: time.Hour, unlisted: true, needsEveryNode: true, want: true},
	} {
		dir := t.TempDir()
		synctest.Test(t, func(t *testing.T) {
			last := &Agent{config: Config{Dir: dir}}
			last.loadStanding()
			last.renewStanding(time.Now())
			last.saveStanding(time.Time{})
			time.Sleep(c.away + time.Millisecond)

			m := sixNodes()
			m.ClusterVersion, m.Shards = shardmap.VersionListedGateways, m.Shards[1:2]
			m.Gateways = []shardmap.Gateway{{ID: last.gatewayID, Gone: c.unlisted}}
			if c.removed {
				m.Nodes[0].State = shardmap.Removed
			}
			w, stop := startLeaseWorld(m, make([]time.Duration, 6))
			defer stop()
			synctest.Wait()
			w.gateway.config.Dir, w.gateway.config.NeedsEveryNode = dir, c.needsEveryNode
			w.gateway.loadStanding()
			cut := func(nodes int, d time.Duration) {
				for i := range w.cut {
					w.cut[i].Store(i < nodes)
				}
				time.Sleep(d)
			}
			if c.atFirst {
				cut(0, 2*time.Second)
				if cut(c.cut, shardmap.MinorityTime-time.Second); !w.gateway.HasStanding() {
					t.Fatalf("%s: it does not outlast an election", name)
				}
			}
			cut(len(w.cut), c.alone)
			cut(c.cut, 3*time.Second)
			for range 500 {
				time.Sleep(300 * time.Millisecond)
				if got, vouches := w.gateway.HasStanding(), w.vouchesWithin(0); got != c.want || !vouches {
					t.Fatalf("%s: it has its standing: %t, and its lease: %t", name, got, vouches)
				}
			}
		})
	}
}

func TestAReadWaitsBrieflyForTheStanding(t *testing.T) {
	for name, c := range map[string]struct {
		cutFor, patience, within time.Duration
		want                     bool
	}{
		"the last node returns": {cutFor: 300 * time.Millisecond, patience: 8 * time.Second, within: 600 * time.Millisecond, want: true},
		"it stays away":         {cutFor: time.Hour, patience: 8 * time.Second, within: time.Second},
		"with much time":        {cutFor: time.Hour, patience: time.Minute, within: 2 * time.Second},
		"with no time":          {cutFor: time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := sixNodes()
			m.ClusterVersion = shardmap.VersionListedGateways
			w, stop := startLeaseWorld(m, make([]time.Duration, 6))
			defer stop()
			w.cut[0].Store(true)
			time.Sleep(3 * time.Second)
			defer time.AfterFunc(c.cutFor, func() { w.cut[0].Store(false) }).Stop()

			ctx, cancel := context.WithTimeout(t.Context(), c.patience)
			defer cancel()
			began := time.Now()
			err := w.gateway.VouchForRead(ctx)
			if got, took := w.gateway.HasStanding(), time.Since(began); err != nil || got != c.want || took > c.within {
				t.Errorf("%s: after %v it has its standing: %t, and the error is %v", name, took, got, err)
			}
		})
	}
}

// A heartbeat tells control of the map that was received, while searches still go by the one that was published.
func TestAGatewayHasNoStandingUntilItHasPublishedADismissal(t *testing.T) {
	withTerm := func(a shardmap.Arbitration) *shardmap.Map {
		return &shardmap.Map{Shards: []shardmap.Shard{{Arbitration: a}}}
	}
	none, stands, dismissed := shardmap.Arbitration{}, shardmap.Arbitration{Term: 5}, shardmap.Arbitration{Term: 5, Dismissed: true}
	for _, c := range []struct {
		published, received shardmap.Arbitration
		want                bool
	}{{none, stands, true}, {stands, stands, true}, {dismissed, none, true}, {stands, dismissed, false}, {stands, none, false}, {stands, shardmap.Arbitration{Term: 8}, false}} {
		var a Agent
		a.standing.asked.Store(new(time.Now().Add(time.Hour)))
		a.published.Store(withTerm(c.published))
		a.received.Store(withTerm(c.received))
		if a.HasStanding() != c.want {
			t.Errorf("%+v: got the opposite", c)
		}
	}
}
