package control

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// horizonClock moves the retention horizon, as far as the map's Tally allows. It goes at most
// a quarter faster than the controller's own monotonic clock, to make up for an outage of control.
type horizonClock struct {
	movedAt time.Duration
	doubts  doubtTimer
}

// nodesTime is what the nodes say of the time, in Unix nanoseconds.
type nodesTime struct {
	agreed int64
	// counted is as far as most nodes have counted the map's Tally on.
	counted int64
}

// advance moves the horizon about a hundred times in each retention period, and
// at least once a minute.
func (h *horizonClock) advance(d *draft, now time.Duration, ask func() (nodesTime, bool)) {
	m, elapsed := d.read(), now-h.movedAt
	if !m.Expiring() {
		h.movedAt = now
		return
	}
	if elapsed < min(max(m.Retention()/100, time.Second), time.Minute) {
		return
	}
	h.movedAt = now
	told, ok := ask()
	if !ok {
		return
	}
	counted := max(m.Tally.Counted, m.Present) + int64(elapsed)
	tally := m.NextTally(max(counted, told.counted), told.agreed)
	if tally != m.Tally {
		d.edit().Tally = tally
		movePresent(d, min(tally.Counted, m.Present+int64(elapsed+elapsed/4)))
	}
	h.doubts.endExpired(d, now)
}

// movePresent takes the horizon along. Neither goes back.
func movePresent(d *draft, present int64) {
	m := d.edit()
	m.Present, m.Horizon = max(m.Present, present), max(m.Horizon, shardmap.HorizonAt(present, m.Retention()))
}
