package search

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// This file is the naive evaluator of stages. It holds every line and row in a list, and shares no code with the product.

// cutList has the first of more values.
type cutList []string

// item is a line or a row. A value is a float64, a string, a []string or a cutList, and one that is lacking has no entry.
type item struct {
	line.Key
	values map[string]any
}

// naiveStage is a stage's text, and what that means.
type naiveStage struct {
	text string
	run  func([]item) []item
}

func naiveText(v any) string {
	switch v := v.(type) {
	case float64:
		return strconv.FormatFloat(v, 'f', -1, 64)
	case []string, cutList:
		text, _ := json.Marshal(v)
		return string(text)
	}
	return v.(string)
}

// naiveAmount is nil unless the value is a number or a duration.
func naiveAmount(v any) *big.Rat {
	if v == nil {
		return nil
	}
	if d, err := time.ParseDuration(naiveText(v)); err == nil {
		return big.NewRat(int64(d), 1e9)
	}
	amount, _ := new(big.Rat).SetString(naiveText(v))
	return amount
}

// naiveNumber is NaN unless the value is a number or a duration.
func naiveNumber(v any) float64 {
	if amount := naiveAmount(v); amount != nil {
		number, _ := amount.Float64()
		return number
	}
	return math.NaN()
}

func eachItem(change func(values map[string]any)) func([]item) []item {
	return func(items []item) (changed []item) {
		for _, it := range items {
			it.values = maps.Clone(it.values)
			change(it.values)
			changed = append(changed, it)
		}
		return changed
	}
}

func naiveWhere(test func(values map[string]any) bool) func([]item) []item {
	return func(items []item) []item {
		return slices.DeleteFunc(slices.Clone(items), func(it item) bool { return !test(it.values) })
	}
}

func naiveMath(name string, compute func(values map[string]any) float64) func([]item) []item {
	return eachItem(func(values map[string]any) {
		values[name] = compute(values) + 0 // There is no -0.
		if number := values[name].(float64); math.IsNaN(number) || math.IsInf(number, 0) {
			delete(values, name)
		}
	})
}

func naiveRename(from, to string) func([]item) []item {
	return eachItem(func(values map[string]any) {
		if v, ok := values[from]; ok {
			delete(values, from)
			values[to] = v
		}
	})
}

func naiveFields(names ...string) func([]item) []item {
	return eachItem(func(values map[string]any) {
		maps.DeleteFunc(values, func(name string, _ any) bool { return !slices.Contains(names, name) })
	})
}

// naiveSort puts amounts first, then text, and then what lacks the field, in either direction.
func naiveSort(names []string, descending []bool) func([]item) []item {
	class := func(v any) int {
		switch {
		case v == nil:
			return 2
		case naiveAmount(v) == nil:
			return 1
		}
		return 0
	}
	return func(items []item) []item {
		return slices.SortedStableFunc(slices.Values(items), func(a, b item) int {
			for i, name := range names {
				x, y := a.values[name], b.values[name]
				var order int
				switch {
				case name == "time":
					order = cmp.Compare(a.Time, b.Time)
				case class(x) != class(y):
					return class(x) - class(y)
				case class(x) == 0:
					order = naiveAmount(x).Cmp(naiveAmount(y))
				case class(x) == 1:
					order = cmp.Compare(naiveText(x), naiveText(y))
				}
				if descending[i] {
					order = -order
				}
				if order != 0 {
					return order
				}
			}
			return 0
		})
	}
}

func naiveLimit(n int) func([]item) []item {
	return func(items []item) []item { return items[:min(n, len(items))] }
}

func naiveStepLimit(n int) func([]item) []item {
	return func(items []item) []item {
		seen := map[int64]int{}
		return slices.DeleteFunc(slices.Clone(items), func(it item) bool {
			seen[it.Time]++
			return seen[it.Time] > n
		})
	}
}

// naiveFunction returns a function's result for a group, whose items are in order of time and ID.
func naiveFunction(name, field string, items []item, seconds float64) any {
	var texts []string
	var numbers []float64
	sum := new(big.Rat)
	for _, it := range items {
		if field == "time" {
			texts = append(texts, time.Unix(0, it.Time).UTC().Format("2006-01-02T15:04:05.000000000Z"))
		} else if v := it.values[field]; v != nil {
			texts = append(texts, naiveText(v))
			if amount := naiveAmount(v); amount != nil {
				numbers, sum = append(numbers, naiveNumber(v)), sum.Add(sum, amount)
			}
		}
	}
	distinct := slices.Compact(slices.Sorted(slices.Values(texts)))
	total, _ := sum.Float64()
	switch {
	case name == "count":
		return float64(len(items))
	case name == "rate":
		return float64(len(items)) / seconds
	case name == "sum":
		return total
	case name == "distinct":
		return float64(len(distinct))
	case name == "values" && len(distinct) > 100:
		return cutList(distinct[:100])
	case name == "values":
		return append([]string{}, distinct...)
	case len(texts) == 0:
	case name == "first" || name == "min" && field == "time":
		return texts[0]
	case name == "last" || name == "max" && field == "time":
		return texts[len(texts)-1]
	case len(numbers) == 0:
	case name == "min":
		return slices.Min(numbers)
	case name == "max":
		return slices.Max(numbers)
	}
	return nil
}

// naiveColumn is one function of a stats stage.
type naiveColumn struct {
	name, field, label string
	test               func(values map[string]any) bool
}

// naiveGroup is one of the fields that a stats stage goes by. width is nil unless it has bins.
type naiveGroup struct {
	field, name string
	width       *big.Rat
}

// naiveRange is the times of a question, and its step or 0. shift is added to the lines' times to find their steps.
type naiveRange struct{ from, to, step, shift int64 }

func (r naiveRange) row(columns []naiveColumn, start int64, by map[string]any, items []item) item {
	seconds := r.to - r.from
	if r.step > 0 {
		seconds = min(r.to, start+r.step) - max(r.from, start)
	}
	row := item{line.Key{Time: start}, maps.Clone(by)}
	for _, c := range columns {
		if result := naiveFunction(c.name, c.field, naiveWhere(c.test)(items), float64(seconds)/1e9); result != nil {
			row.values[c.label] = result
		}
	}
	return row
}

func (r naiveRange) stats(columns []naiveColumn, groups []naiveGroup, items []item) (rows []item) {
	type id struct {
		start int64
		by    string
	}
	members := map[id][]item{}
	if len(groups) == 0 && r.step == 0 {
		members[id{0, "{}"}] = nil
	}
	for _, it := range items {
		by, start := map[string]string{}, int64(0)
		for _, g := range groups {
			if v := it.values[g.field]; v != nil && g.width == nil {
				by[g.name] = naiveText(v)
			} else if amount := naiveAmount(v); amount != nil {
				bins := new(big.Rat).Quo(amount, g.width)
				edge, _ := bins.Mul(new(big.Rat).SetInt(new(big.Int).Div(bins.Num(), bins.Denom())), g.width).Float64()
				by[g.name] = naiveText(edge)
			}
		}
		if r.step > 0 {
			start = (it.Time + r.shift) / r.step * r.step
		}
		text, _ := json.Marshal(by)
		members[id{start, string(text)}] = append(members[id{start, string(text)}], it)
	}
	for id, items := range members {
		by := map[string]any{}
		_ = json.Unmarshal([]byte(id.by), &by) // It was marshalled above.
		rows = append(rows, r.row(columns, id.start, by, items))
	}
	return rows
}
