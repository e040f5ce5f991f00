package control

import (
	"github.com/shardlight/shardlight/internal/model/settings"
)

// A node that is away may hold a change that was never confirmed, that control has forgotten, and that has
// any date. So a controller confirms nothing before its revisions are in an era above all that came before.
//
// Its first change claims an era, in the map. Once most nodes have saved that claim, and know of no
// higher one, it states its changes again in that era. No era is used before then, so the next claim is above it.

// era is how far a controller has got with its own. It starts over whenever control recovers a map.
type era struct {
	// claimedIn and openedIn are versions of the map, or 0.
	claimedIn, openedIn uint64
	// before is the last revision that the controller did not make.
	before settings.Revision
}

// claimEra is for a draft whose settings are about to change.
func (c *controller) claimEra(d *draft) {
	m, isFirst := d.read(), c.roster.founded && c.recoveredVersion == 0
	if c.era.claimedIn == 0 && !isFirst {
		c.era = era{claimedIn: d.base.Version + 1, before: m.Settings.Latest()}
		d.edit().ClaimedEra = m.Settings.NextEra(m.ClaimedEra, c.changeTime())
	}
}

func (e era) pending() bool { return e.claimedIn != 0 && e.openedIn == 0 }

func (c *controller) openEra(d *draft) {
	if c.era.pending() && c.savedByMost(c.era.claimedIn) == nil {
		m := d.edit()
		m.Settings = m.Settings.Restated(c.era.before, m.ClaimedEra, c.changeTime())
		c.era.openedIn = d.base.Version + 1
	}
}
