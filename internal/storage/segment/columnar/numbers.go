package columnar

import (
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Numbers implements table.Numbered, for a column that counts have come back to.
func (c *cursor) Numbers(column int, n *table.Numbering) []table.Number {
	col := &c.segment.columns[column]
	bytes := 2 * (col.Entries + 1)
	if col.byStream {
		bytes = 2 * c.segment.streamCount
	}
	key := n.ID()*len(c.segment.columns) + column
	numbers, _ := page.Derived(&c.file, page.Numbers, key, bytes, func() ([]table.Number, int) {
		byCode := make([]table.Number, col.Entries+1)
		if !new(table.Numberer).Number(c, column, packed.Sequence(len(byCode)), n, byCode) {
			return nil, 0
		}
		if !col.byStream {
			return byCode, bytes
		}
		byStream := make([]table.Number, c.segment.streamCount)
		for stream, code := range c.allStreamCodes(column) {
			byStream[stream] = byCode[code]
		}
		return byStream, bytes
	})
	return numbers
}
