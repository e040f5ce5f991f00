package syntax

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A comparison matches only values of its own kind, but stages compute in seconds, and choose how to spell the result.
// So a filter on a computed value is respelled to suit: after "stats p99(took) as p", p>500ms becomes p>0.5.

// computedValue describes a field or a column that a stage has computed.
type computedValue struct {
	// kind is how it is spelled: as a Number or a Duration.
	kind query.Kind
	// isCount says that it can be no time.
	isCount bool
	// functions has those of the first stats whose unit it has, and stored the fields of lines whose unit it has.
	functions []int
	stored    []string
}

// computedValues returns those that the stages so far leave, by name.
func (q *Query) computedValues() map[string]computedValue {
	values := map[string]computedValue{}
	for _, stage := range q.Stages {
		values = afterStage(values, stage, true)
	}
	if q.Aggregate != nil {
		values = afterStats(values, q.Aggregate, true)
	}
	for _, stage := range q.Table {
		values = afterStage(values, stage, false)
	}
	return values
}

func afterStage(values map[string]computedValue, stage any, onLines bool) map[string]computedValue {
	switch stage := stage.(type) {
	case *query.Math:
		for _, f := range stage.Formulas {
			values[f.Name] = resultOf(f.Expr, values, onLines)
		}
	case *query.Rename:
		for _, pair := range stage.Pairs {
			value, ok := values[pair.From]
			delete(values, pair.From)
			delete(values, pair.To)
			if ok {
				values[pair.To] = value
			}
		}
	case *agg.Regroup:
		return afterStats(values, stage.Plan.Stats, false)
	case *query.Extract:
		for _, name := range stage.Makes().Names {
			delete(values, name)
		}
	}
	return values
}

// resultOf takes a product or a quotient for a change of unit, as in took_ms / 1000.
func resultOf(expr query.Expr, values map[string]computedValue, onLines bool) computedValue {
	result := computedValue{kind: query.Number}
	for _, step := range expr {
		operand, isComputed := values[step.Text]
		switch {
		case step.Op == "*" || step.Op == "/":
			return computedValue{kind: query.Number}
		case step.Op != query.FieldStep:
		case isComputed:
			result.functions, result.stored = append(result.functions, operand.functions...), append(result.stored, operand.stored...)
		case onLines:
			result.stored = append(result.stored, step.Text)
		}
	}
	slices.Sort(result.functions)
	slices.Sort(result.stored)
	result.functions, result.stored = slices.Compact(result.functions), slices.Compact(result.stored)
	return result
}

func afterStats(values map[string]computedValue, stats *query.Stats, isFirst bool) map[string]computedValue {
	columns := map[string]computedValue{}
	for _, g := range stats.By {
		value, isComputed := values[g.Field]
		if g.Width != "" {
			if isFirst && !isComputed {
				value.stored = []string{g.Field}
			}
			value.kind, isComputed = query.KindOf(g.Width), true
		}
		if isComputed {
			columns[g.Name] = value
		}
	}
	for i, f := range stats.Functions {
		value, isComputed := values[f.Field]
		switch {
		case agg.Counts(f):
			columns[f.Label] = computedValue{kind: query.Number, isCount: true}
		case agg.TakesNumbers(f):
			value.kind = query.Number
			if isFirst && !isComputed {
				value.functions = []int{i}
			}
			columns[f.Label] = value
		case isComputed:
			columns[f.Label] = value
		}
	}
	return columns
}

// respellAmounts returns a filter that starts at an offset, with each amount in the kind of the computed value that it tests.
func (p *parser) respellAmounts(q *Query, filter *query.Node, offset int) (_ *query.Node, err error) {
	values := q.computedValues()
	if len(values) == 0 {
		return filter, nil
	}
	filter = filter.MapLeaves(func(leaf *query.Node) *query.Node {
		value, ok := values[leaf.Field]
		if !ok || leaf.Op != query.Compare && !leaf.MatchesAnySpelling() {
			return leaf
		}
		if leaf.Kind == query.Duration {
			if value.isCount {
				err = p.errorAt(offset, "%s is a count, so it cannot be compared with a duration", spellName(leaf.Field))
			}
			for _, i := range value.functions {
				q.Aggregate.Functions[i].IsTime = true
			}
			q.timed = append(q.timed, value.stored...)
		}
		return leaf.As(value.kind)
	})
	return filter, err
}

// TimedFields lists the stored fields whose unit a result of math or a bin has, if that is compared with a duration.
func (q *Query) TimedFields() []string { return q.timed }

// InSeconds lists the results that are seconds, given the fields whose only amounts were durations.
func (q *Query) InSeconds(durations []string) (names []string) {
	values := q.computedValues()
	isOther := func(i int) bool { return !slices.Contains(durations, q.Aggregate.Functions[i].Field) }
	for _, name := range q.Columns().Values {
		if from := values[name].functions; len(from) > 0 && !slices.ContainsFunc(from, isOther) {
			names = append(names, name)
		}
	}
	return names
}
