package columnar

import (
	"math"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// WithValue implements table.CodeLister.
func (c *cursor) WithValue(column int, live, out rowset.Set) {
	col := &c.segment.columns[column]
	if column == table.Message || col.byStream || col.codes.present.Len == 0 {
		out.Or(live)
		return
	}
	c.codesOf(col).present.Between(1, 1, live, out)
}

func (c *cursor) ListsCodes(column int) bool {
	col := &c.segment.columns[column]
	return column != table.Message && !col.byStream && 0 < col.Entries && col.Entries <= math.MaxUint16
}

func (c *cursor) ListCodes(dst []uint16, column int, rows rowset.Set, from, to int) []uint16 {
	return c.codesOf(&c.segment.columns[column]).entries.AppendShort(dst, rows, from, to, 1)
}

func (c *cursor) ListStreams(dst []uint16, rows rowset.Set, from, to int) []uint16 {
	return c.streams.AppendShort(dst, rows, from, to, 0)
}
