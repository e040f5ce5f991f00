package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// fieldValues is one field's values for some rows. Rows with the same number have the same value, and 0 stands for none.
type fieldValues struct {
	numbers []uint32
	values  []*agg.Value // by number
}

// beginStats chooses how to take the rows that have each field in its own column, if at all.
func (n *counter) beginStats(c table.Cursor, sets *rowset.Arena, rows rowset.Set) {
	switch counts := n.counts; {
	case counts.Stats.FindsCeilings:
		n.ceilings = n.beginCeilings(c, rows)
		return
	case counts.Cells.Only != nil || counts.Cells.Partitions != nil:
		rows = n.mayBeWanted(c, sets, rows)
	}
	n.tallies = n.tallyStats(c, sets, rows)
	if n.tallies == nil {
		n.coded = listRows(rows)
	}
}

// addStats takes some of the rows that are left, and adds them to their cells.
func (n *counter) addStats(c table.Cursor) {
	for len(n.columns) < len(n.counts.Stats.Fields) {
		column := newCodedColumn(c, n.counts.Stats, len(n.columns))
		if n.implied.Name != "" && n.counts.Stats.Fields[column.field] == n.implied.Name {
			column.values[0] = &agg.Value{Text: n.implied.Value}
		}
		n.columns = append(n.columns, column)
	}
	switch {
	case n.ceilings != nil:
		n.addCodedCeilings(c)
	case n.tallies != nil:
		n.addCoded(c)
	case len(n.coded)+len(n.read.rows) > 0:
		n.addCodedRows(c)
	case len(n.rare) > 0:
		rows, fields := n.valuesByText(c, &n.rare)
		n.addValues(c, rows, fields, false)
	case len(n.diverted) > 0:
		rows, fields := n.valuesByText(c, &n.diverted)
		n.addValues(c, rows, fields, true)
	}
	n.shed()
	if n.tallies == nil { // Until then some cells lack their values.
		n.counts.Cells.Trim()
	}
}

// valuesByText removes one step's rows from a list, and reads them.
func (n *counter) valuesByText(c table.Cursor, left *[]uint32) ([]uint32, []fieldValues) {
	names, rows := n.counts.fields(), n.nextRows(*left)
	fields, texts := make([]fieldValues, len(names)), make([]intern.Table, len(names))
	for i := range fields {
		fields[i].numbers = make([]uint32, len(rows))
	}
	taken := n.readFields(c, rows, func(i, field int, text string) {
		number, _ := texts[field].Add(n.counts.text(field, text))
		fields[field].numbers[i] = uint32(number + 1)
	})
	*left = (*left)[taken:]
	for i := range fields {
		fields[i].numbers = fields[i].numbers[:taken]
		values := make([]agg.Value, texts[i].Len())
		fields[i].values = make([]*agg.Value, 1, 1+len(values))
		for k := range values {
			values[k].Text, values[k].Meter = texts[i].At(k), c.Meter()
			fields[i].values = append(fields[i].values, &values[k])
		}
	}
	return rows[:taken], fields
}

// addRare takes some of the rows of a count by one field that no code describes, and looks up each of their buckets once.
func (n *counter) addRare(c table.Cursor) {
	if n.counts.Step == 0 && n.plan.query.MayMake(n.counts.By) {
		n.addMade(c)
		return
	}
	rows, fields := n.valuesByText(c, &n.rare)
	counts, f, groups := n.counts, fields[0], newGroups(len(rows))
	groups.divide(f.numbers, len(f.values))
	origins := make([]table.Origin, len(rows))
	if counts.Step != 0 {
		c.Origins(rows, origins)
		groups.divideBy(func(i int) int64 { return table.StepStart(origins[i].Time, counts.Step) })
	}
	for group, lines := range groups.sizes() {
		first := groups.first[group]
		value := f.values[f.numbers[first]]
		b := Bucket{Time: table.StepStart(origins[first].Time, counts.Step), Absent: value == nil}
		if value != nil {
			if counts.sifts(value.Text, uint32(lines)) {
				continue
			}
			b.Value = counts.own(value.Text)
		}
		add(&counts.Buckets, b, lines)
	}
}

// addMade is addRare for a field that the stages may make, in a count with no steps. Each line takes one look-up, in the sums.
func (n *counter) addMade(c table.Cursor) {
	counts, present := n.counts, 0
	taken := n.readFields(c, n.nextRows(n.rare), func(_, _ int, text string) {
		present++
		switch value := counts.text(0, text); {
		case counts.sifts(value, 1):
		case len(value) > shortValue:
			add(&counts.Buckets, Bucket{Value: counts.own(value)}, 1)
		default:
			counts.sums.addLine(value)
		}
	})
	n.rare = n.rare[taken:]
	if absent := taken - present; absent > 0 {
		add(&counts.Buckets, Bucket{Absent: true}, uint64(absent))
	}
	counts.settleIfDue()
}

// addValues divides rows into the groups that share a cell, so that each cell is looked up once.
func (n *counter) addValues(c table.Cursor, rows []uint32, fields []fieldValues, diverted bool) {
	counts, stats := n.counts, n.counts.Stats
	if stats.FindsCeilings {
		n.addCeilings(c, rows, fields, diverted)
		return
	}
	groups := newGroups(len(rows))
	by := make([]fieldValues, len(stats.By))
	for k := range by {
		by[k] = fields[k].grouped(stats, k)
		groups.divide(by[k].numbers, len(by[k].values))
	}
	var origins []table.Origin
	if counts.Step != 0 || diverted || stats.NeedsKeys || stats.Query.Ranking != nil {
		origins = make([]table.Origin, len(rows))
		c.Origins(rows, origins)
	}
	if counts.Step != 0 {
		groups.divideBy(func(i int) int64 { return table.ShiftedStepStart(origins[i].Time, counts.Step, counts.phase()) })
	}
	if diverted {
		groups.divideBy(func(i int) int64 { return int64(origins[i].Batch) })
	}

	wanted, keys := n.wanted[:0], n.keys[:0]
	for group, lines := range groups.sizes() {
		first, start := groups.first[group], len(keys)
		for _, f := range by {
			keys = agg.AppendKey(keys, f.values[f.numbers[first]])
		}
		wanted = append(wanted, agg.EncodedCell{Key: scan.String(keys[start:]), Lines: lines})
		if counts.Step != 0 {
			wanted[group].Step = counts.StepOf(table.ShiftedStepStart(origins[first].Time, counts.Step, counts.phase()))
		}
	}
	n.wanted, n.keys = wanted, keys

	cells, numbers := make([]statsCell, len(wanted)), make([]int, len(wanted))
	if !diverted {
		counts.Cells.AddLinesOf(wanted, numbers)
	}
	bytesBefore := map[*agg.Table]int{} // of the diverted batches' tables
	for group := range cells {
		into := counts.Cells
		if diverted {
			into = n.divertedCounts(c, origins[groups.first[group]].Batch).Cells
			if _, noted := bytesBefore[into]; !noted {
				bytesBefore[into] = into.Bytes()
			}
			into.AddLinesOf(wanted[group:group+1], numbers[group:])
		}
		cells[group] = statsCell{into, numbers[group]}
	}
	n.addToStates(c, &statsRows{rows, origins, fields, groups.of, cells})
	for batch, before := range bytesBefore {
		counts.DivertedBytes += batch.Bytes() - before
	}
}

// statsCell is a cell of some table. Its number is agg.None if the table does not take it.
type statsCell struct {
	table  *agg.Table
	number int
}

func (c statsCell) taken() bool { return c.number != agg.None }

func (c statsCell) state(slot int) agg.State { return c.table.State(c.number, slot) }

// grouped returns the values by which the rows go, given those of one of the By fields.
func (f fieldValues) grouped(stats *agg.Plan, by int) fieldValues {
	if !stats.IsBinned(by) {
		return f
	}
	binned := fieldValues{make([]uint32, len(f.numbers)), []*agg.Value{nil}}
	renumbered, edges := map[uint32]uint32{}, map[string]uint32{}
	for i, number := range f.numbers {
		own, known := renumbered[number]
		if !known {
			if edge := stats.GroupOf(by, f.values[number]); edge != nil {
				if edges[edge.Text] == 0 {
					edges[edge.Text], binned.values = uint32(len(binned.values)), append(binned.values, edge)
				}
				own = edges[edge.Text]
			}
			renumbered[number] = own
		}
		binned.numbers[i] = own
	}
	return binned
}

// statsRows are some rows on their way to the states of their groups.
type statsRows struct {
	rows []uint32
	// origins is nil unless a state needs them.
	origins []table.Origin
	fields  []fieldValues
	// groupOf has each row's group, and cells each group's cell.
	groupOf []uint32
	cells   []statsCell
}

// inputOf returns the value that the row at an index has for an input, and reports whether a state takes that.
func (n *counter) inputOf(some *statsRows, in agg.Input, i int) (value *agg.Value, taken bool) {
	if in.Field != agg.None {
		value = some.fields[in.Field].values[some.fields[in.Field].numbers[i]]
	}
	return value, (value != nil || in.Field == agg.None) && some.cells[some.groupOf[i]].taken() && n.meets(in, some.rows[i])
}

// addToStates gives each row's values to the states of its group, if it has any.
func (n *counter) addToStates(c table.Cursor, some *statsRows) {
	sample := slices.IndexFunc(some.cells, statsCell.taken)
	if sample < 0 {
		return
	}
	n.meetStagedConditions(c, some.rows)
	for slot, in := range n.counts.Stats.Inputs {
		switch some.cells[sample].state(slot).(type) {
		case *agg.End:
			n.addToEnds(c, some, slot)
		case *agg.Ranked:
			n.addToRanked(c, some)
		default:
			census := n.counts.censusOf(slot)
			for i, group := range some.groupOf {
				if value, taken := n.inputOf(some, in, i); taken {
					some.cells[group].table.Add(some.cells[group].number, slot, value, 1)
					census.Note(value)
				}
			}
		}
	}
}
