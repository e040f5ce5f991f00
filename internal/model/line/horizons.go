package line

import (
	"cmp"
	"slices"
)

// Horizon is the arrival, in Unix nanoseconds, before which a dataset's batches may be deleted.
type Horizon struct {
	Dataset Dataset
	Arrival int64
}

// Horizons are those of the datasets other than the default one, in order of number. Treat it as immutable.
type Horizons []Horizon

func (h Horizons) find(d Dataset) (at int, found bool) {
	return slices.BinarySearchFunc(h, d, func(each Horizon, d Dataset) int { return cmp.Compare(each.Dataset, d) })
}

// Of returns a dataset's horizon, or 0.
func (h Horizons) Of(d Dataset) int64 {
	if at, found := h.find(d); found {
		return h[at].Arrival
	}
	return 0
}

// Raise returns the later of each dataset's horizons, and whether any is later than in h.
func (h Horizons) Raise(others ...Horizon) (_ Horizons, rose bool) {
	if slices.Equal(h, others) { // as between two replicas, at nearly every barrier
		return h, false
	}
	for _, other := range others {
		if other.Arrival <= h.Of(other.Dataset) {
			continue
		}
		if !rose {
			h, rose = slices.Clone(h), true
		}
		if at, found := h.find(other.Dataset); found {
			h[at] = other
		} else {
			h = slices.Insert(h, at, other)
		}
	}
	return h, rose
}

// Latest returns the latest of the horizons, or 0.
func (h Horizons) Latest() (latest int64) {
	for _, each := range h {
		latest = max(latest, each.Arrival)
	}
	return latest
}
