package segment

import (
	"slices"
	"weak"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// People and agents narrow a search in steps: they paste some text, and then add a service or a host.
// Such a plan starts from what the step before has found, and so does not match that text again.

// broader is a plan whose filter is another's without some terms, which rest has.
type broader struct {
	memo weak.Pointer[memo]
	rest *node
}

// StartFromBroader looks for a plan that p narrows. find returns one that has p's datasets and this FilterKey, or nil.
// It must be called before p is used.
func (p *Plan) StartFromBroader(find func(filterKey string) *Plan) {
	// Each try encodes a filter. A step adds a few terms at the end, or one anywhere in a short query.
	const mostAdded, shortQuery = 4, 5
	terms := p.query.Filter.Children
	if p.query.Filter.Op != query.And || !p.root.isCostly() || p.query.FiltersInStages() {
		return
	}
	try := func(from, to int) bool {
		key := query.AllOf(slices.Concat(terms[:from], terms[to:])...).Key()
		if key == "" {
			return false
		}
		other := find(key)
		if other == nil || !other.root.isCostly() {
			return false
		}
		p.memo.broader = &broader{weak.Make(other.memo), newNode(query.AllOf(terms[from:to]...))}
		return true
	}
	for from := len(terms) - 1; from >= max(1, len(terms)-mostAdded); from-- {
		if try(from, len(terms)) {
			return
		}
	}
	for from := 0; from < len(terms)-1 && len(terms) <= shortQuery; from++ {
		if try(from, from+1) {
			return
		}
	}
}

// isCostly reports whether a node's matches are worth taking from another plan. Those of a level or a service are at hand anyway.
func (n *node) isCostly() bool { return n.cost >= costWord }

// searchBroader is search, if a broader plan has the table's matches in the span. It reports whether that is so.
func (p *Plan) searchBroader(t table.Table, c table.Cursor, sets *rowset.Arena, span table.Span) (_ rowset.Set, covered table.Span, ok bool) {
	b, lines := p.memo.broader, int(t.Info().Lines)
	if b == nil {
		return nil, covered, false
	}
	other := b.memo.Value()
	if other == nil {
		return nil, covered, false
	}
	found, known := other.get(t.ID())
	if !known || found.lines > lines || !found.covered.Contains(span) {
		return nil, covered, false
	}
	if found.lines == lines && found.isNothing() {
		return nil, allTime, true
	}
	rows := sets.New(lines)
	found.addTo(rows)
	if !rows.Empty() {
		b.rest.filter(c, sets, rows)
	}
	if found.lines < lines { // A memory table has grown.
		later := sets.New(lines)
		later.AddRange(found.lines, lines)
		p.filter(t, c, sets, later)
		rows.Or(later)
	}
	return rows, found.covered, true
}
