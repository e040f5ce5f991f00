package control

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func setRetention(c *controller, d *draft, request api.AdminRequest) (string, error) {
	retention, err := settings.ParseRetention(request.Retention)
	if err != nil {
		return "", badRequest{err}
	}
	if mayShortenUnseen(d.read(), retention) && !request.Confirm {
		return "", unconfirmed(unseenRetention)
	}
	dataset, _ := settings.Datasets.Get(d.read().Settings, settings.DefaultDataset)
	dataset.Retention = retention
	err = c.changeSettings(d, request.Confirm, settings.Datasets.Put(settings.DefaultDataset, dataset))
	if retention == 0 {
		return "Lines are now kept for good.", err
	}
	return fmt.Sprintf("Lines are now kept for %s after they arrive.", request.Retention), err
}

const unseenRetention = "control has lost its state, and a node that has yet to report may know of a longer retention, which this would shorten"

// mayShortenUnseen reports whether setting a retention could delete lines by outranking one that m lacks.
func mayShortenUnseen(m *shardmap.Map, retention settings.Retention) bool {
	return retention != 0 && len(m.Unheard()) > 0
}

// expiryBy returns what the next settings would delete, or nil if they keep lines at least as long. Control
// cannot know how early the stored lines arrived, since a restore brings in old ones. So every new or shorter retention has one.
func (c *controller) expiryBy(d *draft, next settings.Set) (*expiry, error) {
	for _, name := range settings.Datasets.Names(d.read().Settings) {
		if _, kept := settings.Datasets.Get(next, name); !kept {
			return nil, badRequest{fmt.Errorf("this release does not support removing a dataset yet, and the file leaves out %q", name)}
		}
	}
	old, retention := d.read().Retention(), (&shardmap.Map{Settings: next}).Retention()
	if retention == 0 || old != 0 && retention >= old {
		return nil, nil
	}
	present, agreed := c.roster.agreedTime()
	if !agreed {
		return nil, errors.New("too few nodes are up to agree on the time; try again when more are")
	}
	return &expiry{layout: d.base, present: present, horizon: shardmap.HorizonAt(present, retention), retention: retention}, nil
}

// expireNow is the only way in which the horizon jumps.
func (c *controller) expireNow(d *draft, e *expiry) {
	d.edit().Tally = shardmap.Tally{Counted: e.present}
	movePresent(d, e.present)
	c.horizon.movedAt = c.roster.now
}

// expiry is what a new or shorter retention deletes. As an error, it is the refusal of one that has not been confirmed.
type expiry struct {
	layout           *shardmap.Map
	present, horizon int64
	retention        time.Duration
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

func (d *expiry) lines() string {
	return fmt.Sprintf("every line that arrived before %s%s, and then each line %s after it arrived",
		time.Unix(0, d.horizon).UTC().Format(time.RFC3339), d.amount, api.FormatDuration(d.retention))
}

func (d *expiry) Error() string {
	return unconfirmed("that would at once delete %s", d.lines()).Error()
}
