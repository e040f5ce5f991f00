package columnar

import "github.com/shardlight/shardlight/internal/storage/segment/table"

// MessageGroups implements table.Grouped.
func (c *cursor) MessageGroups(wanted func(from, to int) bool, visit func(from, to int, example []byte)) {
	if groups := c.segment.columns[table.Message].groups; groups.Count > 0 {
		c.groups.Examples(groups, wanted, visit)
	}
}

// UngroupedMessages implements table.Grouped.
func (c *cursor) UngroupedMessages(visit func(from, to int)) {
	for _, r := range c.segment.columns[table.Message].runs {
		visit(r.entry, r.entry+r.count)
	}
}
