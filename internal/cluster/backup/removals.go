package backup

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Removals are as in settings.Removals, by name. Removing a dataset is as final as a delete:
// a restore leaves out the lines that any of its backups calls removed.
type Removals map[string]int64

func removalsOf(m *shardmap.Map) Removals {
	removed := Removals{}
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

// removedFrom returns the removals that apply to one of some backups: those of its cluster, and of any that may have taken over its lines.
func removedFrom(m *Manifest, backups []*Manifest) Removals {
	removed := Removals{}
	for _, other := range backups {
		if other.Cluster != m.Cluster && other.Started.Before(m.Started) {
			continue
		}
		for name, before := range other.Removed {
			removed[name] = max(removed[name], before)
		}
	}
	return removed
}

// takes returns the test for a batch that went with its dataset.
func (r Removals) takes() func(*line.Batch) bool {
	before := map[line.Dataset]int64{}
	for name, arrival := range r {
		before[line.DatasetNamed(name)] = arrival
	}
	return func(b *line.Batch) bool { return b.Dataset != 0 && b.Arrival < before[b.Dataset] }
}

// since returns the names that were removed after a backup began.
func (r Removals) since(m *Manifest) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(name string) bool { return r[name] < m.Started.UnixNano() })
}
