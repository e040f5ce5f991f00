package columnar

import (
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Hashes implements table.Hashes, for a column that counts have come back to.
func (c *cursor) Hashes(column int) []uint64 {
	bytes := 8 * c.segment.columns[column].Entries
	hashes, _ := page.Derived(&c.file, page.Hashes, column, bytes, func() ([]uint64, int) {
		return table.HashEntries(c, column, func(int) bool { return true }), bytes
	})
	return hashes
}
