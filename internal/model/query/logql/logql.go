// Package logql reads Loki's query language, and builds plans from it.
//
// Parse gives a tree of Expr. Its leaves select lines, and become plans for the nodes:
// Logs.Plan for the lines themselves, and a Range's for their sums by series and time.
// Evaluate works out the rest of a metric query from those sums.
//
// Every filter that tests the stored line goes in the plan's Filter, where the index serves it.
package logql

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Expr is a *Logs, or else a metric: a Scalar, a Vector, or a pointer to a Range, an Aggregation, a Binary or a LabelReplace.
type Expr any

// Scalar is a number. Vector is a series with no labels, and that number at every step.
type (
	Scalar float64
	Vector float64
)

// Logs is a selector and a pipeline.
type Logs struct {
	// stages starts with the selector's matchers.
	stages   []stage
	matchers int
	// named has every label that the query names for these lines.
	named []string
	// spent has the cost of the expressions in the stages. The matchers' is added to a copy for each plan.
	spent query.Budget
}

// stage is a filter on the line's text, a filter on its labels, or a change to either.
type stage struct {
	text   *query.Node
	labels *labelFilter
	change query.LineStage
}

// labelFilter is a matcher, a comparison, or two filters joined by "and" or "or".
type labelFilter struct {
	matcher     *matcher
	comparison  *query.LabelTest
	join        string
	left, right *labelFilter
}

// matcher tests a label as text, with =, !=, =~ or !~.
type matcher struct{ label, op, value string }

// Range is a function of each series' lines in a sliding window, such as rate({app="a"}[5m]).
type Range struct {
	Logs           *Logs
	function       string
	quantile       float64
	window, offset time.Duration
	// unwrapped is the label that gives each line its value, if any.
	unwrapped string
	grouping  *grouping
}

// grouping is by (labels), or without (labels). on and ignoring are the same.
type grouping struct {
	labels  []string
	without bool
}

// Aggregation combines the series of each group, or picks among them.
type Aggregation struct {
	function string
	k        int
	grouping grouping
	of       Expr
}

// Binary is an operator between two metrics.
type Binary struct {
	op          string
	left, right Expr
	// asBool has a comparison give 0 or 1, and not filter.
	asBool   bool
	matching grouping
	// many is "", "group_left" or "group_right". included are the labels that the other side then gives.
	many     string
	included []string
}

// LabelReplace is label_replace.
type LabelReplace struct {
	of                                Expr
	label, replacement, source, match string
}

// Selections returns the Logs in an expression.
func Selections(e Expr) []*Logs {
	switch e := e.(type) {
	case *Logs:
		return []*Logs{e}
	case *Range:
		return []*Logs{e.Logs}
	case *Aggregation:
		return Selections(e.of)
	case *LabelReplace:
		return Selections(e.of)
	case *Binary:
		return append(Selections(e.left), Selections(e.right)...)
	}
	return nil
}

// nameInside gives each selection the labels that the operators around it name. Those of another operand must not split its series.
func nameInside(e Expr, outer []string) {
	switch e := e.(type) {
	case *Range:
		e.Logs.named = append(e.Logs.named, outer...)
		if e.grouping != nil {
			e.Logs.named = append(e.Logs.named, e.grouping.labels...)
		}
	case *Aggregation:
		nameInside(e.of, slices.Concat(outer, e.grouping.labels))
	case *LabelReplace:
		nameInside(e.of, slices.Concat(outer, []string{e.source}))
	case *Binary:
		outer = slices.Concat(outer, e.matching.labels, e.included)
		nameInside(e.left, outer)
		nameInside(e.right, outer)
	}
}

// CountBy returns sum by (labels) (count_over_time(l[window])), or the same of bytes_over_time.
func (l *Logs) CountBy(labels []string, window time.Duration, bytes bool) *Range {
	r := &Range{Logs: &Logs{l.stages, l.matchers, slices.Concat(labels, l.named), l.spent}, function: "count_over_time", window: window, grouping: &grouping{labels: labels}}
	if bytes {
		r.function = "bytes_over_time"
	}
	return r
}

// Named returns the labels that the query names, perhaps more than once.
func (l *Logs) Named() []string { return l.named }
