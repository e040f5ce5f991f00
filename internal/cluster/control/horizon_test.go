package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/known"
)

const (
	day         = 24 * time.Hour
	clocksStart = 1000 * day
)

// aging is a cluster's retention on fake clocks. It notes when each line truly arrived, and fails the test if one goes early.
type aging struct {
	t *testing.T
	m *shardmap.Map
	h horizonClock
	// now is the true time since the start, and ahead is how wrong every clock is.
	now, ahead time.Duration
	// counted is the nodes' count.
	counted int64
	lines   []agingLine
	// longest is the greatest age at which a line has gone.
	longest time.Duration
}

type agingLine struct {
	arrival int64
	truly   time.Duration
}

func newAging(t *testing.T, retention time.Duration) *aging {
	a := &aging{t: t, m: &shardmap.Map{Horizon: shardmap.HorizonAt(int64(clocksStart), retention), Present: int64(clocksStart)}, counted: int64(clocksStart)}
	a.m.SetRetention(retention, 1)
	a.run(retention, true)
	return a
}

// run lets time pass, with a line arriving each minute. If control is down, a new controller follows.
func (a *aging) run(span time.Duration, controlUp bool) {
	a.t.Helper()
	for range span / time.Minute {
		a.now += time.Minute
		clock := int64(clocksStart + a.now + a.ahead)
		a.counted = a.m.BoundCount(max(a.counted, a.m.RetentionClock.Counted)+int64(time.Minute), clock)
		if controlUp {
			d := &draft{base: a.m}
			a.h.advance(d, a.now, func() (nodesTime, bool) { return nodesTime{clock, a.counted}, true })
			a.m = d.read()
		} else {
			a.h = horizonClock{movedAt: a.now}
		}
		a.lines = append(a.lines, agingLine{max(clock, a.m.Present), a.now})
		for ; a.lines[0].arrival < a.m.Horizon; a.lines = a.lines[1:] {
			age := a.now - a.lines[0].truly
			if age < a.m.Retention() {
				a.t.Fatalf("a line has gone after %v of %v", age, a.m.Retention())
			}
			a.longest = max(a.longest, age)
		}
	}
}

// restartAll has every member start again, after so long.
func (a *aging) restartAll(off time.Duration) {
	a.now += off
	a.h, a.counted = horizonClock{movedAt: a.now}, 0
}

func (a *aging) lag() time.Duration {
	return clocksStart + a.now + a.ahead - time.Duration(a.m.Present)
}

func TestHorizonUnderSteppedClocks(t *testing.T) {
	for step, want := range map[time.Duration]time.Duration{0: day, 365 * day: day, -365 * day: 0, -day / 2: day / 2} {
		a := newAging(t, 14*day)
		before := a.m.Horizon
		a.ahead = step
		a.run(day, true)
		if got := time.Duration(a.m.Horizon - before); got != want {
			t.Errorf("with every clock stepped by %s, a day moved the horizon %s, want %s", step, got, want)
		}
	}
}

func TestClocksThatAllJumpAheadDeleteNothingEarly(t *testing.T) {
	t.Parallel()
	const retention = 14 * day
	for name, jump := range map[string]func(a *aging, by time.Duration){
		"under a controller": func(a *aging, by time.Duration) {
			a.ahead += by
			a.run(day, true)
			a.run(time.Minute, false)
		},
		"while control is down": func(a *aging, by time.Duration) {
			a.run(day, false)
			a.ahead += by
			a.run(day, false)
		},
		"as every member restarts": func(a *aging, by time.Duration) {
			a.run(day, false)
			a.ahead += by
			a.restartAll(0)
		},
		"before the retention is raised": func(a *aging, by time.Duration) {
			a.ahead += by
			a.run(day, true)
			a.m.SetRetention(2*a.m.Retention(), 1)
		},
		"after the retention is raised": func(a *aging, by time.Duration) {
			a.m.SetRetention(2*a.m.Retention(), 1)
			a.run(day, true)
			a.ahead += by
		},
		"back to the right time": func(a *aging, by time.Duration) {
			a.ahead -= by
			a.run(day, true)
			a.ahead += by
		},
		"again and again": func(a *aging, by time.Duration) {
			for range 8 {
				a.ahead += by
				a.restartAll(0)
				a.run(5*day, true)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, by := range []time.Duration{5 * time.Minute, day, 365 * day} {
				a := newAging(t, retention)
				jump(a, by)
				a.run(5*retention, true)
				if a.lines[0].truly <= retention {
					t.Errorf("after a jump of %v, lines from before it never go", by)
				}
			}
		})
	}
}

func TestLinesFromBeforeAJumpGoOnTime(t *testing.T) {
	const retention, grace = 14 * day, time.Hour
	for _, jump := range []time.Duration{time.Minute, day, 365 * day} {
		a := newAging(t, retention)
		a.ahead = jump
		for since := time.Duration(0); since < retention; since += time.Minute {
			if since == 2*day {
				a.h = horizonClock{movedAt: a.now} // another controller takes over
			}
			a.run(time.Minute, true)
			if kept := clocksStart + a.now - time.Duration(a.m.Horizon); kept < retention+grace || max(kept, a.longest) > retention+grace+2*time.Minute {
				t.Fatalf("%v after a jump of %v, lines are kept for %v, and one was for %v", since, jump, kept, a.longest)
			}
		}
	}
}

func TestAnOutageIsMadeUpFor(t *testing.T) {
	a := newAging(t, 14*day)
	a.run(day, false)
	a.run(2*day, true)
	if a.lag() != day/2 {
		t.Errorf("two days after a day without control, the horizon lags by %v", a.lag())
	}
	a.run(2*day, true)
	if a.lag() != 0 {
		t.Errorf("four days after a day without control, the horizon lags by %v", a.lag())
	}

	a.restartAll(day)
	for range 14 + 4 + 1 {
		a.run(day, true)
		a.run(time.Minute, false) // an election
	}
	if a.lag() > time.Minute {
		t.Errorf("19 days after the cluster was off for one, the horizon lags by %v", a.lag())
	}
}

func TestLinesGoOnTimeAfterAnUpgradeThatFollowsARaisedRetention(t *testing.T) {
	known.Bug(t, "bug-upgrade-after-a-raised-retention.md", func(t *testing.T) {
		// Release 0.1.0 raised the retention from 1 day to 14, and left Present standing for 10 days.
		m := &shardmap.Map{Horizon: int64(clocksStart - day), Present: int64(clocksStart)}
		m.SetRetention(14*day, 1)
		a := &aging{t: t, m: m, lines: []agingLine{{arrival: int64(clocksStart)}}}
		a.restartAll(10 * day)
		a.run(20*day, true)
		if a.longest > 14*day*5/4 {
			t.Errorf("a line was kept for %v", a.longest)
		}
	})
}

func TestOneClockCannotAdvanceTheTime(t *testing.T) {
	r, behind := newRoster(), time.Now().Add(-time.Hour).UnixNano()
	for name, clock := range map[string]int64{"a": behind, "b": behind + int64(365*day)} {
		r.nodes[name] = &session{up: true, beat: &msg.Heartbeat{Clock: clock}}
	}
	if got, ok := r.agreedTime(); !ok || got != behind {
		t.Errorf("got %d, want %d", got, behind)
	}
}

func TestAMachineWithMostOfTheNodesHasOneClock(t *testing.T) {
	r, right := newRoster(), time.Now().Add(-time.Hour).UnixNano()
	for _, name := range []string{"a1", "a2", "a3"} {
		r.nodes[name] = &session{up: true, beat: &msg.Heartbeat{Machine: "a", Clock: right + int64(30*day)}}
	}
	if _, ok := r.agreedTime(); ok {
		t.Error("one machine agrees on the time")
	}
	for _, name := range []string{"b", "c"} {
		r.nodes[name] = &session{up: true, beat: &msg.Heartbeat{Machine: name, Clock: right}}
		if got, ok := r.agreedTime(); !ok || got != right {
			t.Errorf("with %s up, the time is %v off", name, time.Duration(got-right))
		}
	}
}
