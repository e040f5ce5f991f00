package node

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
)

// copyFor has a learner copy for so long, on a node where searches take a share of the processors, and
// 100 MiB a second take half of them. It returns the MiB a second and the share that was taken, over the last half.
func copyFor(p *copyPace, d time.Duration, l load) (mib, share float64) {
	const sharePerByte = 0.5 / (100 << 20)
	now, searches, total := time.Unix(1e9, 0), l.all, 0
	ready := now
	for elapsed := time.Duration(0); elapsed < d; elapsed += copyReview {
		now = now.Add(copyReview)
		bytes := 0
		for ready.Before(now) {
			part := p.partBytes()
			bytes += part
			ready = ready.Add(p.take(part, ready))
		}
		l.all = searches + float64(bytes)/copyReview.Seconds()*sharePerByte
		p.review(l, now)
		if elapsed >= d/2 {
			total += bytes
		}
	}
	perSecond := float64(total) / (d / 2).Seconds()
	return perSecond / (1 << 20), searches + perSecond*sharePerByte
}

func TestCopiesTakeTheTimeThatSearchesLeave(t *testing.T) {
	for name, c := range map[string]struct {
		load             load
		mostMiB, wantMiB float64
	}{
		"no searches":   {load{all: 0.9}, 128, 128},
		"a few":         {load{searched: true, all: 0.25}, 128, 60},
		"many":          {load{searched: true, all: 0.8}, 128, 8},
		"a rush":        {load{searched: true, rush: true}, 128, 8},
		"a lower limit": {load{searched: true, all: 0.25}, 2, 2},
	} {
		mib, share := copyFor(newCopyPace(int(c.mostMiB)<<20, 2), time.Minute, c.load)
		if mib < 0.9*c.wantMiB || mib > 1.1*c.wantMiB {
			t.Errorf("%s: %.1f MiB a second, with %.2f of the processors taken; want %.0f", name, mib, share, c.wantMiB)
		}
	}
}

func TestASourceNeverHoldsAReplyUntilItTimesOut(t *testing.T) {
	p, now := newCopyPace(128<<20, 2), time.Unix(1e9, 0)
	var last time.Duration
	for range 100 {
		last = p.hold(1<<20, now)
	}
	if last != maxReplyDelay || p.hold(1<<20, now.Add(time.Second)) != 0 {
		t.Errorf("the last of 100 replies waits %v, or the next second still pays for them", last)
	}
}

func TestANodeIsBusyFromLastingWorkOrARush(t *testing.T) {
	p, now := newCopyPace(128<<20, 2), time.Unix(1e9, 0)
	for _, step := range []struct {
		load  load
		lasts time.Duration
		busy  bool
	}{
		{load{own: 0.3}, time.Minute, false},
		{load{own: 1}, time.Second, false},
		{load{own: 0.8}, time.Minute, true},
		{load{own: 0.3}, time.Minute, false},
		{load{rush: true}, time.Second, true},
		{load{}, busyMemory, false},
	} {
		for range step.lasts / copyReview {
			now = now.Add(copyReview)
			p.review(step.load, now)
		}
		if p.busy(now) != step.busy {
			t.Errorf("after %+v, busy is %t", step, !step.busy)
		}
	}
}

// A larger node's shards may gain more than 8 MiB a second, and a copy at that pace would never end.
func TestTheLeastPaceGrowsWithTheProcessors(t *testing.T) {
	for processors, want := range map[int]float64{1: 8, 16: 64, 64: 128} {
		if mib, _ := copyFor(newCopyPace(128<<20, processors), time.Minute, load{searched: true, all: 0.9}); mib < 0.9*want || mib > 1.1*want {
			t.Errorf("%d busy processors copy %.1f MiB a second; want %.0f", processors, mib, want)
		}
	}
}

func TestTheCopyOfALastReplicaIsNotPaced(t *testing.T) {
	type nodes = []shardmap.NodeID
	a := &host.Assignment{Map: &shardmap.Map{Nodes: []shardmap.Node{{ID: 1}, {ID: 2}, {ID: 3, Down: true}, {ID: 4}}}}
	for _, c := range []struct {
		members nodes
		paced   shardmap.NodeID
	}{{nodes{1, 2, 3}, 4}, {nodes{1, 2}, 4}, {nodes{1, 3}, 0}, {nodes{1}, 0}} {
		a.Shards = []shardmap.Shard{{Members: c.members, Learner: 4}}
		if got := pacedLearner(a, 0); got != c.paced {
			t.Errorf("with members %v, node %d is paced; want %d", c.members, got, c.paced)
		}
	}
}
