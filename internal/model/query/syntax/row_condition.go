package syntax

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// conditionOf spells what a line must meet to count in a column, if every function that the column comes from has a condition.
// isExact is false if one in a later stats has a condition too, which is about rows.
func (q *Query) conditionOf(column string) (terms []string, isExact bool) {
	sources, isExact := []string{column}, true
	for _, stage := range slices.Backward(q.Table) {
		switch stage := stage.(type) {
		case *agg.Regroup:
			functions := labelled(stage.Plan.Stats, sources)
			sources = nil
			for _, f := range functions {
				sources, isExact = append(sources, f.Field), isExact && f.If == nil
			}
		case *query.Rename:
			for _, pair := range slices.Backward(stage.Pairs) {
				sources = substituted(sources, pair.To, pair.From)
			}
		case *query.Math:
			for i, f := range slices.Backward(stage.Formulas) {
				alone := query.Math{Formulas: stage.Formulas[i : i+1]}
				sources = substituted(sources, f.Name, alone.Reads().Names...)
			}
		}
	}
	var conditions []string
	for _, name := range sources {
		functions := labelled(q.Aggregate, []string{name})
		if len(functions) == 0 || functions[0].If == nil {
			return nil, isExact
		}
		conditions = append(conditions, functions[0].If.String())
	}
	if len(conditions) > 1 {
		conditions = []string{"(" + strings.Join(conditions, " OR ") + ")"}
	}
	return conditions, isExact
}

func labelled(stats *query.Stats, labels []string) []query.Function {
	return slices.DeleteFunc(slices.Clone(stats.Functions), func(f query.Function) bool { return !slices.Contains(labels, f.Label) })
}

// substituted returns a set of names with others in the place of one, if it has that.
func substituted(names []string, old string, others ...string) []string {
	if !slices.Contains(names, old) {
		return names
	}
	names = append(slices.DeleteFunc(names, func(name string) bool { return name == old }), others...)
	slices.Sort(names)
	return slices.Compact(names)
}
