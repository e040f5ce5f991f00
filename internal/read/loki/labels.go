package loki

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
)

// What a total is of.
const ofLines, ofBytes = false, true

// totals returns a series with one point for each combination of some labels.
func (r *request) totals(logs *logql.Logs, during span, labels []string, bytes bool) ([]logql.Series, error) {
	return r.evaluate(logs.CountBy(labels, time.Duration(during.to-during.from), bytes), span{during.to - 1, during.to - 1}, time.Second)
}

// storedStreamLabels returns those stream labels that lines of the span may have.
func (r *request) storedStreamLabels(during span) (labels []string, err error) {
	stored := r.namesOf(during)
	for _, label := range r.stream {
		fields, err := stored.giving(label)
		if err != nil {
			return nil, err
		}
		if len(fields) > 0 || label == query.ServiceLabel || label == query.DetectedLevelLabel {
			labels = append(labels, label)
		}
	}
	return labels, nil
}

// streamsOf counts the lines of each stream.
func (r *request) streamsOf(logs *logql.Logs, during span) ([]logql.Series, error) {
	labels, err := r.storedStreamLabels(during)
	if err != nil {
		return nil, err
	}
	return r.totals(logs, during, labels, ofLines)
}

// valuesOf returns a label's values, sorted.
func (r *request) valuesOf(logs *logql.Logs, during span, label string) ([]string, error) {
	all, err := r.totals(logs, during, []string{label}, ofLines)
	values := []string{}
	for _, s := range all {
		if value, ok := s.Labels[label]; ok {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return values, err
}

// eachStreamLabel visits those that the selected lines have, with how many values.
func (r *request) eachStreamLabel(visit func(label string, values int)) error {
	logs, during, err := r.selection(labelsSpan)
	if err != nil {
		return err
	}
	labels, err := r.storedStreamLabels(during)
	for _, label := range labels {
		values, err := r.valuesOf(logs, during, label)
		if err != nil {
			return err
		}
		if len(values) > 0 {
			visit(label, len(values))
		}
	}
	return err
}

func serveLabels(r *request) (any, error) {
	labels := []string{}
	err := r.eachStreamLabel(func(label string, _ int) { labels = append(labels, label) })
	return success(labels), err
}

func serveDetectedLabels(r *request) (any, error) {
	labels := []object{}
	err := r.eachStreamLabel(func(label string, values int) { labels = append(labels, object{"label": label, "cardinality": values}) })
	return object{"detectedLabels": labels}, err
}

func checkLabels(labels ...string) error {
	for _, label := range labels {
		if label == "" || query.LabelName(label) != label {
			return fmt.Errorf("%.60q is no label: one has only letters, digits and underscores", label)
		}
	}
	return nil
}

func serveLabelValues(r *request) (any, error) {
	logs, during, err := r.selection(labelsSpan)
	if err := cmp.Or(err, checkLabels(r.PathValue("name"))); err != nil {
		return nil, err
	}
	values, err := r.valuesOf(logs, during, r.PathValue("name"))
	return success(values), err
}

func serveSeries(r *request) (any, error) {
	during, err := r.span(labelsSpan)
	selectors := slices.Concat(r.Form["match[]"], r.Form["match"])
	switch {
	case err != nil:
		return nil, err
	case len(selectors) > logql.MaxSelections:
		return nil, fmt.Errorf("there may be %d selectors", logql.MaxSelections)
	case len(selectors) == 0:
		selectors = []string{"{}"}
	}
	found, seen := []map[string]string{}, map[string]bool{}
	for _, selector := range selectors {
		logs, err := parseLogs(selector)
		if err != nil {
			return nil, err
		}
		all, err := r.streamsOf(logs, during)
		if err != nil {
			return nil, err
		}
		for _, s := range all {
			if key := fmt.Sprintf("%q", s.Labels); !seen[key] {
				seen[key], found = true, append(found, s.Labels)
			}
		}
	}
	return success(found), nil
}

// serveIndexStats is asked as a query is typed. So it estimates the bytes from the newest lines, and does not read them all.
func serveIndexStats(r *request) (any, error) {
	logs, during, err := r.selection(querySpan)
	if err != nil {
		return nil, err
	}
	all, err := r.streamsOf(logs, during)
	if err != nil {
		return nil, err
	}
	var entries, sampled, sampledBytes float64
	for _, s := range all {
		entries += s.Points[0].Value
	}
	err = r.eachSample(func(l *line.Record) { sampled, sampledBytes = sampled+1, sampledBytes+float64(len(l.Message)) })
	return object{"streams": len(all), "chunks": 0, "entries": int64(entries), "bytes": int64(sampledBytes * entries / max(sampled, 1))}, err
}

func serveVolume(r *request) (any, error) {
	logs, during, err := r.selection(querySpan)
	limit, limitErr := r.number("limit", 100, maxLines)
	if err := cmp.Or(err, limitErr); err != nil {
		return nil, err
	}
	if by := r.Form.Get("aggregateBy"); by != "" && by != "series" {
		return nil, fmt.Errorf("aggregateBy=%.60s is not supported", by)
	}
	labels := logs.Named()
	if targets := r.Form.Get("targetLabels"); targets != "" {
		labels = strings.Split(targets, ",")
	}
	if err := checkLabels(labels...); err != nil {
		return nil, err
	}
	all, err := r.totals(logs, during, labels, ofBytes)
	if err != nil {
		return nil, err
	}
	all = slices.DeleteFunc(all, func(s logql.Series) bool { return len(s.Labels) == 0 && len(labels) > 0 })
	slices.SortStableFunc(all, func(a, b logql.Series) int { return cmp.Compare(b.Points[0].Value, a.Points[0].Value) })
	return r.seriesResult("vector", all[:min(limit, len(all))], func(text []byte, points []logql.Point) []byte {
		return appendPoint(append(text, `"value":`...), logql.Point{Time: during.to, Value: points[0].Value})
	})
}
