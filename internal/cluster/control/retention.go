package control

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/model/line"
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

// removalLead puts a removed dataset's horizon ahead of the lines that gateways are still sending, so that none is left.
const removalLead = 10 * time.Second

// expiryBy returns what the next settings would delete, or nil if they keep lines at least as long. Control
// cannot know how early the stored lines arrived, since a restore brings in old ones. So every new or shorter retention has one.
func (c *controller) expiryBy(d *draft, next settings.Set) (*expiry, error) {
	present, agreed := c.roster.agreedTime()
	e := &expiry{layout: d.base, present: present}
	for name, dataset := range next.EachDataset {
		old, existed := settings.Datasets.Get(d.read().Settings, name)
		retention := time.Duration(dataset.Retention)
		switch {
		case retention == 0:
		case old.Retention != 0 && dataset.Retention >= old.Retention:
			e.othersExpire = true
		default:
			isNew := !existed && len(d.read().Unheard()) == 0
			e.cuts = append(e.cuts, cut{dataset: name, horizon: shardmap.HorizonAt(present, retention), retention: retention, isNew: isNew})
		}
	}
	for name := range d.read().Settings.EachDataset {
		if _, kept := settings.Datasets.Get(next, name); !kept {
			e.cuts = append(e.cuts, cut{dataset: name, horizon: d.read().RemovalHorizon(line.DatasetNamed(name), present+int64(removalLead))})
		}
	}
	switch {
	case len(e.cuts) == 0:
		return nil, nil
	case !agreed:
		return nil, errors.New("too few nodes are up to agree on the time; try again when more are")
	}
	return e, nil
}

// expireNow is the only way in which a horizon jumps. The present jumps with it, unless that
// would take along the horizon of a dataset that the operator has not been asked about.
func (c *controller) expireNow(d *draft, e *expiry) {
	m := d.edit()
	for _, each := range e.cuts {
		m.RaiseHorizon(line.DatasetNamed(each.dataset), each.horizon)
		if each.retention == 0 {
			m.Settings = m.Settings.With(c.changeTime(), settings.Removals.Put(each.dataset, m.HorizonOf(line.DatasetNamed(each.dataset))))
		}
	}
	if !e.othersExpire {
		m.RetentionClock = shardmap.RetentionClock{Counted: e.present}
		m.MovePresent(e.present)
		c.horizon.movedAt = c.roster.now
	}
}

// expiry is what a change of settings deletes. As an error, it is the refusal of one that has not been confirmed.
type expiry struct {
	layout  *shardmap.Map
	present int64
	cuts    []cut
	// othersExpire means that a dataset with no cut has a retention.
	othersExpire bool
}

// cut is what one dataset loses, to a new or shorter retention or to its removal.
type cut struct {
	dataset string
	horizon int64
	// retention is 0 if the dataset is removed.
	retention time.Duration
	// isNew means that the dataset is being added, and so has nothing to lose.
	isNew bool
	// amount says in words how many lines would be deleted. measure sets it.
	amount string
}

// measure asks the nodes how many lines would go. That takes too long for a tick.
func (e *expiry) measure(m *Member) {
	const patience = 6 * time.Second // An operator is waiting.
	ctx, cancel := context.WithTimeout(m.ctx, patience)
	defer cancel()
	for i := range e.cuts {
		c := &e.cuts[i]
		if c.isNew {
			continue
		}
		dataset := line.DatasetNamed(c.dataset)
		lines, cold, all := backup.LinesBefore(ctx, m.env.Security, e.layout, line.Horizon{Dataset: dataset, Arrival: e.layout.PreludeOf(dataset).Fold(c.horizon)})
		switch {
		case all && cold > 0:
			c.amount = fmt.Sprintf(" (about %d now, of which %d are only in the archive)", lines+cold, cold)
		case cold > 0:
			c.amount = fmt.Sprintf(" (about %d now or more, of which %d are only in the archive)", lines+cold, cold)
		case all && lines == 0:
			c.amount = " (none now)"
		case all:
			c.amount = fmt.Sprintf(" (%d now)", lines)
		case lines > 0:
			c.amount = fmt.Sprintf(" (at least %d now)", lines)
		}
	}
}

// lines says in words which lines each dataset loses.
func (e *expiry) lines() (all []string) {
	for _, c := range e.cuts {
		of := ""
		if e.layout.Settings.HasOtherDatasets() || c.dataset != settings.DefaultDataset {
			of = " of the dataset " + c.dataset
		}
		switch {
		case c.isNew:
		case c.retention == 0:
			all = append(all, "every line"+of+c.amount)
		default:
			all = append(all, fmt.Sprintf("every line%s that arrived before %s%s, and then each line %s after it arrived",
				of, time.Unix(0, c.horizon).UTC().Format(time.RFC3339), c.amount, api.FormatDuration(c.retention)))
		}
	}
	return all
}

func (e *expiry) Error() string {
	return unconfirmed("that would at once delete %s", strings.Join(e.lines(), "; ")).Error()
}
