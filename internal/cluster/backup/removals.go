package backup

import (
	"maps"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Removals are as in settings.Removals, by name. Removing a dataset is as final as a delete:
// a restore leaves out the lines that any of its backups calls removed.
type Removals map[string]int64

// removedFrom returns the removals of a backup's own cluster.
func removedFrom(m *Manifest, backups []*Manifest) Removals {
	removed := Removals{}
	for key, before := range knownRemovals(backups) {
		if name, isOwn := strings.CutPrefix(key, m.Cluster+"/"); isOwn {
			removed[name] = before
		}
	}
	return removed
}

// knownRemovals returns those that the backups' clusters have made or taken over, as in settings.PastRemovals.
func knownRemovals(backups []*Manifest) map[string]int64 {
	known := map[string]int64{}
	for _, m := range backups {
		for key, before := range m.pastRemovals() {
			known[key] = max(known[key], before)
		}
		for name, before := range m.Removed {
			key := m.Cluster + "/" + name
			known[key] = max(known[key], before)
		}
	}
	return known
}

func (m *Manifest) pastRemovals() map[string]int64 {
	if m.past == nil {
		own, _ := m.ownSettings() // keptIn refuses damaged ones.
		m.past = own.PastRemovals()
	}
	return m.past
}

// removedElsewhere returns those of later clusters. Nothing says whether one had taken over the backup's lines.
func removedElsewhere(m *Manifest, backups []*Manifest) Removals {
	removed := Removals{}
	for _, other := range backups {
		if other.Cluster == m.Cluster || other.Started.Before(m.Started) {
			continue
		}
		for name, before := range other.Removed {
			removed[name] = max(removed[name], before)
		}
		for key, before := range other.pastRemovals() {
			cluster, name, _ := strings.Cut(key, "/")
			// A horizon lies ahead, so one that the backup knows can look later than it.
			if cluster != m.Cluster && before > max(m.Started.UnixNano(), m.pastRemovals()[key]) {
				removed[name] = max(removed[name], before)
			}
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
