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
	// Either of has each row's group, or ofStream has each stream's, or there is at most one group.
	of, ofStream []uint16
	groups       []rowGroup
	// lane and streams are memory for ofLane.
	lane    [64]uint16
	streams packed.Values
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
	streams, ok := c.(table.Streams)
	if !ok || g.ofStream == nil {
		return &g.lane
	}
	streams.LaneStreams(lane, mask, &g.streams)
	ofStream := g.ofStream
	if mask == ^uint64(0) {
		for i := range g.lane {
			g.lane[i] = ofStream[g.streams[i]]
		}
		return &g.lane
	}
	for ; mask != 0; mask &= mask - 1 {
		i := bits.TrailingZeros64(mask) & 63
		g.lane[i] = ofStream[g.streams[i]]
	}
	return &g.lane
}

// divideByStreams makes the whole division, if the streams decide the codes of all the columns, and reports whether they do.
// It looks up no row's codes, and there are never too many streams.
func (g *rowGroups) divideByStreams(c table.Cursor, rows rowset.Set, columns []int) bool {
	streams, ok := c.(table.Streams)
	isByRow := func(column int) bool { return isColumn(column) && !streams.ByStream(column) }
	if !ok || !slices.ContainsFunc(columns, isColumn) || slices.ContainsFunc(columns, isByRow) {
		return false
	}
	counted := streams.TallyStreams(rows)
	if len(counted) == 0 {
		return true
	}
	divided, codes := newGroups(len(counted)), make([][]uint32, len(columns))
	for k, column := range columns {
		if column == noColumn {
			codes[k] = make([]uint32, len(counted))
			continue
		}
		codes[k] = streams.StreamCodes(column, counted)
		divided.divide(codes[k], 1+c.Columns()[column].Entries)
	}
	g.groups, g.ofStream = make([]rowGroup, len(divided.first)), make([]uint16, counted[len(counted)-1].Stream+1)
	allCodes := make([]uint32, len(g.groups)*len(columns))
	for group, first := range divided.first {
		g.groups[group].codes = allCodes[group*len(columns):][:len(columns)]
		for k := range columns {
			g.groups[group].codes[k] = codes[k][first]
		}
	}
	for i, each := range counted {
		g.ofStream[each.Stream] = uint16(divided.of[i])
		g.groups[divided.of[i]].lines += each.Rows
	}
	return true
}

func isColumn(column int) bool { return column != noColumn }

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
	divided := make([]rowGroup, 0, min(len(places), rows.Count(), math.MaxUint16))
	allCodes := make([]uint32, 0, cap(divided))
	var codes packed.Values
	for lane, mask := range rows {
		if mask == 0 {
			continue
		}
		laneCodes(c, column, lane, mask, &codes)
		of := (*[64]uint16)(g.of[64*lane:])
		for ; mask != 0; mask &= mask - 1 {
			row := bits.TrailingZeros64(mask) & 63
			old, code := of[row], codes[row]
			place := &places[int(old)*width+int(code)]
			if *place == 0 {
				first := len(allCodes)
				allCodes = append(append(allCodes, g.groups[old].codes...), uint32(code))
				divided = append(divided, rowGroup{time: g.groups[old].time, codes: slices.Clip(allCodes[first:])})
				*place = uint32(len(divided))
			}
			of[row] = uint16(*place - 1)
			divided[*place-1].lines++
		}
		if len(divided) > math.MaxUint16 {
			return false
		}
	}
	g.groups = divided
	return true
}
