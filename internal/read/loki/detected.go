package loki

import (
	"cmp"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/logql"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const defaultSamples, defaultDetected = 1000, 1000

// eachSample visits the newest of the selected lines.
func (r *request) eachSample(visit func(*line.Record)) error {
	logs, during, err := r.selection(querySpan)
	limit, limitErr := r.number("line_limit", defaultSamples, maxLines)
	if err := cmp.Or(err, limitErr); err != nil {
		return err
	}
	plan, err := logs.Plan(r.schemaOf(during))
	if err != nil {
		return err
	}
	records, err := (&answer{request: r}).lines(plan, during, "newest", limit)
	if err != nil {
		return err
	}
	return newLineReader(plan).each(records, visit)
}

// detect returns the set of each label's values among the samples, and the limit parameter.
func (r *request) detect() (values map[string]map[string]bool, limit int, err error) {
	limit, err = r.number("limit", defaultDetected, maxLines)
	if err != nil {
		return nil, 0, err
	}
	values = map[string]map[string]bool{}
	return values, limit, r.eachSample(func(l *line.Record) {
		for _, f := range l.Fields {
			if values[f.Name] == nil {
				values[strings.Clone(f.Name)] = map[string]bool{}
			}
			values[f.Name][strings.Clone(f.Value)] = true
		}
	})
}

// serveDetectedFields names no parser for a field, since ingest has stored it and a filter needs none.
func serveDetectedFields(r *request) (any, error) {
	values, limit, err := r.detect()
	fields := []object{}
	for _, label := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(r.stream, label) && len(fields) < limit {
			fields = append(fields, object{"label": label, "type": typeOfAll(values[label]), "cardinality": len(values[label]), "parsers": nil})
		}
	}
	return object{"fields": fields, "limit": limit}, err
}

func serveDetectedValues(r *request) (any, error) {
	values, limit, err := r.detect()
	sorted := append([]string{}, slices.Sorted(maps.Keys(values[r.PathValue("name")]))...)
	return object{"values": sorted[:min(limit, len(sorted))], "limit": limit}, err
}

func typeOfAll(values map[string]bool) string {
	types := map[string]bool{}
	for value := range values {
		types[typeOf(value)] = true
	}
	if types["float"] {
		delete(types, "int")
	}
	if all := slices.Collect(maps.Keys(types)); len(all) == 1 {
		return all[0]
	}
	return "string"
}

func typeOf(value string) string {
	if _, err := strconv.ParseInt(value, 10, 64); err == nil {
		return "int"
	}
	for unit, name := range []string{query.NoUnit: "float", query.Seconds: "duration", query.Bytes: "bytes"} {
		if _, err := query.Unit(unit).Read(value); err == nil {
			return name
		}
	}
	if value == "true" || value == "false" {
		return "boolean"
	}
	return "string"
}

func servePatterns(r *request) (any, error) {
	logs, during, err := r.selection(querySpan)
	step, stepErr := r.step(during)
	if err := cmp.Or(err, stepErr); err != nil {
		return nil, err
	}
	plan, err := logs.Plan(r.schemaOf(during))
	if err != nil {
		return nil, err
	}
	if logql.HasLabels(plan) {
		return nil, errors.New("patterns takes only a selector, and filters on text")
	}
	// A sample's time is in whole seconds, and a trend has only so many steps.
	step = max(step.Truncate(time.Second), time.Second)
	step *= time.Duration(during.to-during.from)/step/(msg.MaxTrendSteps-1) + 1
	var found api.Patterns
	form := url.Values{"step": {strconv.Itoa(int(step.Seconds())) + "s"}}
	_, err = r.ask("patterns", during, form, &found, search.WithPlan(&query.Plan{Filter: plan.Filter}, search.Patterns))
	patterns := []object{}
	for _, p := range found.Patterns {
		samples := [][2]int64{}
		for i, lines := range p.Trend {
			if lines > 0 {
				samples = append(samples, [2]int64{found.TrendFrom.Add(time.Duration(i) * step).Unix(), lines})
			}
		}
		patterns = append(patterns, object{"pattern": p.Pattern, "samples": samples})
	}
	return success(patterns), err
}

func serveLimits(*request) (any, error) {
	return object{
		"limits":                   object{"max_entries_limit_per_query": maxLines, "volume_enabled": true, "discover_log_levels": true},
		"pattern_ingester_enabled": true,
	}, nil
}
