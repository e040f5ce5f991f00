package control

import "time"

// horizonClock moves the retention horizons, as far as the map's RetentionClock allows. It goes at most
// a quarter faster than the controller's own monotonic clock, to make up for an outage of control.
type horizonClock struct {
	movedAt time.Duration
	doubts  doubtTimer
}

// nodesTime is what the nodes say of the time, in Unix nanoseconds.
type nodesTime struct {
	agreed int64
	// counted is as far as most nodes have counted the map's RetentionClock on.
	counted int64
}

// advance moves the horizons about a hundred times in the shortest retention, and
// at least once a minute.
func (h *horizonClock) advance(d *draft, now time.Duration, ask func() (nodesTime, bool)) {
	m, elapsed := d.read(), now-h.movedAt
	if !m.Expiring() {
		h.movedAt = now
		return
	}
	if elapsed < min(max(m.Retentions().Shortest/100, time.Second), time.Minute) {
		return
	}
	h.movedAt = now
	told, ok := ask()
	if !ok {
		return
	}
	counted := max(m.RetentionClock.Counted, m.Present) + int64(elapsed)
	aging := m.NextRetentionClock(max(counted, told.counted), told.agreed)
	if aging != m.RetentionClock {
		d.edit().RetentionClock = aging
		d.edit().MovePresent(min(aging.Counted, m.Present+int64(elapsed+elapsed/4)))
	}
	h.doubts.endExpired(d, now)
}
