package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A delete's list lacks the lines that its search could not see, such as those on a disk that was away.
// Its rule finds them. That takes one search of each table, until the store has erased them.

var tombstones = newNode(&query.Node{Op: query.Present, Field: deletion.TombstoneField})

// pendingRules returns those of some records whose rules may take lines of a source.
func (h *Hidden) pendingRules(set deletion.Set, info *Info) (pending deletion.Set) {
	for _, r := range set {
		rule := r.Rule()
		if rule != nil && h.mayRule(r, info) {
			pending = append(pending, r)
		}
	}
	return pending
}

// withRuledRows adds to the listed rows of a table's batches, from the one numbered first, the tombstones
// and the rows that rules take. It reports whether any of those has yet to become a tombstone.
func (h *Hidden) withRuledRows(set deletion.Set, listed []uint32, c table.Cursor, sets *rowset.Arena, info *Info, first int) (rows []uint32, unerased bool) {
	pending, hasTombstones := h.pendingRules(set, info), tombstones.mayMatch(c)
	if len(pending) == 0 && !hasTombstones {
		return listed, false
	}
	defer sets.Release(sets.Mark())
	positions, hidden := table.PositionsOf(c, info)[first:], sets.New(int(info.Lines))
	if hasTombstones {
		hidden = rowsOf(c, sets, info, positions)
		tombstones.filter(c, sets, hidden)
	}
	for _, row := range listed {
		hidden.Add(int(row))
	}
	for _, r := range pending {
		covered := slices.DeleteFunc(slices.Clone(positions), func(pos line.Pos) bool {
			return pos <= h.progress[r.ID()] || !r.Rule().Reaches(new(c.Batch(uint32(c.Before(pos)))))
		})
		for _, row := range takenRows(r.Rule(), c, sets, info, covered, hidden) {
			hidden.Add(int(row))
			unerased = true
		}
	}
	return listRows(hidden), unerased
}

// takenRows returns the rows that a rule takes, among those of the batches at some positions that are not hidden.
func takenRows(rule *deletion.Rule, c table.Cursor, sets *rowset.Arena, info *Info, positions []line.Pos, hidden rowset.Set) (taken []uint32) {
	if len(positions) == 0 {
		return nil
	}
	defer sets.Release(sets.Mark())
	span := table.Span{First: rule.From, Last: rule.To - 1}
	plan := NewPlan(rule.Search)
	if !plan.root.mayMatch(c) {
		return nil
	}
	live := sets.New(int(info.Lines))
	c.During(span, rowsOf(c, sets, info, positions), live)
	live.AndNot(hidden)
	plan.root.filter(c, sets, live)
	if rule.Query.FiltersInStages() {
		plan.filterInStages(c, info, live)
	}
	// The rule has the last word, as it does in an erasure, which would otherwise never be done with a row.
	var lines table.Records
	var record line.Record
	for chunk := range slices.Chunk(listRows(live), rowsPerStep(info)) {
		lines.Read(c, chunk)
		for i, row := range chunk {
			record.Fields = record.Fields[:0]
			lines.Get(i, &record)
			if rule.Matches(&record) {
				taken = append(taken, row)
			}
		}
	}
	return taken
}
