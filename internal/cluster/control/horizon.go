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
// control. If it sees the clocks jump ahead, it makes up for nothing until the
// lines from before the jump have had their time.
type horizonClock struct {
	movedAt time.Duration
	// offset is the agreed time less the controller's monotonic one, when it was last read, or 0.
	offset int64
}

// minJump is more than the agreed time varies by, as nodes come and go.
const minJump = 10 * time.Second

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
	present, ok := agreedTime()
	if !ok {
		return
	}
	if expected := h.offset + int64(now); h.offset != 0 && present > expected+int64(minJump) {
		d.edit().JumpedAt = max(m.JumpedAt, expected)
	}
	h.offset = present - int64(now)
	if m.Horizon >= d.read().JumpedAt {
		elapsed += elapsed / 4
	}
	moveHorizon(d, min(present-int64(m.Retention), m.Horizon+int64(elapsed)))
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
