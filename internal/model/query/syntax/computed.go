package syntax

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A comparison matches only values of its own kind, but stages compute in seconds, and choose how to spell the result.
// So a filter on a computed value is respelled to suit: after "stats p99(took) as p", p>500ms becomes p>0.5.

// computedValue describes a field or a column that a stage has computed.
type computedValue struct {
	// kind is how it is spelled: as a Number or a Duration. A time is Untyped.
	kind query.Kind
	// isCount says that it can be no time.
	isCount bool
	// lacksUnit says that nothing can tell whether it is in seconds.
	lacksUnit bool
	// functions has those of the first stats whose unit it has, and stored the fields of lines whose unit it has.
	functions []int
	stored    []string
}

// computedValues returns those that the stages so far leave, by name.
func (q *Query) computedValues() map[string]computedValue {
	values := map[string]computedValue{}
	storedAfter := func(stages []query.LineStage) func(string) bool {
		return func(name string) bool { return !(&query.Plan{Stages: stages}).MayMake(name) }
	}
	for i, stage := range q.Stages {
		values = afterStage(values, stage, storedAfter(q.Stages[:i]))
	}
	if q.Aggregate != nil {
		values = afterStats(values, q.Aggregate, storedAfter(q.Stages))
	}
	for _, stage := range q.Table {
		values = afterStage(values, stage, func(string) bool { return false })
	}
	return values
}

func afterStage(values map[string]computedValue, stage any, isStored func(name string) bool) map[string]computedValue {
	switch stage := stage.(type) {
	case *query.Math:
		for _, f := range stage.Formulas {
			values[f.Name] = resultOf(f.Expr, values, isStored)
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
		return afterStats(values, stage.Plan.Stats, nil)
	case *query.Keep:
		maps.DeleteFunc(values, func(name string, _ computedValue) bool { return !(query.Fields{Names: stage.Names}).Cover(name) })
	case *query.Extract:
		for _, name := range stage.Makes().Names {
			delete(values, name)
		}
	}
	return values
}

// resultOf knows the unit of a sum or a difference, and of one amount that is divided or multiplied by counts. Any other product may change it.
func resultOf(expr query.Expr, values map[string]computedValue, isStored func(name string) bool) computedValue {
	result := computedValue{kind: query.Number}
	amounts, isProduct, hasDuration, hasUnchecked := 0, false, false, false
	for _, step := range expr {
		operand, isComputed := values[step.Text]
		switch {
		case step.Op == query.ConstantStep:
			amounts++
			hasDuration = hasDuration || query.KindOf(step.Text) == query.Duration
		case step.Op != query.FieldStep:
			isProduct = isProduct || step.Op == "*" || step.Op == "/"
		case operand.isCount:
		case isComputed:
			amounts++
			result.functions, result.stored = append(result.functions, operand.functions...), append(result.stored, operand.stored...)
			result.lacksUnit = result.lacksUnit || operand.lacksUnit
		case isStored(step.Text):
			amounts++
			result.stored = append(result.stored, step.Text)
		default:
			amounts++
			hasUnchecked = true
		}
	}
	result.lacksUnit = result.lacksUnit || amounts == 0 || !hasDuration && (hasUnchecked || isProduct && amounts > 1)
	if hasDuration && isProduct { // as in took_ms * 1ms
		return computedValue{kind: query.Number}
	}
	slices.Sort(result.functions)
	slices.Sort(result.stored)
	result.functions, result.stored = slices.Compact(result.functions), slices.Compact(result.stored)
	return result
}

// afterStats takes a nil isStored for any stats but the first, which alone learns whether its fields have durations.
func afterStats(values map[string]computedValue, stats *query.Stats, isStored func(name string) bool) map[string]computedValue {
	columns := map[string]computedValue{}
	for _, g := range stats.By {
		value, isComputed := values[g.Field]
		switch {
		case query.KindOf(g.Width) == query.Duration:
			value = computedValue{kind: query.Duration}
		case g.Width != "" && !isComputed && isStored != nil && isStored(g.Field):
			value = computedValue{kind: query.Number, stored: []string{g.Field}}
		case g.Width != "":
			value.kind, value.lacksUnit = query.Number, value.lacksUnit || !isComputed
		case !isComputed:
			continue
		}
		columns[g.Name] = value
	}
	for i, f := range stats.Functions {
		value, isComputed := values[f.Field]
		switch {
		case agg.Counts(f):
			value = computedValue{kind: query.Number, isCount: true}
		case agg.TakesNumbers(f) && !isComputed && isStored != nil:
			value = computedValue{kind: query.Number, functions: []int{i}}
		case agg.TakesNumbers(f):
			value.kind, value.lacksUnit = query.Number, value.lacksUnit || !isComputed
		case !isComputed && f.Field != query.TimeField:
			continue
		}
		columns[f.Label] = value
	}
	return columns
}

// respellAmounts returns a filter that starts at an offset, with each amount in the kind of the computed value that it tests.
func (p *parser) respellAmounts(q *Query, filter *query.Node, offset int) (_ *query.Node, err error) {
	values := q.computedValues()
	if len(values) == 0 {
		return filter, nil
	}
	respelled := filter.MapLeaves(func(leaf *query.Node) *query.Node {
		value, ok := values[leaf.Field]
		if !ok || value.kind == query.Untyped || leaf.Op != query.Compare && !leaf.MatchesAnySpelling() {
			return leaf
		}
		if leaf.Kind == query.Duration && !hasLeaf(filter, leaf.As(query.Number)) { // A filter that gives both spellings means seconds.
			if value.isCount {
				err = p.errorAt(offset, "%s is a count, so it cannot be compared with a duration", spellName(leaf.Field))
			} else if value.lacksUnit {
				err = p.errorAt(offset, "%s is a number whose unit is not known, so compare it with a number; a duration counts as its seconds", spellName(leaf.Field))
			}
			for _, i := range value.functions {
				q.Aggregate.Functions[i].IsTime = true
			}
			q.timed = append(q.timed, value.stored...)
		}
		return leaf.As(value.kind)
	})
	return respelled, err
}

func hasLeaf(filter, leaf *query.Node) bool {
	return filter.Op == leaf.Op && filter.Field == leaf.Field && filter.Kind == leaf.Kind && filter.Relation() == leaf.Relation() ||
		slices.ContainsFunc(filter.Children, func(child *query.Node) bool { return hasLeaf(child, leaf) })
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
