package segment

import (
	"weak"

	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Grafana asks for lines and their chart at once, with two plans of one filter. Each takes the matches that the other has
// found in a table. Neither waits for the other, which may be paused, so both may search the table at which they meet.

// FilterKey is the same for plans that match the same rows of the same datasets. It is empty if stages help to choose those.
func (p *Plan) FilterKey() string {
	if p.query.FiltersInStages() {
		return ""
	}
	return p.query.Filter.Key()
}

// ShareMatches pairs two plans with the same datasets and FilterKey, in place of any earlier pairs.
func (p *Plan) ShareMatches(other *Plan) {
	p.memo.setTwin(other.memo)
	other.memo.setTwin(p.memo)
}

func (m *memo) setTwin(twin *memo) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.twin = weak.Make(twin)
}

// getOrBorrow is get, but takes the twin's matches if the memo has none.
func (m *memo) getOrBorrow(id table.ID) (findings, bool) {
	found, known := m.get(id)
	if known {
		return found, true
	}
	m.mu.Lock()
	twin := m.twin.Value()
	m.mu.Unlock()
	if twin != nil {
		found, known = twin.get(id)
	}
	if known {
		m.put(id, found)
	}
	return found, known
}
