package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A table's own list of names covers all of its datasets, and its hidden rows until those are blank. Where that is too much, the names are read from the other rows.

// visitNames calls visit with the name of each field of the lines in the span that are visible.
func (v Visible) visitNames(t table.Table, c table.Cursor, sets *rowset.Arena, span table.Span, visit func(name string) bool) {
	lines := int(t.Info().Lines)
	live := sets.New(lines)
	c.During(span, sets.Full(lines), live)
	v.Datasets.keep(live, t, c, sets)
	v.Hidden.removeFrom(live, t, c, sets)
	fieldsOfRows(c, t.Info(), listRows(live), func(name string) bool {
		visit(name)
		return true // The names come in no order, so a later one may be wanted.
	})
}

// fieldsOfRows calls visit, until it returns false, with the name of each field that one of the rows has. A name may repeat.
func fieldsOfRows(c table.Cursor, info *Info, rows []uint32, visit func(name string) bool) {
	const rowsAtOnce = 256
	var codes [rowsAtOnce]uint32
	hasValue := func(code uint32) bool { return code != 0 }
	for column := table.FirstField; column < len(c.Columns()); column++ {
		for chunk := range slices.Chunk(rows, rowsAtOnce) {
			c.Codes(column, chunk, codes[:len(chunk)])
			if !slices.ContainsFunc(codes[:len(chunk)], hasValue) {
				continue
			}
			if !visit(c.Columns()[column].Name) {
				return
			}
			break
		}
	}
	var values [rowsAtOnce]string
	var text []byte
	for chunk := range slices.Chunk(rows, info.AtOnce(rowsAtOnce)) {
		c.Codes(table.Rare, chunk, codes[:len(chunk)])
		present := slices.Compact(slices.DeleteFunc(codes[:len(chunk)], func(code uint32) bool { return code == 0 }))
		text = text[:0]
		c.Values(table.Rare, present, values[:len(present)], &text)
		for _, value := range values[:len(present)] {
			for f := range table.RareFields(value).All {
				if !visit(f.Name) {
					return
				}
			}
		}
	}
}
