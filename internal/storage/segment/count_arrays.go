package segment

import (
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A name such as errors.code may lead into an array in the field errors. No column has those values, so such rows are read one by one.

// arrayOfObjects matches at least each value that has a named element.
var arrayOfObjects = sync.OnceValue(func() *query.Node {
	leaf, err := query.NewRegexp("", `^\[[^{]*\{`, new(query.Budget))
	if err != nil {
		panic(err)
	}
	return leaf.Verbatim()
})

// arraysBefore returns a filter for the rows in which a name may lead into an array, or nil if the table surely has none.
func arraysBefore(c table.Cursor, name string) *node {
	var leaves []*node
	for end := strings.LastIndexByte(name, '.'); end > 0; end = strings.LastIndexByte(name[:end], '.') {
		column, own := table.ColumnOf(c, name[:end])
		if column == table.Message || !own && !table.MayBeRare(c.Columns(), name[:end]) {
			continue
		}
		if leaf := newLeafNode(arrayOfObjects().OfField(name[:end])); leaf.mayMatch(c) {
			leaves = append(leaves, leaf)
		}
	}
	if leaves == nil {
		return nil
	}
	return &node{op: query.Or, children: leaves}
}

// entersArrays is false for a count of LogQL's labels, which are whole fields.
func (c *Counts) entersArrays() bool { return c.Stats == nil || !c.Stats.KeepsCase }
