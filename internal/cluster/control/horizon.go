package control

import (
	"fmt"
	"time"

	"github.com/shardlight/shardlight/api"
)

const (
	minRetention = time.Second
	maxRetention = 50 * 365 * day // keeps the horizon after 1970, and so above 0
	day          = 24 * time.Hour
)

// horizonClock moves the retention horizon. It goes at most a quarter faster
// than the controller's own monotonic clock: enough to make up for an outage of
// control, while clocks that all step a year ahead cost 6 hours of lines a day.
type horizonClock struct {
	movedAt time.Duration
}

// advance moves the horizon about a hundred times in each retention period, and
// at least once a minute.
func (h *horizonClock) advance(d *draft, now time.Duration, agreedTime func() (int64, bool)) {
	m, elapsed := d.read(), now-h.movedAt
	if !m.Expiring() {
		h.movedAt = now
		return
	}
	if elapsed < min(max(m.Retention/100, time.Second), time.Minute) {
		return
	}
	h.movedAt = now
	if present, ok := agreedTime(); ok {
		moveHorizon(d, min(present-int64(m.Retention), m.Horizon+int64(elapsed+elapsed/4)))
	}
}

func moveHorizon(d *draft, horizon int64) {
	if horizon <= d.read().Horizon {
		return
	}
	m := d.edit()
	m.Horizon, m.Present = horizon, horizon+int64(m.Retention)
	for i, s := range m.Shards {
		m.Shards[i], _ = s.Expire(horizon)
	}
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
