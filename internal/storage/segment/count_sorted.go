package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// sortedCodes has the codes of some rows in one column, in the order of their groups.
//
// Their values are spelled first, and then each group's state takes its codes in bulk. If the values
// outgrow maxKnownBytes, that is done in several passes, each for as many of them as fit.
type sortedCodes struct {
	// codes has room for all the lines of each group, so it is filled without counting them first. runs says where each group's lie.
	codes []uint16
	runs  []run
	// unspelled lists the codes that occur, and that no pass has had.
	unspelled []uint32
	// values has those of this pass by code, and is nil elsewhere. bytes is their size, and longest that of one.
	values         []*agg.Value
	bytes, longest int
	// This pass has added the runs before next, and so many codes of that one.
	next, added int
}

// run is the codes with from <= index < to.
type run struct{ from, to uint32 }

// sortedCodesPool is for the memory of codes, runs and values.
var sortedCodesPool scratch.Pool[sortedCodes]

// sortByGroup is for a column with up to maxKnownValues entries.
func (n *counter) sortByGroup(c table.Cursor, rows rowset.Set, g *rowGroups, column int) *sortedCodes {
	s, lines := sortedCodesPool.Get(), uint32(0)
	for _, group := range g.groups {
		s.runs = append(s.runs, run{lines, lines})
		lines += group.lines
	}
	s.codes = slices.Grow(s.codes, int(lines))[:lines]
	sorted, runs, occurs := s.codes, s.runs, make([]bool, 1+c.Columns()[column].Entries)
	n.eachPair(c, rows, g, column, func(groups, codes []uint16) {
		for i, code := range codes[:len(groups)] {
			own := &runs[groups[i]]
			at := own.to
			sorted[at], occurs[code], own.to = code, true, at+1
		}
	})
	for code := 1; code < len(occurs); code++ {
		if occurs[code] {
			s.unspelled = append(s.unspelled, uint32(code))
		}
	}
	s.values = slices.Grow(s.values, len(occurs))[:len(occurs)]
	return s
}

// addSorted does one step of adding a field's sorted codes to the states, and reports whether that was the last.
func (n *counter) addSorted(c table.Cursor, f *codedField) (done bool) {
	switch s := f.sorted; {
	case len(s.unspelled) > 0 && s.bytes <= maxKnownBytes:
		n.spellSorted(c, f)
	case s.next < len(s.runs):
		n.addRuns(f)
	case len(s.unspelled) > 0:
		clear(s.values)
		s.bytes, s.longest, s.next = 0, 0, 0
	default:
		clear(s.values)
		*s, f.sorted = sortedCodes{codes: s.codes[:0], runs: s.runs[:0], values: s.values[:0]}, nil
		sortedCodesPool.Put(s)
		return true
	}
	return false
}

func (n *counter) spellSorted(c table.Cursor, f *codedField) {
	s := f.sorted
	codes := n.takeRows(&s.unspelled)
	read, values := n.columns[f.input.Field].read(c, codes), make([]agg.Value, len(codes))
	for i, code := range codes {
		values[i] = *read.values[read.numbers[i]]
		s.values[code] = &values[i]
		s.bytes, s.longest = s.bytes+len(values[i].Text), max(s.longest, len(values[i].Text))
	}
	for slot, in := range n.counts.Stats.Inputs {
		for i := 0; in == f.input && i < len(values); i++ {
			n.counts.censusOf(slot).Note(&values[i])
		}
	}
}

func (n *counter) addRuns(f *codedField) {
	s, full := f.sorted, n.counts.Cells.Bytes()+maxMadeBytes
	atOnce := 1 + maxMadeBytes/(1+s.longest*n.counts.Stats.Copies(f.input.Field))
	for left := maxStepValues; left > 0 && s.next < len(s.runs) && n.counts.Cells.Bytes() < full; {
		own, number := s.runs[s.next], n.tallies.numbers[s.next]
		codes := s.codes[own.from:own.to][s.added:]
		if most := min(left, atOnce); len(codes) > most {
			codes, s.added = codes[:most], s.added+most
		} else {
			s.next, s.added = s.next+1, 0
		}
		left -= len(codes)
		for slot, in := range n.counts.Stats.Inputs {
			if in == f.input && len(codes) > 0 && number != agg.None {
				n.counts.Cells.AddEach(number, slot, s.values, codes)
			}
		}
	}
}
