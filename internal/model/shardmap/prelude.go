package shardmap

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// PreludeOf returns a dataset's prelude, or 0 if it has none that its horizon has yet to pass.
func (m *Map) PreludeOf(d line.Dataset) settings.Prelude {
	horizon := m.Horizons.Of(d)
	if horizon == 0 {
		return 0
	}
	if p := m.Settings.PreludeOf(d); p.Has(horizon) {
		return p
	}
	return 0
}

// WithPreludes returns the next settings, with a prelude for each removed dataset whose name they use again.
func (m *Map) WithPreludes(next settings.Set, now int64) settings.Set {
	if len(m.Unheard()) > 0 { // Lines that are not restored could then arrive within one.
		return next
	}
	for name := range m.Removals() {
		_, wasUsed := settings.Datasets.Get(m.Settings, name)
		if _, isUsed := settings.Datasets.Get(next, name); isUsed && !wasUsed {
			next = next.With(now, settings.Preludes.Put(name, settings.Prelude(m.HorizonOf(line.DatasetNamed(name)))))
		}
	}
	return next
}

// FoldedRetentions returns the retention of each dataset whose horizon is in its prelude, on the scale of that.
func (m *Map) FoldedRetentions() map[line.Dataset]int64 {
	folded := map[line.Dataset]int64{}
	for _, h := range m.Horizons {
		if p := m.PreludeOf(h.Dataset); p != 0 {
			folded[h.Dataset] = p.FoldDuration(m.RetentionOf(h.Dataset))
		}
	}
	return folded
}
