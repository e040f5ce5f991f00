package control

import (
	"fmt"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	minRetention = time.Second
	maxRetention = 50 * 365 * day // keeps the horizon after 1970, and so above 0
	day          = 24 * time.Hour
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
	if elapsed < min(max(m.Retention/100, time.Second), time.Minute) {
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
	m.Present, m.Horizon = max(m.Present, present), max(m.Horizon, shardmap.HorizonAt(present, m.Retention))
}

// ParseRetention reads "off", or a duration such as "14d".
func ParseRetention(text string) (time.Duration, error) {
	if text == "off" {
		return 0, nil
	}
	d, ok := api.ParseDuration(text)
	if !ok || d < minRetention || d > maxRetention {
		return 0, fmt.Errorf(`retention %q is not "off", or a time from 1s to 50 years such as 14d or 36h`, text)
	}
	return d, nil
}
