package control

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// setRetention is the only way in which the horizon jumps. Control cannot know
// how early the stored lines arrived, since a restore brings in old ones. So
// every new or shorter retention must be confirmed.
func setRetention(c *controller, d *draft, request api.AdminRequest) (string, error) {
	retention, err := ParseRetention(request.Retention)
	if err != nil {
		return "", badRequest{err}
	}
	old := d.read().Retention
	shorter := retention != 0 && (old == 0 || retention < old)
	present, agreed := c.roster.agreedTime()
	horizon := shardmap.HorizonAt(present, retention)
	if shorter && !agreed {
		return "", errors.New("too few nodes are up to agree on the time; try again when more are")
	}
	if shorter && !request.Confirm {
		return "", &expiry{layout: d.base, horizon: horizon, retention: request.Retention}
	}

	median, _ := c.roster.medianClock()
	d.edit().SetRetention(retention, max(time.Now().UnixNano(), median))
	if shorter {
		d.edit().Tally = shardmap.Tally{Counted: present}
		movePresent(d, present)
		c.horizon.movedAt = c.roster.now
	}
	if retention == 0 {
		return "Lines are now kept for good.", nil
	}
	return fmt.Sprintf("Lines are now kept for %s after they arrive.", request.Retention), nil
}

// expiry is the refusal of a retention that has not been confirmed.
type expiry struct {
	layout    *shardmap.Map
	horizon   int64
	retention string
	// amount says in words how many lines would be deleted. measure sets it.
	amount string
}

// measure asks the nodes how many lines would go. That takes too long for a tick.
func (d *expiry) measure(m *Member) {
	lines, all := backup.LinesBefore(m.ctx, m.env.Security, d.layout, d.horizon)
	switch {
	case all && lines == 0:
		d.amount = " (none now)"
	case all:
		d.amount = fmt.Sprintf(" (%d now)", lines)
	case lines > 0:
		d.amount = fmt.Sprintf(" (at least %d now)", lines)
	}
}

func (d *expiry) Error() string {
	return unconfirmed("that would at once delete every line that arrived before %s%s, and then each line %s after it arrived",
		time.Unix(0, d.horizon).UTC().Format(time.RFC3339), d.amount, d.retention).Error()
}
