package segment

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Where a table's rows make few groups, statistics never look at a row's values. They tally each
// field's codes by group, and then give a state each distinct value once, with its number of lines.

// A table is divided so only if its groups fit a uint16, and each division takes a grid of at most maxDivisionGrid.
const maxDivisionGrid = 1 << 20

// rowGroups divides rows by step and by the codes of some columns. It is a table.Steps whose steps are those groups.
type rowGroups struct {
	of     []uint16 // by row, or nil if there is one group
	groups []rowGroup
}

type rowGroup struct {
	time  int64
	codes []uint32
	lines uint32
}

func (g *rowGroups) Single() bool { return g.of == nil }

func (g *rowGroups) Start(group int) int64 { return int64(group) }

func (g *rowGroups) Count(rows rowset.Set, add func(group int, lines uint32)) {
	table.CountBySplitting(g, rows, add)
}

func (g *rowGroups) Split(dst []table.Part, lane int, mask uint64) []table.Part {
	if g.of == nil {
		return append(dst, table.Part{Mask: mask})
	}
	of := (*[64]uint16)(g.of[64*lane:])
	for mask != 0 {
		end := bits.TrailingZeros64(mask) & 63
		group := of[end]
		for end < 64 && of[end] == group {
			end++
		}
		dst = append(dst, table.Part{Step: int(group), Mask: mask & rowset.Below(end)})
		mask &^= rowset.Below(end)
	}
	return dst
}

// divideBySteps makes the first division, and reports whether that makes few enough groups.
func (g *rowGroups) divideBySteps(rows rowset.Set, steps table.Steps) bool {
	if steps.Single() {
		g.groups = []rowGroup{{time: steps.Start(0), lines: uint32(rows.Count())}}
		return true
	}
	g.of = make([]uint16, 64*len(rows))
	var parts []table.Part
	for lane, mask := range rows {
		if mask == 0 {
			continue
		}
		parts = steps.Split(parts[:0], lane, mask)
		for _, p := range parts {
			if p.Step > math.MaxUint16 {
				return false
			}
			for len(g.groups) <= p.Step {
				g.groups = append(g.groups, rowGroup{})
			}
			g.groups[p.Step].time = steps.Start(p.Step)
			g.groups[p.Step].lines += uint32(bits.OnesCount64(p.Mask))
			for rest := p.Mask; rest != 0; rest &= rest - 1 {
				g.of[64*lane+bits.TrailingZeros64(rest)] = uint16(p.Step)
			}
		}
	}
	return true
}

// divideByColumn splits the groups by a column's codes, and reports whether that makes few enough.
func (g *rowGroups) divideByColumn(c table.Cursor, rows rowset.Set, column int) bool {
	if column == noColumn {
		for i := range g.groups {
			g.groups[i].codes = append(g.groups[i].codes, 0)
		}
		return true
	}
	width := 1 + c.Columns()[column].Entries
	if len(g.groups)*width > maxDivisionGrid {
		return false
	}
	if g.of == nil {
		g.of = make([]uint16, 64*len(rows))
	}
	places := make([]uint32, len(g.groups)*width) // each is a new group plus one
	var divided []rowGroup
	var codes packed.Values
	for lane, mask := range rows {
		if mask == 0 {
			continue
		}
		if c.LaneCodes(column, lane, mask, &codes) {
			for i := range codes {
				codes[i] = codes[0]
			}
		}
		of := (*[64]uint16)(g.of[64*lane:])
		for mask != 0 {
			// The rows of a run have the same group and code.
			from := bits.TrailingZeros64(mask) & 63
			old, code, end := of[from], codes[from], from+1
			for end < 64 && of[end] == old && codes[end] == code {
				end++
			}
			place := &places[int(old)*width+int(code)]
			if *place == 0 {
				divided = append(divided, rowGroup{time: g.groups[old].time, codes: append(slices.Clip(g.groups[old].codes), uint32(code))})
				*place = uint32(len(divided))
			}
			for i, group := from, uint16(*place-1); i < end; i++ {
				of[i&63] = group
			}
			divided[*place-1].lines += uint32(bits.OnesCount64(mask & rowset.Below(end)))
			mask &^= rowset.Below(end)
		}
		if len(divided) > math.MaxUint16 {
			return false
		}
	}
	g.groups = divided
	return true
}

// codedStats is what a table's tallies have yet to add to the statistics.
type codedStats struct {
	// by lists the columns that divide the rows into groups.
	by     []int
	groups []rowGroup
	// buckets has those of the first groups, whose lines have been added.
	buckets []Bucket
	fields  []codedField
}

// codedField has the cells of an input that states take. A cell's time is its group. An input with no field has noColumn.
type codedField struct {
	input  agg.Input
	column int
	cells  []cell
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
	var g rowGroups
	if stats.NeedsKeys || stats.Query.Ranking != nil || !g.divideBySteps(rows, c.Steps(n.span, n.counts.Step)) {
		return nil
	}
	for k, by := range stats.By {
		s.by = append(s.by, columnOrNone(c, by.Field))
		if stats.IsBinned(k) || !g.divideByColumn(c, rows, s.by[k]) {
			return nil
		}
	}
	s.groups = g.groups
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
		cells := tally(c, sets, taken, taken.Count(), &g, column)
		for column != noColumn && len(cells) > 0 && cells[0].code == 0 {
			cells = cells[1:]
		}
		s.fields = append(s.fields, codedField{in, column, cells})
	}
	return s
}

// addCoded adds some of what is left of the tallies to the count.
func (n *counter) addCoded(c table.Cursor) {
	s, most := n.tallies, rowsPerStep(n.table.Info())
	switch {
	case len(s.buckets) < len(s.groups):
		n.addGroups(c, s.groups[len(s.buckets):min(len(s.buckets)+most, len(s.groups))])
	case len(s.fields) > 0:
		f := &s.fields[0]
		some := f.cells[:min(len(f.cells), most)]
		n.addField(c, f, some)
		f.cells = f.cells[len(some):]
		if len(f.cells) == 0 {
			s.fields = s.fields[1:]
		}
	}
	if len(s.buckets) == len(s.groups) && len(s.fields) == 0 {
		n.tallies = nil
	}
}

func (n *counter) addGroups(c table.Cursor, groups []rowGroup) {
	s, counts := n.tallies, n.counts
	keys, codes, texts := make([][]byte, len(groups)), make([]uint32, len(groups)), make([]string, len(groups))
	var text []byte
	for k, column := range s.by {
		for i := range groups {
			codes[i] = groups[i].codes[k]
		}
		if column != noColumn {
			c.Values(column, codes, texts, &text)
		}
		for i, code := range codes {
			var value *agg.Value
			if code != 0 {
				value = &agg.Value{Text: counts.Stats.Text(k, texts[i])}
			}
			keys[i] = agg.AppendKey(keys[i], value)
		}
	}
	for i, g := range groups {
		b := Bucket{Time: g.time}
		if g.lines > 0 {
			b.Value = counts.own(string(keys[i]))
			add(&counts.Buckets, b, uint64(g.lines))
			if states, isNew := counts.statesOf(&counts.States, b); isNew {
				counts.StateBytes += states.Bytes()
			}
		}
		s.buckets = append(s.buckets, b)
	}
}

func (n *counter) addField(c table.Cursor, f *codedField, cells []cell) {
	counts := n.counts
	codes, texts := make([]uint32, len(cells)), make([]string, len(cells))
	for i := range cells {
		codes[i] = cells[i].code
	}
	var text []byte
	if f.column != noColumn {
		c.Values(f.column, codes, texts, &text)
	}
	// The count's owner may have dropped a bucket since its lines were added. Its states are then nil.
	touched := map[int64]agg.States{}
	var value agg.Value
	var states agg.States
	for i, cell := range cells {
		if i == 0 || cell.time != cells[i-1].time {
			var known bool
			states, known = touched[cell.time]
			if !known {
				states = counts.States[n.tallies.buckets[cell.time]]
				touched[cell.time] = states
				counts.StateBytes -= states.Bytes()
			}
		}
		if f.column != noColumn && (i == 0 || cell.code != cells[i-1].code) {
			value = agg.Value{Text: counts.Stats.Text(f.input.Field, texts[i])}
		}
		for slot, state := range states {
			if counts.Stats.Inputs[slot] == f.input {
				state.Add(&value, cell.lines)
				counts.censusOf(slot).Note(&value)
			}
		}
	}
	for _, states := range touched {
		counts.StateBytes += states.Bytes()
	}
}
