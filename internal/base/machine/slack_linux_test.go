package machine

import (
	"testing"
	"time"
)

func TestTicksAreThoseOfTheAllowedProcessors(t *testing.T) {
	const stat = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 0 2 30 4 0 0 5 1 0\ncpu1 100 0 0 0 0 0 0 0 0 0\ncpu2 0 0 0 6 0 0 0 0 0 0\nintr 7 7 7 7\n"
	if idle, all := ticksIn([]byte(stat), func(cpu int) bool { return cpu != 1 }); idle != 40 || all != 48 {
		t.Errorf("%d of %d ticks are idle", idle, all)
	}
}

func TestSlackLastsWhileSpareWorkUsesIt(t *testing.T) {
	var s Slack
	now := usage{at: time.Now()}
	s.observe(new(now), 2)
	for i, step := range []struct {
		own, machine int64 // percent
		spare        bool
	}{{60, 60, false}, {20, 35, true}, {60, 63, true}, {10, 68, false}, {60, 60, false}, {10, 10, true}, {80, 5, false}} {
		now.at, now.process = now.at.Add(time.Second), now.process+2*time.Second*time.Duration(step.own)/100
		now.idle, now.all = now.idle+100-step.machine, now.all+100
		if s.observe(new(now), 2); s.spare.Load() != step.spare {
			t.Errorf("step %d: %+v", i, step)
		}
	}
}
