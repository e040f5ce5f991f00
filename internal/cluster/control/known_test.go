package control

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestClocksThatAllJumpAheadDeleteNothingEarly(t *testing.T) {
	known.Bug(t, "bug-clocks-jump-unseen.md", func(t *testing.T) {
		const start, retention, jump = 1000 * day, 14 * day, 365 * day
		m := &shardmap.Map{Retention: retention, Horizon: int64(start - retention)}
		var h horizonClock
		for now := time.Duration(0); now <= day; now += 10 * time.Second {
			d := &draft{base: m}
			h.advance(d, now, func() (int64, bool) { return int64(start + now + jump), true })
			m = d.read()
		}
		if kept := start + day - time.Duration(m.Horizon); kept < retention {
			t.Errorf("a day after the jump, lines are kept for %v of %v", kept, retention)
		}
	})
}
