package segment

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Where a table's rows make few groups, statistics never look at a row's values. They tally each
// field's codes by group, and then give a state each distinct value once, with its number of lines.

// codedStats is what a table's tallies have yet to add to the statistics.
type codedStats struct {
	// by lists the columns that divide the rows into groups.
	by []int
	rowGroups
	// numbers has the cells of the first groups, whose lines have been added. While there are fields, it is the table's Tracked.
	numbers []int
	fields  []codedField
}

// codedField has the cells of an input that states take. A cell's time is its group. An input with no field has noColumn.
type codedField struct {
	input  agg.Input
	column int
	cells  []cell
	// sorted, if set, takes the place of cells.
	sorted *sortedCodes
	// If the input's only state needs just the hashes of its values, and those are at hand, rows takes the place of cells. Those before lane have been added.
	hashes []uint64
	rows   rowset.Set
	lane   int
}

func columnOrNone(c table.Cursor, name string) int {
	if column, ok := table.ColumnOf(c, name); ok {
		return column
	}
	return noColumn
}

// tallyStats tallies rows that have each field in its own column, if at all. It returns nil if they make too many groups, or each must be looked at.
func (n *counter) tallyStats(c table.Cursor, sets *rowset.Arena, rows rowset.Set) *codedStats {
	stats, s := n.counts.Stats, new(codedStats)
	if stats.NeedsKeys || stats.Query.Ranking != nil {
		return nil
	}
	maxValues := math.MaxUint16
	if leading := n.counts.Cells.Leading.Groups; leading > 0 { // Going by rows then skips most groups, each of which costs as much as many rows.
		const rowsEach = 64
		maxValues = min(max(rows.Count()/rowsEach, leading), maxValues)
	}
	for k, by := range stats.By {
		s.by = append(s.by, columnOrNone(c, by.Field))
		if stats.IsBinned(k) || s.by[k] != noColumn && min(c.Columns()[s.by[k]].Entries, rows.Count()) > maxValues {
			return nil
		}
	}
	if n.tallyAsHistogram(c, sets, rows, s) {
		return s
	}
	rows, ok := n.divideRows(c, sets, rows, s)
	if !ok {
		return nil
	}
	for slot, in := range stats.Inputs {
		column, taken := noColumn, rows
		if in.Field != agg.None {
			column = columnOrNone(c, stats.Fields[in.Field])
		}
		if in.Field != agg.None && column == noColumn || slices.Index(stats.Inputs, in) < slot {
			continue
		}
		if in.Condition != agg.None {
			taken = sets.Clone(rows)
			for i := range taken {
				taken[i] &= n.met[in.Condition][i]
			}
		}
		if column != noColumn && stats.TakesOnlyHashes(in) {
			if hashes := keptHashes(c, column, taken.Count()); hashes != nil {
				s.fields = append(s.fields, codedField{input: in, column: column, hashes: hashes, rows: slices.Clone(taken)})
				continue
			}
		}
		f := codedField{input: in, column: column}
		n.tallyField(c, sets, taken, &s.rowGroups, &f)
		if column != noColumn {
			f.cells = slices.DeleteFunc(f.cells, func(c cell) bool { return c.code == 0 })
		}
		s.fields = append(s.fields, f)
	}
	return s
}

// divideRows fills in the groups, and reports whether they are few enough. It returns the rows whose groups
// can then be looked up, which include all that give a state a value.
func (n *counter) divideRows(c table.Cursor, sets *rowset.Arena, rows rowset.Set, s *codedStats) (valued rowset.Set, ok bool) {
	if n.counts.Step == 0 && s.divideByStreams(c, sets, rows, s.by) {
		return rows, true
	}
	valued, bare := n.splitBare(c, sets, rows)
	if !s.divideBySteps(valued, c.Steps(n.span, n.counts.Step, n.counts.phase())) {
		return nil, false
	}
	for _, column := range s.by {
		if !s.divideByColumn(c, valued, column) {
			return nil, false
		}
	}
	if bare != nil {
		for _, cell := range tally(c, sets, bare, bare.Count(), c.Steps(n.span, 0, 0), s.by[0]) {
			s.groups = append(s.groups, rowGroup{codes: []uint32{cell.code}, lines: cell.lines})
		}
	}
	return valued, true
}

// tallyAsHistogram fills in the groups, if the statistics only count lines by step and by one of this table's columns. A plan remembers such a tally.
func (n *counter) tallyAsHistogram(c table.Cursor, sets *rowset.Arena, rows rowset.Set, s *codedStats) bool {
	stats := n.counts.Stats
	k := slices.IndexFunc(s.by, isColumn)
	if len(stats.Inputs) > 0 || n.counts.Step == 0 || k < 0 || s.by[k] == table.Message || slices.ContainsFunc(s.by[k+1:], isColumn) {
		return false
	}
	cells := n.cellsOf(c, sets, rows, tallyKey{n.counts.Step, stats.By[k].Field, n.counts.phase()}, s.by[k])
	s.groups = make([]rowGroup, len(cells))
	allCodes := make([]uint32, len(cells)*len(s.by))
	for i, cell := range cells {
		codes := allCodes[i*len(s.by):][:len(s.by)]
		codes[k] = cell.code
		s.groups[i] = rowGroup{time: cell.time, codes: codes, lines: cell.lines}
	}
	return true
}

// splitBare sets apart the rows that give no state a value, if those are most of the table's, and one tally can count them by group. Otherwise bare is nil.
func (n *counter) splitBare(c table.Cursor, sets *rowset.Arena, rows rowset.Set) (valued, bare rowset.Set) {
	stats, lines := n.counts.Stats, int(n.table.Info().Lines)
	if len(stats.By) != 1 || n.counts.Step != 0 {
		return rows, nil
	}
	var columns []int
	for _, in := range stats.Inputs {
		if in.Field == agg.None {
			return rows, nil
		}
		switch column := columnOrNone(c, stats.Fields[in.Field]); {
		case column == noColumn || slices.Contains(columns, column):
		case column == table.Message || c.Columns()[column].Rows > lines/2:
			return rows, nil
		default:
			columns = append(columns, column)
		}
	}
	valued = sets.New(lines)
	for _, column := range columns {
		valued.Or(mayHaveValue(c, sets, rows, column))
	}
	bare = sets.Clone(rows)
	bare.AndNot(valued)
	return valued, bare
}

// addCoded adds some of what is left of the tallies to the count.
func (n *counter) addCoded(c table.Cursor) {
	s, most := n.tallies, n.mostRows()
	if len(s.fields) > 0 {
		n.counts.Cells.Tracked = &s.numbers
	}
	switch {
	case len(s.numbers) < len(s.groups):
		n.addGroups(c, s.groups[len(s.numbers):min(len(s.numbers)+most, len(s.groups))])
	case len(s.fields) > 0 && s.fields[0].hashes != nil:
		if done := n.addHashes(c, &s.fields[0]); done {
			s.fields = s.fields[1:]
		}
	case len(s.fields) > 0 && s.fields[0].sorted != nil:
		if done := n.addSorted(c, &s.fields[0]); done {
			s.fields = s.fields[1:]
		}
	case len(s.fields) > 0:
		f := &s.fields[0]
		f.cells = f.cells[n.addField(c, f, f.cells[:min(len(f.cells), most)]):]
		if len(f.cells) == 0 {
			s.fields = s.fields[1:]
		}
	}
	if len(s.numbers) == len(s.groups) && len(s.fields) == 0 {
		n.tallies, n.counts.Cells.Tracked = nil, nil
	}
}

func (n *counter) addGroups(c table.Cursor, groups []rowGroup) {
	s, counts := n.tallies, n.counts
	codes, texts := make([]uint32, len(groups)), make([][]string, len(s.by))
	var text []byte
	for k, column := range s.by {
		for i := range groups {
			codes[i] = groups[i].codes[k]
		}
		if column != noColumn {
			texts[k] = make([]string, len(groups))
			c.Values(column, codes, texts[k], &text)
		}
	}
	s.numbers = intern.Grow(s.numbers, len(groups))
	var keys []byte
	var wanted [32]agg.EncodedCell
	var numbers [len(wanted)]int
	taken, made := 0, 0
	for ; taken < len(groups) && made < maxMadeBytes; made += len(keys) {
		keys = keys[:0]
		cells, first := wanted[:0], taken
		for ; taken < min(first+len(wanted), len(groups)) && made+len(keys) < maxMadeBytes; taken++ {
			g, start := &groups[taken], len(keys)
			if g.lines == 0 {
				continue
			}
			for k, code := range g.codes {
				if code == 0 {
					keys = agg.AppendKey(keys, n.columns[k].values[0])
				} else {
					keys = agg.AppendKey(keys, &agg.Value{Text: counts.Stats.Text(k, texts[k][taken])})
				}
			}
			cells = append(cells, agg.EncodedCell{Key: intern.String(keys[start:]), Step: counts.StepOf(g.time), Lines: uint64(g.lines)})
		}
		counts.Cells.AddLinesOf(cells, numbers[:])
		s.noteCells(groups[first:taken], numbers[:])
	}
	n.noteStep(taken, made)
}

// noteCells keeps the numbers of the next groups' cells, given those of the groups that have lines.
func (s *codedStats) noteCells(groups []rowGroup, numbers []int) {
	for _, g := range groups {
		number := agg.None
		if g.lines > 0 {
			number, numbers = numbers[0], numbers[1:]
		}
		s.numbers = append(s.numbers, number)
	}
}

// addField gives the states the first of some cells, and returns how many.
func (n *counter) addField(c table.Cursor, f *codedField, cells []cell) (taken int) {
	counts := n.counts
	var read fieldValues
	if f.column != noColumn {
		codes := make([]uint32, len(cells))
		for i := range cells {
			codes[i] = cells[i].code
		}
		read = n.columns[f.input.Field].read(c, codes)
		cells = cells[:n.rowsThatFit(len(cells), f.input.Field, read)]
	}
	for slot, in := range counts.Stats.Inputs {
		if in != f.input {
			continue
		}
		census := counts.censusOf(slot)
		for from, to := 0, 0; from < len(cells); from = to {
			for to < len(cells) && cells[to].time == cells[from].time {
				to++
			}
			number := n.tallies.numbers[cells[from].time]
			if number == agg.None {
				continue
			}
			counts.Cells.Change(number, slot, func(state agg.State) {
				for i := from; i < to; i++ {
					var value *agg.Value
					if f.column != noColumn {
						value = read.values[read.numbers[i]]
					}
					state.Add(value, cells[i].lines)
					census.Note(value)
				}
			})
		}
	}
	return len(cells)
}

// addHashes gives the states the hashes of some of a field's rows, and reports whether those were the last.
func (n *counter) addHashes(c table.Cursor, f *codedField) (done bool) {
	s, slot := n.tallies, slices.Index(n.counts.Stats.Inputs, f.input)
	var codes packed.Values
	// run has the hashes of neighbouring rows, which are all of one group.
	run, group := make([]uint64, 0, maxStepValues), uint16(0)
	flush := func() {
		if len(run) > 0 && s.numbers[group] != agg.None {
			n.counts.Cells.AddHashes(s.numbers[group], slot, run)
		}
		run = run[:0]
	}
	for rows := 0; f.lane < len(f.rows) && rows < maxStepValues; f.lane++ {
		mask := f.rows[f.lane]
		if mask == 0 {
			continue
		}
		rows += bits.OnesCount64(mask)
		if !laneCodes(c, f.column, f.lane, mask, &codes) {
			continue
		}
		for of := s.ofLane(c, f.lane, mask); mask != 0; mask &= mask - 1 {
			bit := bits.TrailingZeros64(mask) & 63
			if of[bit] != group {
				flush()
				group = of[bit]
			}
			if codes[bit] != 0 {
				run = append(run, f.hashes[codes[bit]-1])
			}
		}
	}
	flush()
	return f.lane == len(f.rows)
}

// laneCodes is the Cursor's LaneCodes, but sets every code of the mask. If it reports false, they are all 0.
func laneCodes(c table.Cursor, column, lane int, mask uint64, codes *packed.Values) (mayHaveValues bool) {
	if same := c.LaneCodes(column, lane, mask, codes); !same {
		return true
	}
	packed.Lane(nil).Unpack(codes[0], codes)
	return codes[0] != 0
}
