package shardmap

import (
	"cmp"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// Every acknowledgement keeps its lines for a retention, even if a replica had them already. A copy that
// arrived within the grace stands for a retry, which then costs nothing. The horizon trails by as much
// more, so that copy lasts for as long as the retry's would have had to. An earlier one is replaced.

// The grace is a sixteenth of the retention, and at most an hour.
const graceShare, maxGrace = 16, time.Hour

func grace(retention time.Duration) int64 { return int64(min(retention/graceShare, maxGrace)) }

// HorizonAt returns the horizon that a retention gives at a time, in Unix nanoseconds.
func HorizonAt(present int64, retention time.Duration) int64 {
	return present - int64(retention) - grace(retention)
}

// HorizonOf returns a dataset's horizon, or 0.
func (m *Map) HorizonOf(d line.Dataset) int64 {
	if d == 0 {
		return m.Horizon
	}
	return m.Horizons.Of(d)
}

// Removals returns settings.Removals, by name.
func (m *Map) Removals() map[string]int64 {
	removed := map[string]int64{}
	for _, h := range m.Horizons { // Release 0.3.0 left only a horizon, which tells as long as the name is unused.
		if name, exists := m.Settings.NumberedDataset(h.Dataset); name != "" && !exists {
			removed[name] = h.Arrival
		}
	}
	for _, name := range settings.Removals.Names(m.Settings) {
		before, _ := settings.Removals.Get(m.Settings, name)
		removed[name] = max(removed[name], before)
	}
	return removed
}

// RaiseHorizon moves a dataset's horizon to a time, unless that would take it back.
func (m *Map) RaiseHorizon(d line.Dataset, horizon int64) {
	if d == 0 {
		m.Horizon = max(m.Horizon, horizon)
	} else {
		m.Horizons, _ = m.Horizons.Raise(line.Horizon{Dataset: d, Arrival: m.PreludeOf(d).Fold(horizon)})
	}
}

// MovePresent takes along the horizon of each dataset that has a retention. None goes back.
func (m *Map) MovePresent(present int64) {
	m.Present = max(m.Present, present)
	for name, d := range m.Settings.EachDataset {
		if d.Retention > 0 {
			m.RaiseHorizon(line.DatasetNamed(name), HorizonAt(present, time.Duration(d.Retention)))
		}
	}
}

// LatestHorizon returns the arrival from which no batch has expired, or 0.
func (m *Map) LatestHorizon() int64 { return max(m.Horizon, m.Horizons.Latest()) }

// EarliestHorizon returns the arrival before which every batch has expired, or 0.
func (m *Map) EarliestHorizon() int64 {
	earliest := m.Horizon
	for name := range m.Settings.EachDataset {
		earliest = min(earliest, m.HorizonOf(line.DatasetNamed(name)))
	}
	return earliest
}

// Retentions sums up those of all the datasets.
type Retentions struct {
	// Shortest and Longest are among those that are not off. They are 0 if all are.
	Shortest, Longest time.Duration
	// AnyOff means that some lines are kept for good.
	AnyOff bool
}

// Retentions returns those of the map's settings.
func (m *Map) Retentions() (all Retentions) {
	for _, d := range m.Settings.EachDataset {
		if retention := time.Duration(d.Retention); retention == 0 {
			all.AnyOff = true
		} else {
			all.Shortest, all.Longest = min(retention, cmp.Or(all.Shortest, retention)), max(all.Longest, retention)
		}
	}
	return all
}

// IsWithinEveryGrace reports whether a copy of that age stands for a retry, whichever its dataset.
func (m *Map) IsWithinEveryGrace(age time.Duration) bool {
	shortest := m.Retentions().Shortest
	return shortest == 0 || int64(age) < grace(shortest)
}

// RetentionOf returns a dataset's retention, which is 0 if its lines are kept for good.
func (m *Map) RetentionOf(d line.Dataset) time.Duration {
	if d == line.Receipts {
		return ReceiptRetention
	}
	name, _ := m.Settings.NumberedDataset(d)
	dataset, _ := settings.Datasets.Get(m.Settings, name)
	return time.Duration(dataset.Retention)
}

// EarliestArrival returns the earliest that a line which is sent to a dataset may be given.
func (m *Map) EarliestArrival(d line.Dataset) int64 { return max(m.HorizonOf(d), m.PreludeOf(d).End()) }

// Unexpired returns a batch's arrival, unless that is before the EarliestArrival. Then it returns the arrival of a line that comes now.
// A batch of a dataset that has been removed stays expired, so that replicas refuse it.
func (m *Map) Unexpired(b *line.Batch, now int64) int64 {
	horizon := m.EarliestArrival(b.Dataset)
	if b.Arrival >= horizon {
		return b.Arrival
	}
	if !m.Keeps(b.Dataset) {
		return b.Arrival
	}
	return max(now, m.Present, horizon)
}

// LatestArrival returns the latest that a gateway can have given a line by now. The horizon of a dataset that was lately removed lies ahead.
func (m *Map) LatestArrival(now int64) int64 {
	latest := max(now, m.Present, m.AfterDeletes(), m.Horizon)
	for _, h := range m.Horizons {
		if h.Dataset != line.Receipts {
			latest = max(latest, m.EarliestArrival(h.Dataset))
		}
	}
	return latest
}

// RemovalHorizon returns one that takes every line which is sent to a dataset before a time. Such a line may have been given a later arrival.
func (m *Map) RemovalHorizon(d line.Dataset, sentBefore int64) int64 {
	return max(sentBefore, max(m.Present, m.AfterDeletes(), m.EarliestArrival(d))+1)
}

// StandsSince returns the earliest arrival of a copy that may stand for a batch.
// With no retention, that is any copy which has not expired.
func (m *Map) StandsSince(b *line.Batch) int64 {
	horizon, retention := m.HorizonOf(b.Dataset), m.RetentionOf(b.Dataset)
	if retention == 0 {
		return horizon
	}
	return max(horizon, m.PreludeOf(b.Dataset).Fold(b.Arrival-grace(retention)))
}
