package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A table's own list of names covers all of its datasets, and its hidden rows until those are blank. Where that is too much, the names are read from the other rows.

// visitNames calls visit with the name of each field of the lines in the span that are visible.
func (v Visible) visitNames(t table.Table, c table.Cursor, sets *rowset.Arena, span table.Span, visit func(name string)) {
	lines := int(t.Info().Lines)
	live := sets.New(lines)
	c.During(span, sets.Full(lines), live)
	v.Datasets.keep(live, t, c, sets)
	v.Hidden.removeFrom(live, t, c, sets)
	fieldsOfSet(c, t.Info(), live, visit)
}

// fieldsOfSet calls visit with the name of each field that one of the rows has. A name may repeat.
// It tallies each column, and spells each set of rare fields once.
func fieldsOfSet(c table.Cursor, info *Info, rows rowset.Set, visit func(name string)) {
	if rows.Empty() {
		return
	}
	var counts []uint32
	tally := func(column int) []uint32 {
		counts = append(counts[:0], make([]uint32, c.Columns()[column].Entries+1)...)
		c.Tally(column, rows, counts)
		return counts[1:]
	}
	first := [1]uint32{uint32(rows.Next(0, int(info.Lines)))}
	var ownStreams []table.StreamCount
	hasValue := func(column int) bool {
		var code [1]uint32
		c.Codes(column, first[:], code[:])
		if code[0] != 0 {
			return true
		}
		if prober, ok := c.(table.Prober); ok {
			return prober.AnyHas(column, rows)
		}
		streams, ok := c.(table.Streams)
		if !ok || !streams.ByStream(column) {
			return slices.ContainsFunc(tally(column), isPositive)
		}
		if ownStreams == nil {
			ownStreams = streams.TallyStreams(rows)
		}
		return slices.ContainsFunc(streams.StreamCodes(column, ownStreams), isPositive)
	}
	for column := table.FirstField; column < len(c.Columns()); column++ {
		if hasValue(column) {
			visit(c.Columns()[column].Name)
		}
	}
	if c.Columns()[table.Rare].Entries == 0 {
		return
	}
	var rare []uint32
	for entry, count := range tally(table.Rare) {
		if count > 0 {
			rare = append(rare, uint32(entry+1))
		}
	}
	const atOnce = 256
	var values [atOnce]string
	var text []byte
	for codes := range slices.Chunk(rare, info.AtOnce(atOnce)) {
		text = text[:0]
		c.Values(table.Rare, codes, values[:len(codes)], &text)
		for _, value := range values[:len(codes)] {
			for f := range table.RareFields(value).All {
				visit(f.Name)
			}
		}
	}
}

func isPositive(n uint32) bool { return n > 0 }
