package logql

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// The limits on a metric's answer.
const MaxSteps, maxSeries, maxPoints = 11_000, 50_000, 1_000_000

// maxReplacedBytes bounds what one label_replace makes, since each can multiply the length of a label.
const maxReplacedBytes = 2 << 20

// Evaluator works out a metric at Start, and then at each Step up to End. Times are in Unix nanoseconds.
type Evaluator struct {
	Start, End int64
	Step       time.Duration
	// SchemaOf describes the lines from one time up to another.
	SchemaOf func(from, to int64) Schema
	// Sums runs a plan on the lines from one time up to another, in steps of a length unless that is 0.
	Sums func(plan *query.Plan, from, to int64, step time.Duration) ([]agg.Timeline, error)
	// Hold asks for more memory, for the results and their text. Its error ends the evaluation.
	Hold func(bytes int) error
	// Borrow is Hold for memory that is needed only until the evaluation ends.
	Borrow func(bytes int) error

	meter query.Meter
	// keys has each key that the evaluation has made.
	keys map[string]string
}

// The memory of a result, beside the text of its labels, of which it has up to usualLabels. entryBytes is that of two strings in a map.
const seriesBytes, pointBytes, usualLabels, entryBytes = 400, 56, 8, 48

var errManySeries = fmt.Errorf("maximum number of series (%d) or points (%d) reached: go by fewer labels, or use a longer step", maxSeries, maxPoints)

// must ends the evaluation with an error, unless that is nil.
func must(err error) {
	if err != nil {
		query.Abandon(err)
	}
}

// Series is one of a metric's results.
type Series struct {
	Labels map[string]string
	Points []Point
}

// Point is a series' value at a time.
type Point struct {
	Time  int64
	Value float64
}

// sample is a series' value at one step. The series is a key, as query.AppendLabel writes that, in order of name.
type sample struct {
	series string
	value  float64
}

// metric returns an expression's samples at a time, which is later with each call. The caller may change them, and keep them until the next.
type metric func(time int64) ([]sample, error)

// Evaluate returns the series of an expression that is no *Logs.
func (v *Evaluator) Evaluate(ctx context.Context, e Expr) (_ []Series, err error) {
	defer query.Catch(&err)
	v.meter, v.keys = query.Meter{Pause: ctx.Err}, map[string]string{}
	if (v.End-v.Start)/int64(v.Step) > MaxSteps {
		return nil, fmt.Errorf("a query may have %d steps: use a longer step", MaxSteps)
	}
	at, err := v.prepare(e)
	if err != nil {
		return nil, err
	}
	all, places, points := []Series{}, map[string]int{}, 0
	for t := v.Start; t <= v.End; t += int64(v.Step) {
		samples, err := at(t)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		points += len(samples)
		if points > maxPoints {
			return nil, errManySeries
		}
		must(v.Hold(len(samples) * pointBytes))
		for _, s := range samples {
			place, known := places[s.series]
			if !known {
				place = len(all)
				if place == maxSeries {
					return nil, errManySeries
				}
				labels := query.SplitSeries(s.series)
				must(v.Hold(seriesBytes + len(s.series)))
				must(v.Borrow(max(len(labels)-usualLabels, 0) * entryBytes))
				places[s.series], all = place, append(all, Series{Labels: labels})
			}
			own := &all[place]
			if known && own.Points[len(own.Points)-1].Time == t {
				return nil, fmt.Errorf("two series have the same labels: %q", own.Labels)
			}
			own.Points = append(own.Points, Point{t, s.value})
		}
	}
	return all, nil
}

// prepare fetches the sums that an expression needs. Its samples are metered for whoever takes them, who may look up each a few times.
func (v *Evaluator) prepare(e Expr) (metric, error) {
	const sampleWork = 32
	at, err := v.prepareUnmetered(e)
	return func(t int64) ([]sample, error) {
		samples, err := at(t)
		for _, s := range samples {
			v.meter.Spend(sampleWork + len(s.series)/sampleWork)
		}
		return samples, err
	}, err
}

func (v *Evaluator) prepareUnmetered(e Expr) (metric, error) {
	switch e := e.(type) {
	case Scalar:
		return v.prepare(Vector(e))
	case Vector:
		return func(int64) ([]sample, error) { return []sample{{value: float64(e)}}, nil }, nil
	case *Range:
		return v.prepareRange(e)
	case *Aggregation:
		return v.prepareOver(e.of, e.start(v))
	case *LabelReplace:
		match, err := query.NewRegexp("", anchored(e.match), new(query.Budget))
		if err != nil {
			return nil, err
		}
		return v.prepareOver(e.of, e.start(v, match))
	case *Binary:
		return v.prepareBinary(e)
	}
	return nil, errors.New("the query gives lines, and no metric")
}

func (v *Evaluator) prepareOver(e Expr, change func([]sample) ([]sample, error)) (metric, error) {
	at, err := v.prepare(e)
	return func(t int64) ([]sample, error) {
		samples, err := at(t)
		if err != nil {
			return nil, err
		}
		return change(samples)
	}, err
}

// relabeling returns a function from one key to another, which works each out once.
func (v *Evaluator) relabeling(change func(labels map[string]string)) func(series string) string {
	known := map[string]string{}
	return func(series string) string {
		changed, ok := known[series]
		if !ok {
			must(v.Borrow(entryBytes))
			labels := v.labelsOf(series)
			change(labels)
			changed = v.keyOf(labels)
			known[series] = changed
		}
		return changed
	}
}

// labelsOf also counts the work of making a key from them again.
func (v *Evaluator) labelsOf(series string) map[string]string {
	const byteWork = 4
	v.meter.Spend(byteWork * len(series))
	return query.SplitSeries(series)
}

// keyOf makes every key that an operator does. Each is charged before it is kept, and kept once.
func (v *Evaluator) keyOf(labels map[string]string) string {
	key := keyOf(labels)
	if kept, known := v.keys[key]; known {
		return kept
	}
	must(v.Borrow(entryBytes + len(key)))
	v.keys[key] = key
	return key
}

func keyOf(labels map[string]string) string {
	var key []byte
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		if labels[name] != "" {
			key = query.AppendLabel(key, name, labels[name])
		}
	}
	return string(key)
}

// start returns the function that gives a series' group.
func (g grouping) start(v *Evaluator) func(series string) string {
	return v.relabeling(func(labels map[string]string) {
		v.meter.Spend(len(labels) * len(g.labels))
		maps.DeleteFunc(labels, func(name, _ string) bool { return slices.Contains(g.labels, name) == g.without })
	})
}

func (r *LabelReplace) start(v *Evaluator, match *query.Node) func([]sample) ([]sample, error) {
	room := maxReplacedBytes
	replaced := v.relabeling(func(labels map[string]string) {
		room -= len(r.replacement) + strings.Count(r.replacement, "$")*len(labels[r.source])
		if room < 0 {
			query.Abandon(fmt.Errorf("label_replace may make %d bytes of labels", maxReplacedBytes))
		}
		if text, found := match.Expand(r.replacement, labels[r.source], &v.meter); found {
			labels[r.label] = text
		}
	})
	return func(samples []sample) ([]sample, error) {
		for i := range samples {
			samples[i].series = replaced(samples[i].series)
		}
		return samples, nil
	}
}

func (a *Aggregation) start(v *Evaluator) func([]sample) ([]sample, error) {
	groupOf, reduce := a.grouping.start(v), overSeries[a.function]
	if reduce == nil {
		return func(samples []sample) ([]sample, error) { return a.rank(samples, groupOf), nil }
	}
	return func(samples []sample) (groups []sample, _ error) {
		members := map[string][]part{}
		for _, s := range samples {
			group := groupOf(s.series)
			if members[group] == nil {
				groups = append(groups, sample{series: group})
			}
			members[group] = append(members[group], part{lines: 1, value: s.value})
		}
		for i := range groups {
			groups[i].value = reduce(members[groups[i].series], 0)
		}
		return groups, nil
	}
}

// rank sorts the samples. With a k, it keeps only the first k of each group.
func (a *Aggregation) rank(samples []sample, groupOf func(string) string) []sample {
	order := highestFirst
	if a.function == "sort" || a.function == "bottomk" {
		order = lowestFirst
	}
	slices.SortStableFunc(samples, func(x, y sample) int { return order(part{value: x.value}, part{value: y.value}) })
	seen := map[string]int{}
	return slices.DeleteFunc(samples, func(s sample) bool {
		group := groupOf(s.series)
		seen[group]++
		return a.k > 0 && seen[group] > a.k
	})
}
