package logql

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

var arithmetic = map[string]func(a, b float64) float64{
	"+": func(a, b float64) float64 { return a + b }, "-": func(a, b float64) float64 { return a - b },
	"*": func(a, b float64) float64 { return a * b }, "/": divide,
	"%": math.Mod, "^": math.Pow,
}

// divide gives NaN for a division by zero, as Loki does, so that no threshold is passed.
func divide(a, b float64) float64 {
	if b == 0 {
		return math.NaN()
	}
	return a / b
}

var (
	errManyToOne  = errors.New("multiple matches for labels: many-to-one matching needs group_left or group_right")
	errManyToMany = errors.New("multiple matches for labels: several series match on the side that may have only one")
)

// apply returns the operator's result, and whether that is kept. A comparison that filters gives its left operand.
func (b *Binary) apply(left, right float64) (value float64, kept bool) {
	holds := query.Relations[b.op]
	switch {
	case holds == nil:
		return arithmetic[b.op](left, right), true
	case !b.asBool:
		return left, holds(left, right)
	case holds(left, right):
		return 1, true
	}
	return 0, true
}

func (v *Evaluator) prepareBinary(b *Binary) (metric, error) {
	leftAt, err := v.prepare(b.left)
	if err != nil {
		return nil, err
	}
	rightAt, err := v.prepare(b.right)
	_, leftIsScalar := b.left.(Scalar)
	_, rightIsScalar := b.right.(Scalar)
	signature := b.matching.start(v)
	return func(t int64) ([]sample, error) {
		left, leftErr := leftAt(t)
		right, rightErr := rightAt(t)
		switch {
		case leftErr != nil || rightErr != nil:
			return nil, cmp.Or(leftErr, rightErr)
		case leftIsScalar:
			return b.withScalar(right, func(value float64) (float64, bool) { return b.apply(left[0].value, value) }), nil
		case rightIsScalar:
			return b.withScalar(left, func(value float64) (float64, bool) { return b.apply(value, right[0].value) }), nil
		case b.op == "or":
			return append(left, whetherAmong(false, right, left, signature)...), nil
		case b.op == "and" || b.op == "unless":
			return whetherAmong(b.op == "and", left, right, signature), nil
		}
		return b.match(v, left, right, signature)
	}, err
}

func (b *Binary) withScalar(samples []sample, apply func(float64) (float64, bool)) (results []sample) {
	filters := query.Relations[b.op] != nil && !b.asBool
	for _, s := range samples {
		value, kept := apply(s.value)
		if !filters {
			s.value = value
		}
		if kept {
			results = append(results, s)
		}
	}
	return results
}

// whetherAmong keeps the samples that have a match among others, or those that have none.
func whetherAmong(wanted bool, samples, others []sample, signature func(string) string) []sample {
	among := map[string]bool{}
	for _, s := range others {
		among[signature(s.series)] = true
	}
	return slices.DeleteFunc(samples, func(s sample) bool { return among[signature(s.series)] != wanted })
}

func (b *Binary) match(v *Evaluator, many, one []sample, signature func(string) string) (results []sample, err error) {
	apply := b.apply
	if b.many == "group_right" {
		many, one = one, many
		apply = func(x, y float64) (float64, bool) { return b.apply(y, x) }
	}
	partners, matched := map[string]sample{}, map[string]bool{}
	for _, s := range one {
		partners[signature(s.series)] = s
	}
	if len(partners) < len(one) && len(many) > 0 {
		return nil, errManyToMany
	}
	for _, s := range many {
		shared := signature(s.series)
		partner, found := partners[shared]
		if !found {
			continue
		}
		if b.many == "" {
			if matched[shared] {
				return nil, errManyToOne
			}
			matched[shared], s.series = true, shared
		}
		if value, kept := apply(s.value, partner.value); kept {
			results = append(results, sample{b.include(v, s.series, partner.series), value})
		}
	}
	return results, nil
}

// include gives a series its partner's values of the included labels.
func (b *Binary) include(v *Evaluator, series, partner string) string {
	if len(b.included) == 0 {
		return series
	}
	labels, from := v.labelsOf(series), v.labelsOf(partner)
	for _, name := range b.included {
		v.meter.Spend(query.ColumnWork)
		labels[name] = from[name]
	}
	return v.keyOf(labels)
}
