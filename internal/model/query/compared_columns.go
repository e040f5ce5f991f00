package query

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// ComparedColumns watches the columns that a filter on rows compares. A comparison matches only values of its own kind, and the
// kind of a group's value, a first or a last is known only from the rows. If they were all of another, "no row" would be a wrong answer.
type ComparedColumns struct {
	filter  *Node
	columns []comparedColumn
	// hasMatch says that some row matches, whatever the comparisons that could not read it would say.
	hasMatch bool
}

type comparedColumn struct {
	// leaves are the comparisons of one column.
	leaves []*Node
	// wasRead says that one of them has read a value. Until then, advice is for the row at hand, if that has
	// an amount or a time, and unread is that for the first row whose fate hung on one.
	wasRead        bool
	advice, unread string
}

// NewComparedColumns prepares the watch for one pass over the rows.
func NewComparedColumns(filter *Node) *ComparedColumns {
	w := &ComparedColumns{filter: filter}
	filter.MapLeaves(func(leaf *Node) *Node {
		switch at := w.columnOf(leaf); {
		case at >= 0:
			w.columns[at].leaves = append(w.columns[at].leaves, leaf)
		case comparesAmounts(leaf):
			w.columns = append(w.columns, comparedColumn{leaves: []*Node{leaf}})
		}
		return leaf
	})
	w.columns = slices.DeleteFunc(w.columns, func(c comparedColumn) bool { // A filter that asks for both kinds has mistaken neither.
		return slices.ContainsFunc(c.leaves, func(leaf *Node) bool { return leaf.Kind != c.leaves[0].Kind })
	})
	return w
}

func comparesAmounts(n *Node) bool { return n.Op == Compare && n.Kind != Address }

func (w *ComparedColumns) columnOf(n *Node) int {
	return slices.IndexFunc(w.columns, func(c comparedColumn) bool { return comparesAmounts(n) && c.leaves[0].Field == n.Field })
}

// Note takes a row, as a line. It reports whether the row told it anything, since one that did not cannot change what Check says.
func (w *ComparedColumns) Note(row *line.Record, meter *Meter) (told bool) {
	if w.hasMatch || !slices.ContainsFunc(w.columns, func(c comparedColumn) bool { return !c.wasRead }) {
		return false
	}
	for i := range w.columns {
		told = w.columns[i].read(row, meter) || told
	}
	mustMatch, mayMatch := w.judge(w.filter, row, meter)
	w.hasMatch = mustMatch
	for i := range w.columns {
		if c := &w.columns[i]; mayMatch && c.unread == "" && c.advice != "" {
			c.unread, told = c.advice, true
		}
	}
	return told || mustMatch
}

// read reports whether this is the first row whose value a comparison can read.
func (c *comparedColumn) read(row *line.Record, meter *Meter) bool {
	c.advice = ""
	text, ok := row.Field(c.leaves[0].Field)
	if c.wasRead || !ok {
		return false
	}
	meter.Spend(len(text) * len(c.leaves))
	c.wasRead = slices.ContainsFunc(c.leaves, func(leaf *Node) bool { return leaf.Reads(text) })
	advise := func(value string) bool {
		c.advice = adviceFor(value)
		return c.advice != ""
	}
	if !c.wasRead && !advise(text) && isArray(text) {
		anyElement(text, "", advise)
	}
	return c.wasRead
}

// judge matches a row, and leaves open each comparison with an amount or a time that it cannot read.
func (w *ComparedColumns) judge(n *Node, row *line.Record, meter *Meter) (must, may bool) {
	switch at := w.columnOf(n); {
	case at >= 0 && w.columns[at].advice != "":
		return false, true
	case n.Op == Not:
		must, may = w.judge(n.Children[0], row, meter)
		return !may, !must
	case n.Op != And && n.Op != Or:
		must = n.match(row, meter)
		return must, must
	}
	must, may = n.Op == And, n.Op == And
	for _, child := range n.Children {
		childMust, childMay := w.judge(child, row, meter)
		if n.Op == And {
			must, may = must && childMust, may && childMay
		} else {
			must, may = must || childMust, may || childMay
		}
	}
	return must, may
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
	case kind == Number && strings.Trim(text, "0.") != "": // A zero has no unit to mistake.
		return "bare numbers, such as " + text + ", whose unit is not known; compare it with a number in their unit"
	}
	return ""
}

// Check follows the last row. It refuses a filter whose answer hangs wholly on comparisons that could read none of a column's values.
func (w *ComparedColumns) Check() error {
	for _, c := range w.columns {
		if leaf := c.leaves[0]; !w.hasMatch && !c.wasRead && c.unread != "" {
			return fmt.Errorf("%s cannot be compared with a %s, since it has %s", Quote(leaf.Field), leaf.Kind, c.unread)
		}
	}
	return nil
}
