package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestHorizonUnderSteppedClocks(t *testing.T) {
	const start, retention = 1000 * day, 14 * day
	for step, want := range map[time.Duration]time.Duration{0: day, 365 * day: day + day/4, -365 * day: 0, -day / 2: day / 2} {
		m := &shardmap.Map{Retention: retention, Horizon: int64(start - retention)}
		var h horizonClock
		for now := time.Duration(0); now <= day; now += 10 * time.Second {
			d := &draft{base: m}
			h.advance(d, now, func() (int64, bool) { return int64(start + now + step), true })
			m = d.read()
		}
		if got := time.Duration(m.Horizon) - (start - retention); got != want {
			t.Errorf("with every clock stepped by %s, a day moved the horizon %s, want %s", step, got, want)
		}
	}
}

func TestClocksThatJumpAheadUnderAControllerDeleteNothingEarly(t *testing.T) {
	const start, retention = 1000 * day, 14 * day
	for _, jump := range []time.Duration{time.Minute, day, 365 * day} {
		m := &shardmap.Map{Retention: retention, Horizon: int64(start - retention)}
		var h horizonClock
		for now := time.Duration(0); now <= retention+day; now += time.Minute {
			shown := start + now
			if now > day {
				shown += jump
			}
			if now == 3*day {
				h = horizonClock{movedAt: now} // another controller takes over
			}
			d := &draft{base: m}
			h.advance(d, now, func() (int64, bool) { return int64(shown), true })
			m = d.read()
			if kept := start + now - time.Duration(m.Horizon); kept < retention || kept > retention+2*time.Minute {
				t.Fatalf("%v after a jump of %v, lines are kept for %v", now-day, jump, kept)
			}
		}
	}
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

func TestParseRetention(t *testing.T) {
	for text, want := range map[string]time.Duration{"off": 0, "14d": 14 * day, "2w": 14 * day, "1.5d": 36 * time.Hour, "90m": 90 * time.Minute} {
		if got, err := ParseRetention(text); err != nil || got != want {
			t.Errorf("%s: got %s, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "14", "0", "0d", "-1d", "d", "NaNd", "1e9d", "1ms", "two weeks"} {
		if got, err := ParseRetention(text); err == nil {
			t.Errorf("%q: got %s", text, got)
		}
	}
}
