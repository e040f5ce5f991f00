package shardmap

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
)

// Retention is how far the default dataset's horizon trails the present; 0 keeps everything.
func (m *Map) Retention() time.Duration {
	dataset, _ := settings.Datasets.Get(m.Settings, settings.DefaultDataset)
	return time.Duration(dataset.Retention)
}

// SetRetention changes the default dataset's retention, and leaves the horizon. now is in Unix nanoseconds.
func (m *Map) SetRetention(retention time.Duration, now int64) {
	dataset, _ := settings.Datasets.Get(m.Settings, settings.DefaultDataset)
	dataset.Retention = settings.Retention(retention)
	m.Settings = m.Settings.With(now, settings.Datasets.Put(settings.DefaultDataset, dataset))
}

// Expiring reports whether the horizons may advance. They may not while a node is
// unheard, since that node may be the only one to know of a later retention.
func (m *Map) Expiring() bool { return m.Retentions().Shortest > 0 && len(m.Unheard()) == 0 }

// RateOf returns the bytes a second that tokens of that name may send, or 0 if there is no cap.
func (m *Map) RateOf(name string) uint64 {
	rate, _ := settings.Rates.Get(m.Settings, name)
	return uint64(rate)
}
