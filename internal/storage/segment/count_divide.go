package segment

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A table is divided so only if its groups fit a uint16, and each division takes a grid of at most maxDivisionGrid.
const maxDivisionGrid = 1 << 20

// rowGroups divides rows by step and by the codes of some columns.
type rowGroups struct {
	// Either of has each row's group, or sections say how to find it, or there is at most one group.
	of       []uint16
	sections []streamSection
	groups   []rowGroup
	// lane and streams are memory for ofLane.
	lane    [64]uint16
	streams packed.Values
}

// streamSection is the rows, from <= row < to, whose groups follow from their streams in one way.
type streamSection struct {
	from, to int
	// code is that of them all in the column that has sections, if the groups go by one.
	code uint32
	// ofStream is nil if they are all in one group, which is first.
	ofStream []uint16
	first    uint16
}

type rowGroup struct {
	time  int64
	codes []uint32
	lines uint32
}

// ofLane returns the groups of at least those rows of a lane that are in the mask. They are valid until the next call.
func (g *rowGroups) ofLane(c table.Cursor, lane int, mask uint64) *[64]uint16 {
	if g.of != nil {
		return (*[64]uint16)(g.of[64*lane:])
	}
	if g.sections == nil {
		return &g.lane
	}
	for k := 0; mask != 0; k++ {
		s := &g.sections[k]
		if s.to <= 64*lane {
			continue
		}
		own := mask & rowset.Below(min(s.to-64*lane, 64))
		mask &^= own
		if s.ofStream != nil {
			c.(table.Streams).LaneStreams(lane, own, &g.streams)
		}
		for ; own != 0; own &= own - 1 {
			i := bits.TrailingZeros64(own) & 63
			g.lane[i] = s.first
			if s.ofStream != nil {
				g.lane[i] = s.ofStream[g.streams[i]]
			}
		}
	}
	return &g.lane
}

// divideByStreams makes the whole division with no look at any row's codes. It reports whether it could: the
// streams must decide the codes of all the columns but one that has sections, and make few enough groups.
func (g *rowGroups) divideByStreams(c table.Cursor, sets *rowset.Arena, rows rowset.Set, columns []int) bool {
	streams, ok := c.(table.Streams)
	if !ok || !slices.ContainsFunc(columns, isColumn) {
		return false
	}
	var sections []streamSection
	addSection := func(from, to int, code uint32) {
		sections = append(sections, streamSection{from: from, to: to, code: code})
	}
	for _, column := range columns {
		if isColumn(column) && !streams.ByStream(column) && (sections != nil || !c.Sections(column, addSection)) {
			return false
		}
	}
	if sections == nil {
		addSection(0, 64*len(rows), 0)
	}
	var groups []rowGroup
	own := sets.New(64 * len(rows))
	for i := range sections {
		clear(own)
		own.OrRange(rows, sections[i].from, sections[i].to)
		if !own.Empty() {
			groups = sections[i].appendGroups(groups, c, own, columns)
		}
		if len(groups) > math.MaxUint16 {
			return false
		}
	}
	g.sections, g.groups = sections, groups
	return true
}

// appendGroups appends those of some of the section's rows, and notes how to find them.
func (s *streamSection) appendGroups(groups []rowGroup, c table.Cursor, rows rowset.Set, columns []int) []rowGroup {
	streams := c.(table.Streams)
	isByStream := func(column int) bool { return isColumn(column) && streams.ByStream(column) }
	counted := []table.StreamCount{{Rows: uint32(rows.Count())}}
	if slices.ContainsFunc(columns, isByStream) {
		counted = streams.TallyStreams(rows)
	}
	divided, codes := newGroups(len(counted)), make([][]uint32, len(columns))
	for k, column := range columns {
		if isByStream(column) {
			codes[k] = streams.StreamCodes(column, counted)
			divided.divide(codes[k], 1+c.Columns()[column].Entries)
		}
	}
	before, allCodes := len(groups), make([]uint32, len(divided.first)*len(columns))
	groups = slices.Grow(groups, len(divided.first))
	for i, first := range divided.first {
		own := allCodes[i*len(columns):][:len(columns)]
		for k, column := range columns {
			if codes[k] != nil {
				own[k] = codes[k][first]
			} else if isColumn(column) {
				own[k] = s.code
			}
		}
		groups = append(groups, rowGroup{codes: own})
	}
	if len(divided.first) == 1 {
		s.first, groups[before].lines = uint16(before), uint32(rows.Count())
		return groups
	}
	s.ofStream = make([]uint16, counted[len(counted)-1].Stream+1)
	for i, each := range counted {
		group := before + int(divided.of[i])
		s.ofStream[each.Stream] = uint16(group)
		groups[group].lines += each.Rows
	}
	return groups
}

func isColumn(column int) bool { return column != noColumn }

// divideBySteps makes the first division, and reports whether that makes few enough groups.
func (g *rowGroups) divideBySteps(rows rowset.Set, steps table.Steps) bool {
	if steps.Single() {
		g.groups = []rowGroup{{time: steps.Start(0), lines: uint32(rows.Count())}}
		return true
	}
	few := true
	steps.Count(rows, func(step int, lines uint32) {
		few = few && step <= math.MaxUint16
		if few {
			g.groups = append(g.groups, make([]rowGroup, max(step+1-len(g.groups), 0))...)
			g.groups[step].time = steps.Start(step)
			g.groups[step].lines += lines
		}
	})
	if few {
		g.of = stepsOfRows(rows, steps)
	}
	return few
}

// stepsOfRows returns the step of each of the rows, by row.
func stepsOfRows(rows rowset.Set, steps table.Steps) []uint16 {
	all := make([]uint16, 64*len(rows))
	filler, fills := steps.(table.StepFiller)
	var parts []table.Part
	for lane, mask := range rows {
		of := (*[64]uint16)(all[64*lane:])
		if mask != 0 && fills {
			mask = filler.Fill(lane, mask, of)
		}
		if mask == 0 {
			continue
		}
		parts = steps.Split(parts[:0], lane, mask)
		for _, p := range parts {
			for rest := p.Mask; rest != 0; rest &= rest - 1 {
				of[bits.TrailingZeros64(rest)&63] = uint16(p.Step)
			}
		}
	}
	return all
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
	places := make([]newPlace, len(g.groups)*width)
	divided := make([]rowGroup, 0, min(len(places), rows.Count(), math.MaxUint16))
	allCodes := make([]uint32, 0, cap(divided))
	begin := func(old uint16, code uint64) uint32 {
		first := len(allCodes)
		allCodes = append(append(allCodes, g.groups[old].codes...), uint32(code))
		divided = append(divided, rowGroup{time: g.groups[old].time, codes: slices.Clip(allCodes[first:])})
		return uint32(len(divided))
	}
	var codes packed.Values
	for lane, mask := range rows {
		if mask == 0 {
			continue
		}
		laneCodes(c, column, lane, mask, &codes)
		of := (*[64]uint16)(g.of[64*lane:])
		for mask = moveRows(of, &codes, mask, places, width); mask != 0; mask = moveRows(of, &codes, mask, places, width) {
			row := bits.TrailingZeros64(mask) & 63
			places[int(of[row])*width+int(codes[row])].group = begin(of[row], codes[row])
		}
		if len(divided) > math.MaxUint16 {
			return false
		}
	}
	for _, place := range places {
		if place.group != 0 {
			divided[place.group-1].lines = place.lines
		}
	}
	g.groups = divided
	return true
}

// newPlace is where the rows of one group go that have one code. group is the new one plus one, or 0 until it has begun.
type newPlace struct{ group, lines uint32 }

// moveRows gives the rows of a lane their new groups, until one has none yet. It returns the rows that are left.
func moveRows(of *[64]uint16, codes *packed.Values, mask uint64, places []newPlace, width int) uint64 {
	for ; mask != 0; mask &= mask - 1 {
		row := bits.TrailingZeros64(mask) & 63
		place := &places[int(of[row])*width+int(codes[row])]
		if place.group == 0 {
			break
		}
		of[row] = uint16(place.group - 1)
		place.lines++
	}
	return mask
}
