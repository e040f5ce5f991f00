package segment

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// newOrInNameNode returns an OR of the leaf, and of a node that looks only at names.
func newOrInNameNode(q *query.Node) *node {
	inName := &node{op: query.OrInName, name: q.Children[0], cost: costExpression}
	return &node{op: query.Or, children: []*node{newBoundedNode(q), inName}, cost: costExpression}
}

// matchingNames returns those of a table's field names that a leaf matches.
func matchingNames(c table.Cursor, leaf *query.Node) map[string]bool {
	names := map[string]bool{}
	c.Names(allTime, func(name string) bool {
		if !pushed.IsHidden(name) && leaf.MatchValue(name) {
			names[strings.Clone(name)] = true
		}
		return true
	})
	return names
}

// keepWithNames removes from live the rows that have a field of none of these names. It reads each row once, however many names there are.
func keepWithNames(c table.Cursor, sets *rowset.Arena, names map[string]bool, live rowset.Set) {
	const atOnce = 256
	var columns []int
	for column := table.FirstField; column < len(c.Columns()); column++ {
		if names[c.Columns()[column].Name] {
			columns = append(columns, column)
		}
	}
	var codes [atOnce]uint32
	var rare [1]string
	var text []byte
	kept := sets.New(64 * len(live))
	for rows := range slices.Chunk(listRows(live), atOnce) {
		for _, column := range columns {
			c.Codes(column, rows, codes[:len(rows)])
			for i, row := range rows {
				if codes[i] != 0 {
					kept.Add(int(row))
				}
			}
		}
		c.Codes(table.Rare, rows, codes[:len(rows)])
		for i, row := range rows {
			if codes[i] == 0 {
				continue
			}
			text = text[:0]
			c.Values(table.Rare, codes[i:i+1], rare[:], &text)
			for f := range table.RareFields(rare[0]).All {
				if names[f.Name] {
					kept.Add(int(row))
				}
			}
		}
	}
	copy(live, kept)
}
