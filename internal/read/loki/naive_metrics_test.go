package loki_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// vector has each series' value, by its labels as JSON.
type vector map[string]float64

func keyOf(l labels) string {
	text, _ := json.Marshal(l)
	return string(text)
}

func labelsOf(key string) (l labels) {
	_ = json.Unmarshal([]byte(key), &l)
	return l
}

// metric is a query, and its result at a time, which is nil if the query must fail.
type metric struct {
	text string
	at   func(time int64) vector
}

func (d dice) grouping(by, without string) (text string, group func(labels) string) {
	names, word := []string{d.label(), pick(d, "app", "level")}[:d.IntN(3)], pick(d, by, by, without)
	return fmt.Sprintf(" %s (%s) ", word, strings.Join(names, ", ")), func(l labels) string { return keyOf(only(l, word != by, names...)) }
}

func reduce(function string, values []float64) float64 {
	slices.Sort(values)
	n, sum, squares := float64(len(values)), 0.0, 0.0
	for _, v := range values {
		sum += v
	}
	for _, v := range values {
		squares += (v - sum/n) * (v - sum/n)
	}
	rank := 0.75 * (n - 1)
	low, high := values[int(rank)], values[int(math.Ceil(rank))]
	return map[string]float64{
		"count": n, "sum": sum, "bytes": sum, "rate": sum, "bytes_rate": sum, "avg": sum / n, "min": values[0], "max": values[len(values)-1],
		"stdvar": squares / n, "stddev": math.Sqrt(squares / n), "quantile": low + (high-low)*(rank-math.Floor(rank)),
	}[function]
}

// overTime draws only functions with exact results, if asked to, since a comparison would magnify a rounding.
func (d dice) overTime(pushed []entry, exact bool) metric {
	function := pick(d, "count_over_time", "count_over_time", "bytes_over_time", "sum_over_time", "min_over_time", "max_over_time")
	if !exact {
		function = pick(d, function, "rate", "rate", "bytes_rate", "avg_over_time", "stdvar_over_time", "stddev_over_time", "quantile_over_time")
	}
	short, name := strings.TrimSuffix(function, "_over_time"), pick(d, "size", "n")
	adds := slices.Contains([]string{"count", "rate", "bytes", "bytes_rate", "sum"}, short)
	unwraps := !adds || short == "sum" || short == "rate" && d.IntN(3) == 0
	q := d.logs()
	grouping, group := d.grouping("by", "by")
	if d.IntN(3) == 0 {
		q = q.then(change("keep app, n, size"))
		grouping, group = d.grouping("by", "without")
		if d.IntN(2) == 0 {
			grouping, group = "", keyOf
		}
	}
	if unwraps {
		q = q.then(step{"| unwrap " + name, func(e *labelled) bool {
			if _, err := strconv.ParseFloat(e.labels[name], 64); err != nil {
				e.fail("SampleExtractionErr")
			}
			return e.labels[name] != ""
		}})
	}
	if d.IntN(4) > 0 {
		q = q.then(step{`| __error__=""`, func(e *labelled) bool { return e.labels["__error__"] == "" }})
	}
	window, offset := pick[int64](d, 1, 7, 10, 30, 60), pick[int64](d, 0, 0, 13)
	if unwraps && d.forEditor {
		offset = 0
	}
	text := fmt.Sprintf("%s(%s%s [%ds] offset %ds)", function, map[string]string{"quantile": "0.75, "}[short], q.text, window, offset)
	text = strings.Replace(text, " offset 0s", "", 1)
	if adds && grouping != "" {
		text = "sum(" + text + ")"
	}
	kept := q.apply(pushed)
	return metric{text + grouping, func(time int64) vector {
		groups := map[string][]float64{}
		for _, e := range kept {
			if end := time - offset*second; e.time <= end-window*second || e.time > end {
				continue
			}
			value, own := 1.0, e.labels
			switch {
			case own["__error__"] != "":
				return nil
			case unwraps:
				value, _ = strconv.ParseFloat(own[name], 64)
				if adds || !strings.HasPrefix(grouping, " by") {
					own = only(own, true, name)
				}
			case strings.HasPrefix(short, "bytes"):
				value = float64(len(e.text))
			}
			if strings.HasSuffix(short, "rate") {
				value /= float64(window)
			}
			groups[group(own)] = append(groups[group(own)], value)
		}
		return reduceEach(short, groups)
	}}
}

func reduceEach(function string, groups map[string][]float64) vector {
	v := vector{}
	for key, values := range groups {
		v[key] = reduce(function, values)
	}
	return v
}

func (d dice) metric(pushed []entry) metric {
	switch d.IntN(6) {
	case 0:
		function, inner := pick(d, "sum", "avg", "min", "max", "count", "stdvar"), d.overTime(pushed, false)
		grouping, group := d.grouping("by", "without")
		return metric{function + grouping + "(" + inner.text + ")", func(time int64) vector {
			groups, v := map[string][]float64{}, inner.at(time)
			if v == nil {
				return nil
			}
			for key, value := range v {
				groups[group(labelsOf(key))] = append(groups[group(labelsOf(key))], value)
			}
			return reduceEach(function, groups)
		}}
	case 1, 2:
		return d.binary(d.overTime(pushed, true), d.overTime(pushed, true))
	}
	return d.overTime(pushed, false)
}

func (d dice) binary(left, right metric) metric {
	op := pick(d, "+", "-", "*", "and", "or", "unless", d.relation(), d.relation()+" bool")
	matching, signature := d.grouping("on", "ignoring")
	isSet := op[0] >= 'a'
	many := !isSet && d.IntN(2) == 0
	if many {
		matching += "group_left () "
	}
	matches := func(v vector, key string) []string {
		return slices.DeleteFunc(slices.Collect(maps.Keys(v)), func(other string) bool { return signature(labelsOf(other)) != signature(labelsOf(key)) })
	}
	return metric{left.text + " " + op + matching + right.text, func(time int64) vector {
		l, r, v := left.at(time), right.at(time), vector{}
		if l == nil || r == nil {
			return nil
		}
		for key, b := range r {
			if !isSet && len(l) > 0 && len(matches(r, key)) > 1 {
				return nil
			}
			if op == "or" && len(matches(l, key)) == 0 {
				v[key] = b
			}
		}
		for key, a := range l {
			partners := matches(r, key)
			if op == "or" || isSet && (len(partners) > 0) == (op == "and") {
				v[key] = a
			}
			if isSet || len(partners) == 0 {
				continue
			}
			if !many {
				if len(matches(l, key)) > 1 {
					return nil
				}
				key = signature(labelsOf(key))
			}
			b := r[partners[0]]
			if value, ok := (vector{"+": a + b, "-": a - b, "*": a * b})[op]; ok {
				v[key] = value
			} else if relation, asBool := strings.CutSuffix(op, " bool"); asBool {
				v[key] = map[bool]float64{true: 1}[compare(relation, a, b)]
			} else if compare(op, a, b) {
				v[key] = a
			}
		}
		return v
	}}
}
