package shardmap

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// Retention is how far the horizon trails the present; 0 keeps everything.
func (m *Map) Retention() time.Duration {
	dataset, _ := settings.Datasets.Get(m.Settings, settings.DefaultDataset)
	return time.Duration(dataset.Retention)
}

// SetRetention changes the retention, and leaves the horizon. now is in Unix nanoseconds.
func (m *Map) SetRetention(retention time.Duration, now int64) {
	dataset, _ := settings.Datasets.Get(m.Settings, settings.DefaultDataset)
	dataset.Retention = settings.Retention(retention)
	m.Settings = m.Settings.With(now, settings.Datasets.Put(settings.DefaultDataset, dataset))
}

// Expiring reports whether the horizon may advance. It may not while a node is
// unheard, since that node may be the only one to know of a later retention.
func (m *Map) Expiring() bool { return m.Retention() > 0 && len(m.Unheard()) == 0 }

// Unexpired returns arrival, unless that is before the horizon. Then it returns
// the arrival of a line that comes now.
func (m *Map) Unexpired(arrival, now int64) int64 {
	if arrival >= m.Horizon {
		return arrival
	}
	return max(now, m.Present, m.Horizon)
}

// RateOf returns the bytes a second that tokens of that name may send, or 0 if there is no cap.
func (m *Map) RateOf(name string) uint64 {
	rate, _ := settings.Rates.Get(m.Settings, name)
	return uint64(rate)
}
