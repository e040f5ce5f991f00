package alert

import (
	"slices"

	"github.com/shardlight/shardlight/api"
)

// Merge joins two states of a rule that two gateways have both changed. The one that has got further says which rows there are.
// Whatever the other has fired is kept, as resolved if its row has gone. A receiver has last heard either gateway,
// so it is told again wherever they may have said different things.
func Merge(own, other State) State {
	later, earlier := own, other
	order := other.Revision.Compare(own.Revision)
	if own.Rule == other.Rule && own.Removed == other.Removed {
		order = other.Position().Compare(own.Position())
	}
	if order > 0 {
		later, earlier = other, own
	}
	if later.Evaluated.IsZero() && !later.Removed && !earlier.Evaluated.IsZero() { // It knows nothing of the rows.
		later, earlier = earlier, later
	}
	later.Alerts = slices.Clone(later.Alerts)
	places, last := map[string][]int{}, map[string]Alert{}
	for i, a := range later.Alerts {
		places[a.Fingerprint] = append(places[a.Fingerprint], i)
	}
	var ended []Alert
	for _, a := range earlier.Alerts {
		if a.State == api.AlertPending {
			continue
		}
		last[a.Fingerprint] = a
		known := false
		for _, i := range places[a.Fingerprint] {
			b := &later.Alerts[i]
			unbroken := b.Since.Equal(later.Began) || !b.Since.After(earlier.next())
			if a.State == api.AlertFiring && b.State == api.AlertPending && unbroken && !a.Fired.After(later.Evaluated) {
				b.State, b.Since, b.Fired = a.State, a.Since, a.Fired
			}
			known = known || b.Fired.Equal(a.Fired) || a.State == api.AlertFiring && b.State == api.AlertFiring
		}
		if !known {
			a.end(later.Evaluated)
			ended = append(ended, a)
		}
	}
	for i := range later.Alerts {
		b := &later.Alerts[i]
		a, has := last[b.Fingerprint]
		for to := range Receivers {
			agreed := has && a.State == b.State && a.Told[to] == a.State || !has && b.State == api.AlertResolved
			if !agreed {
				b.doubt(to)
			}
		}
	}
	later.Alerts = append(ended, later.Alerts...)
	later.Stamps = later.Stamps.with(earlier.Stamps)
	if later.beganAfter(&earlier) {
		later.reportSkipped(Span{earlier.next(), latest(earlier.next(), LatestRun(later.Rule, later.Began.Add(-1)))}, later.Evaluated)
		later.Began = earlier.Began
	}
	later.tidy()
	return later
}
