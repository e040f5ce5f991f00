package syntax

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// countColumn returns the answer's column that has the number of a row's lines, or "" if none does.
// condition is what conditionOf says that those lines meet.
func (q *Query) countColumn(condition []string) string {
	var counts []string
	for _, f := range q.Aggregate.Functions {
		var own []string
		if f.If != nil {
			own = []string{f.If.String()}
		}
		if f.Name == "count" && f.Field == "" && slices.Equal(own, condition) {
			counts = append(counts, f.Label)
		}
	}
	for _, stage := range q.Table {
		switch stage := stage.(type) {
		case *agg.Regroup:
			var sums []string
			for _, f := range stage.Plan.Functions {
				if f.Name == "sum" && f.If == nil && slices.Contains(counts, f.Field) {
					sums = append(sums, f.Label)
				}
			}
			counts = sums
		case *query.Rename:
			for _, pair := range stage.Pairs {
				if pair.From != pair.To {
					counts = substituted(substituted(counts, pair.To), pair.From, pair.To)
				}
			}
		case *query.Math:
			counts = slices.DeleteFunc(counts, func(name string) bool { return slices.Contains(stage.Makes().Names, name) })
		}
	}
	for _, name := range q.Columns().Values {
		if slices.Contains(counts, name) {
			return name
		}
	}
	return ""
}

// testsTexts reports whether some test of the rows that reach the second stats is of a function's text, such as that of first.
// A filter on rows also matches inside arrays, and other Unicode forms, and no stage on rows compares a whole value.
func (q *Query) testsTexts(settled []groupTest) bool {
	return slices.ContainsFunc(settled, func(t groupTest) bool {
		return slices.ContainsFunc(labelled(q.Aggregate, []string{t.name}), func(f query.Function) bool {
			return f.Name == "first" || f.Name == "last" || f.Name == "values"
		})
	})
}
