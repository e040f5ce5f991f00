package segment

import (
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// match returns the rows of a table that match and whose times lie in the span.
// Unless exact is set, it may return matches at other times too.
func (p *Plan) match(t table.Table, c table.Cursor, sets *rowset.Arena, span table.Span, exact bool) rowset.Frozen {
	found := p.matchStored(t, c, sets, span, exact)
	return p.unmasked(p.hidden.without(found, t, c, sets), t, c, sets)
}

// matchStored is match, with the hidden and masked rows left in.
func (p *Plan) matchStored(t table.Table, c table.Cursor, sets *rowset.Arena, span table.Span, exact bool) rowset.Frozen {
	lines := int(t.Info().Lines)
	// A range that ends now moves with each search, but its part in a sealed table mostly stays the same.
	span = t.Info().Spans.Tighten(span)
	found, known := p.memo.getOrBorrow(t.ID())
	current := known && found.lines == lines && found.covered.Contains(span)
	switch {
	case !current:
	case found.others.Count()+len(found.trimmed) == 0 && (!exact || found.exact.Count() == 0):
		return found.exact.Frozen
	case found.hasExact && (found.exact.span == span || !exact && found.exact.span.Contains(span)):
		return found.exact.Frozen
	}
	defer sets.Release(sets.Mark())
	switch {
	case !current:
		rows, covered := p.search(t, c, sets, span, &found)
		found = findings{lines: lines, covered: covered}
		if exact && !rows.Empty() {
			found.divide(c, sets, rows, span)
		} else {
			found.exact = matches{rowset.Freeze(rows), span}
		}
	case exact && found.holdDuring(c, span):
		found.exact.span = span
	case exact:
		found.divide(c, sets, found.all(sets), span)
	default:
		return rowset.Freeze(found.all(sets))
	}
	p.memo.put(t.ID(), found)
	return found.exact.Frozen
}

// foundNothingIn reports whether the Plan has already searched all of a source in vain. That spares opening it again.
func (p *Plan) foundNothingIn(s Source) bool {
	file, ok := s.(segment)
	return ok && p.memo.hasNothingIn(file.table.ID())
}

// holdDuring reports whether the exact matches are surely also those of a span that has moved a little.
func (f *findings) holdDuring(c table.Cursor, span table.Span) bool {
	const mostCrossing = 512
	trimmer, ok := c.(table.Trimmer)
	if !ok || !f.hasExact {
		return false
	}
	crossing, ok := trimmer.Crossing(f.exact.span, span)
	if !ok || len(crossing[0])+len(crossing[1]) > mostCrossing {
		return false
	}
	for end, grown := range [2]bool{span.First < f.exact.span.First, span.Last > f.exact.span.Last} {
		rows := crossing[end]
		if !grown && f.exact.HasAny(rows) || grown && f.others.HasAny(rows) {
			return false
		}
		if grown && len(rows) > 0 && len(f.trimmed) > 0 { // Those are in no order.
			return false
		}
	}
	return true
}

// listerOf returns c as a Lister, if it is one, and if so many of the table's rows are few enough for that.
func listerOf(c table.Cursor, rows, lines int) table.Lister {
	const fewRows, oneIn = 256, 128
	lister, _ := c.(table.Lister)
	if rows == 0 || rows > fewRows+lines/oneIn {
		return nil
	}
	return lister
}

// divide makes the exact matches those of a span, given all the matches, which it may change.
func (f *findings) divide(c table.Cursor, sets *rowset.Arena, all rowset.Set, span table.Span) {
	next := findings{lines: f.lines, covered: f.covered, hasExact: true}
	if count := all.Count(); listerOf(c, count, f.lines) != nil {
		rows := all.AppendTo(make([]uint32, 0, count))
		others := c.(table.Lister).ListOutside(span, rows)
		if !f.moveTo(span, count-len(others)) {
			next.exact, next.others = matches{rowset.FreezeList(without(rows, others)), span}, rowset.FreezeList(others)
			*f = next
		}
		return
	}
	during, trimmed := all, false
	if trimmer, ok := c.(table.Trimmer); ok {
		next.trimmed, trimmed = trimmer.Trim(span, all)
	}
	if !trimmed {
		during = sets.New(f.lines)
		c.During(span, all, during)
	}
	if f.hasExact && f.moveTo(span, during.Count()) {
		return
	}
	if !trimmed {
		all.AndNot(during)
		next.others = rowset.Freeze(all)
	}
	next.exact = matches{rowset.Freeze(during), span}
	*f = next
}

// moveTo gives the exact matches a span that has so many, and reports true, if that shows them to be the same.
// A range that has moved a little has often lost or gained no match, and then the tallies hold too.
func (f *findings) moveTo(span table.Span, count int) bool {
	same := f.hasExact && (f.exact.span.Contains(span) || span.Contains(f.exact.span)) && count == f.exact.Count()
	if same {
		f.exact.span = span
	}
	return same
}

// without removes some of a list's rows from it. Both are in ascending order.
func without(rows, some []uint32) []uint32 {
	if len(some) == 0 {
		return rows
	}
	kept := rows[:0]
	for _, row := range rows {
		if len(some) > 0 && some[0] == row {
			some = some[1:]
		} else {
			kept = append(kept, row)
		}
	}
	return kept
}

// allTime is the span of a search that has looked at every row.
var allTime = table.StepOf(0, 0)

// search returns at least the matches in a span, and a span in which it has them all. It may start from earlier findings.
func (p *Plan) search(t table.Table, c table.Cursor, sets *rowset.Arena, span table.Span, earlier *findings) (rowset.Set, table.Span) {
	if !p.root.mayMatch(c) {
		return nil, allTime
	}
	if earlier.covered != allTime {
		if rows, covered, ok := p.searchBroader(t, c, sets, span); ok {
			return rows, covered
		}
	}
	lines := int(t.Info().Lines)
	rows := sets.New(lines)
	switch {
	case p.query.FiltersInStages(): // That costs too much to spend on rows at other times.
		if !c.FewDuring(span, rows) {
			rows.AddRange(0, lines)
		}
		p.filter(t, c, sets, rows)
		during := sets.New(lines)
		c.During(span, rows, during)
		p.filterInStages(c, t.Info(), during)
		return during, span
	case earlier.covered == allTime:
		// Two snapshots of a memory table share their first rows.
		shared := min(earlier.lines, lines)
		rows.AddRange(shared, lines)
		if shared < lines {
			p.filter(t, c, sets, rows)
		}
		rows.OrRange(earlier.all(sets), 0, shared)
		return rows, allTime
	case c.FewDuring(span, rows):
		p.filter(t, c, sets, rows)
		return rows, span
	}
	rows.AddRange(0, lines)
	p.filter(t, c, sets, rows)
	return rows, allTime
}
