package node

import (
	"testing"
	"time"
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
		mib, share := copyFor(newCopyPace(int(c.mostMiB)<<20), time.Minute, c.load)
		if mib < 0.9*c.wantMiB || mib > 1.1*c.wantMiB {
			t.Errorf("%s: %.1f MiB a second, with %.2f of the processors taken; want %.0f", name, mib, share, c.wantMiB)
		}
	}
}

func TestASourceNeverHoldsAReplyUntilItTimesOut(t *testing.T) {
	p, now := newCopyPace(128<<20), time.Unix(1e9, 0)
	var last time.Duration
	for range 100 {
		last = p.hold(1<<20, now)
	}
	if last != maxReplyDelay || p.hold(1<<20, now.Add(time.Second)) != 0 {
		t.Errorf("the last of 100 replies waits %v, or the next second still pays for them", last)
	}
}

func TestANodeIsBusyFromLastingWorkOrARush(t *testing.T) {
	p, now := newCopyPace(128<<20), time.Unix(1e9, 0)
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
