package logql

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

// rangePlan asks the nodes for a Range's sums, by series and time.
type rangePlan struct {
	*query.Plan
	// seriesOf returns the key of the series that a row's group is in.
	seriesOf func(by map[string]string) string
}

// The columns of a rangePlan's rows.
const linesColumn, valueColumn = "#lines", "#value"

func (r *Range) plan(schema Schema) (rangePlan, error) {
	b, f := r.Logs.build(schema), overTime[r.function]
	stats := &query.Stats{Functions: []query.Function{{Name: "count", Label: linesColumn}}, KeepsCase: true}
	b.plan.Aggregate = stats
	switch {
	case f.takes == sizes:
		b.add(new(query.Sample))
	case r.unwrapped != "":
		b.addFilter(query.NewPresent(query.SampleField), false)
	}
	if g := r.grouping; len(b.plan.Stages) == 0 && g != nil && !g.without {
		goBy(stats, b.fieldsOf(g.labels)...)
		if stats.HasFewGroups() {
			return rangePlan{b.plan, b.seriesOfStored(g.labels)}, b.err
		}
		stats.By = nil
	}
	b.addSeries(r)
	goBy(stats, query.SeriesField)
	switch {
	case !r.hasValues():
	case f.state == "":
		goBy(stats, query.SampleField)
	default:
		stats.Functions = append(stats.Functions, query.Function{Name: f.state, Field: query.SampleField, Label: valueColumn})
	}
	return rangePlan{b.plan, func(by map[string]string) string { return by[query.SeriesField] }}, b.err
}

func (r *Range) hasValues() bool { return r.unwrapped != "" || overTime[r.function].takes == sizes }

func goBy(stats *query.Stats, fields ...string) {
	for _, field := range fields {
		stats.By = append(stats.By, query.Group{Field: field, Name: field})
	}
}

// seriesOfStored is for a plan that goes by stored fields, which the nodes count without reading a line.
func (b *builder) seriesOfStored(labels []string) func(map[string]string) string {
	var sources []query.LabelSource
	for _, label := range sortedSet(labels) {
		sources = append(sources, b.sourceOf(label))
	}
	return func(by map[string]string) string {
		field := func(name string) (string, bool) {
			value, ok := by[name]
			return value, ok
		}
		var key []byte
		for _, source := range sources {
			if value := source.Value(field); value != "" {
				key = query.AppendLabel(key, source.Label, value)
			}
		}
		return string(key)
	}
}

// addSeries gives each line the key of its series. Ingest makes a field of every pair in a line, so a series
// for all the fields would have one line. It has only the pushed labels, and those that the query names or parses.
func (b *builder) addSeries(r *Range) {
	series := &query.Series{Without: true}
	if r.grouping != nil {
		series.Labels, series.Without = slices.Clone(r.grouping.labels), r.grouping.without
	}
	start, labels := &query.AsLabels{Stream: b.Stream}, r.Logs.named
	if series.Without {
		labels = slices.Concat(labels, b.Stream, []string{query.DetectedLevelLabel})
		if r.unwrapped != "" {
			series.Labels = append(series.Labels, r.unwrapped)
		}
		series.ReadsAll = true
		series.Named = sortedSet(slices.Concat(r.Logs.named, []string{query.DetectedLevelLabel}))
	}
	start.Stored = b.fieldsOf(labels)
	b.startWith(start)
	if b.readsText() {
		b.startWith(&query.AsPushed{ReadsAll: true})
	}
	b.add(series)
}
