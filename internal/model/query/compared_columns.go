package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// ComparedColumns watches the columns that some filters on rows compare. A comparison matches only values of its own kind, and the
// kind of a group's value, a first or a last is known only from the rows. If they were all of another, "no row" would be a wrong answer.
type ComparedColumns []comparedColumn

type comparedColumn struct {
	// leaves are the comparisons of one column.
	leaves []*Node
	// wasRead says that one of them has read a value. Until then, unread describes the first amount or time that none could.
	wasRead bool
	unread  string
}

// NewComparedColumns prepares the watch for one pass over the rows.
func NewComparedColumns(filters ...*Node) ComparedColumns {
	columns := ComparedColumns{}
	for _, filter := range filters {
		filter.MapLeaves(func(leaf *Node) *Node {
			if leaf.Op != Compare || leaf.Kind == Address {
				return leaf
			}
			if at := slices.IndexFunc(columns, func(c comparedColumn) bool { return c.leaves[0].Field == leaf.Field }); at >= 0 {
				columns[at].leaves = append(columns[at].leaves, leaf)
			} else {
				columns = append(columns, comparedColumn{leaves: []*Node{leaf}})
			}
			return leaf
		})
	}
	return columns
}

// Note takes a row, as a line. It reports whether the row told it anything, since one that did not cannot change what Check says.
func (columns ComparedColumns) Note(row *line.Record, meter *Meter) (told bool) {
	for i := range columns {
		c := &columns[i]
		if c.wasRead {
			continue
		}
		if text, ok := row.Field(c.leaves[0].Field); ok {
			before := c.unread
			c.note(text, meter)
			told = told || c.wasRead || c.unread != before
		}
	}
	return told
}

func (c *comparedColumn) note(text string, meter *Meter) {
	meter.Spend(len(text) * len(c.leaves))
	c.wasRead = slices.ContainsFunc(c.leaves, func(leaf *Node) bool { return leaf.Reads(text) })
	advise := func(value string) bool {
		c.unread = adviceFor(value)
		return c.unread != ""
	}
	if c.unread == "" && !advise(text) && isArray(text) {
		anyElement(text, "", advise)
	}
}

// adviceFor says how to compare a value, if it is an amount or a time.
func adviceFor(text string) string {
	const longest = 64
	if len(text) > longest {
		return ""
	}
	_, isTime := ParseTime(text)
	switch kind := KindOf(text); {
	case isTime:
		return "times, such as " + text + "; use math first, in which a time counts as its seconds since 1970"
	case kind == Duration:
		return "durations, such as " + text + "; compare it with a duration"
	case kind == Number:
		return "bare numbers, such as " + text + ", whose unit is not known; compare it with a number in their unit"
	}
	return ""
}

// Check follows the last row. It refuses a comparison that could read none of a column's amounts or times.
func (columns ComparedColumns) Check() (err error) {
	for _, c := range columns {
		if leaf := c.leaves[0]; !c.wasRead && c.unread != "" {
			err = cmp.Or(err, fmt.Errorf("%s cannot be compared with a %s, since it has %s", Quote(leaf.Field), leaf.Kind, c.unread))
		}
	}
	return err
}
