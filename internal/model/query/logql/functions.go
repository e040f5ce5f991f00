package logql

import (
	"cmp"
	"math"
	"slices"
)

// part sums up some of a series' lines, which lie in the step of the nodes that starts at a time.
type part struct {
	time int64
	// value is what the function's state gives for those lines. With no state, each of them has this value.
	lines, value float64
}

// input is what a function takes from each line.
type input uint8

const (
	lines input = iota
	sizes
	values
	linesOrValues
)

// rangeFunction describes a function over time.
type rangeFunction struct {
	takes input
	// state is the function of package agg that the nodes apply. Without one they count the lines of each value.
	state string
	// reduce takes the parts in a window, of which there are some, in order of time.
	reduce func(parts []part, quantile float64) float64
	// adds says that the result for several series together is the sum of their own.
	adds      bool
	perSecond bool
}

const absentOverTime = "absent_over_time"

var overTime = map[string]rangeFunction{
	"count_over_time":    {takes: lines, reduce: sum, adds: true},
	absentOverTime:       {takes: lines, reduce: sum},
	"rate":               {takes: linesOrValues, state: "sum", reduce: sum, adds: true, perSecond: true},
	"bytes_over_time":    {takes: sizes, state: "sum", reduce: sum, adds: true},
	"bytes_rate":         {takes: sizes, state: "sum", reduce: sum, adds: true, perSecond: true},
	"sum_over_time":      {takes: values, state: "sum", reduce: sum, adds: true},
	"avg_over_time":      {takes: values, state: "sum", reduce: average},
	"min_over_time":      {takes: values, state: "min", reduce: least},
	"max_over_time":      {takes: values, state: "max", reduce: greatest},
	"first_over_time":    {takes: values, state: "first", reduce: func(parts []part, _ float64) float64 { return parts[0].value }},
	"last_over_time":     {takes: values, state: "last", reduce: func(parts []part, _ float64) float64 { return parts[len(parts)-1].value }},
	"stdvar_over_time":   {takes: values, reduce: variance},
	"stddev_over_time":   {takes: values, reduce: deviation},
	"quantile_over_time": {takes: values, reduce: quantileOf},
}

// overSeries has the functions that combine a group's samples, each of which is a part of one line.
var overSeries = map[string]func([]part, float64) float64{
	"sum": sum, "avg": average, "min": least, "max": greatest, "count": count, "stdvar": variance, "stddev": deviation,
}

func sum(parts []part, _ float64) (total float64) {
	for _, p := range parts {
		total += p.value
	}
	return total
}

func count(parts []part, _ float64) (total float64) {
	for _, p := range parts {
		total += p.lines
	}
	return total
}

func average(parts []part, _ float64) float64 { return sum(parts, 0) / count(parts, 0) }

// lowestFirst and highestFirst both put NaN last.
func lowestFirst(a, b part) int  { return cmp.Compare(-b.value, -a.value) }
func highestFirst(a, b part) int { return cmp.Compare(b.value, a.value) }

func least(parts []part, _ float64) float64    { return slices.MinFunc(parts, lowestFirst).value }
func greatest(parts []part, _ float64) float64 { return slices.MinFunc(parts, highestFirst).value }

func variance(parts []part, _ float64) float64 {
	var n, mean, squares float64
	for _, p := range parts {
		n += p.lines
		distance := p.value - mean
		mean += distance * (p.lines / n)
		squares += p.lines * distance * (p.value - mean)
	}
	return squares / n
}

func deviation(parts []part, _ float64) float64 { return math.Sqrt(variance(parts, 0)) }

// quantileOf interpolates between the two nearest values.
func quantileOf(parts []part, quantile float64) float64 {
	if quantile > 1 {
		return math.Inf(1)
	}
	sorted := slices.SortedFunc(slices.Values(parts), lowestFirst)
	valueAt := func(rank float64) float64 {
		i := 0
		for ; i < len(sorted)-1 && rank >= sorted[i].lines; i++ {
			rank -= sorted[i].lines
		}
		return sorted[i].value
	}
	rank, share := math.Modf(quantile * (count(parts, 0) - 1))
	return valueAt(rank)*(1-share) + valueAt(rank+1)*share
}
