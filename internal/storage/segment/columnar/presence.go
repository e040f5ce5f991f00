package columnar

import (
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// WithValue implements table.Presence.
func (c *cursor) WithValue(column int, live, out rowset.Set) {
	col := &c.segment.columns[column]
	if column == table.Message || col.byStream || col.codes.present.Len == 0 {
		out.Or(live)
		return
	}
	c.codesOf(col).present.Between(1, 1, live, out)
}
