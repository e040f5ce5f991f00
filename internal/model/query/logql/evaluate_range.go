package logql

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A window has its end and not its start, and the nodes' steps have their start and not their end. So those
// begin a nanosecond late. Their length divides both the window and the step, so that none lies across a window's edge:
//
//	windows of 3, every 2    (-----]
//	                             (-----]
//	the nodes' steps of 1    (-](-](-](-](-]

// storedSeries has the parts of one series, in order of time.
type storedSeries struct {
	key   string
	parts []part
	// first and past bound the parts that were in the last window.
	first, past int
	// failure is the error that its lines have, if any.
	failure string
}

func (v *Evaluator) prepareRange(r *Range) (metric, error) {
	all, err := v.fetch(r)
	f, absent := overTime[r.function], r.Logs.selectedLabels()
	var samples []sample
	return func(t int64) ([]sample, error) {
		end := t - int64(r.offset)
		samples = samples[:0]
		for i := range all {
			s := &all[i]
			parts := s.advance(end-int64(r.window), end)
			v.meter.Spend(1 + len(parts))
			if len(parts) == 0 {
				continue
			}
			if s.failure != "" {
				return nil, fmt.Errorf(`pipeline error: %.100q for some lines: to leave those out, add | __error__=""`, s.failure)
			}
			value := f.reduce(parts, r.quantile)
			if f.perSecond {
				value /= r.window.Seconds()
			}
			samples = append(samples, sample{s.key, value})
		}
		switch {
		case r.function != absentOverTime:
			return samples, nil
		case len(samples) > 0:
			return nil, nil
		}
		return []sample{{absent, 1}}, nil
	}, err
}

// advance returns the parts in a window, which is no earlier than the last.
func (s *storedSeries) advance(start, end int64) []part {
	for s.past < len(s.parts) && s.parts[s.past].time <= end {
		s.past++
	}
	for s.first < s.past && s.parts[s.first].time <= start {
		s.first++
	}
	return s.parts[s.first:s.past]
}

// selectedLabels returns the key of the labels that the selector gives one value, and names only once.
func (l *Logs) selectedLabels() string {
	labels := map[string]string{}
	for _, s := range l.stages[:l.matchers] {
		m := s.labels.matcher
		if _, repeated := labels[m.label]; repeated || m.op != "=" {
			labels[m.label] = ""
		} else {
			labels[m.label] = m.value
		}
	}
	return keyOf(labels)
}

func (v *Evaluator) fetch(r *Range) (all []storedSeries, err error) {
	last := v.End - (v.End-v.Start)%int64(v.Step)
	from, to := v.Start-int64(r.offset+r.window)+1, last-int64(r.offset)+1
	plan, err := r.plan(v.SchemaOf(from, to))
	if err != nil {
		return nil, err
	}
	var length int64
	if last > v.Start {
		length = new(big.Int).GCD(nil, nil, big.NewInt(int64(v.Step)), big.NewInt(int64(r.window))).Int64()
		plan.Aggregate.Phase = (from%length + length) % length
	}
	groups, err := v.Sums(plan.Plan, from, to, time.Duration(length))
	if err != nil {
		return nil, err
	}
	parts, hasValues := map[string][]part{}, r.hasValues()
	for _, group := range groups {
		key := plan.seriesOf(group.By)
		v.meter.Spend(len(key) + query.ColumnWork*len(group.Steps))
		own := slices.Grow(parts[key], len(group.Steps))
		for _, step := range group.Steps {
			p := part{time: from, lines: float64(step.Lines), value: float64(step.Lines)}
			if hasValues {
				p.value = valueOf(group.By, step.Results)
			}
			if length > 0 {
				p.time = step.Step*length + plan.Aggregate.Phase
			}
			own = append(own, p)
		}
		parts[key] = own
	}
	for _, key := range slices.Sorted(maps.Keys(parts)) {
		slices.SortFunc(parts[key], earliestFirst)
		all = append(all, storedSeries{key: key, parts: parts[key], failure: v.labelsOf(key)[query.ErrorLabel]})
	}
	return all, nil
}

func earliestFirst(a, b part) int {
	if a.time != b.time {
		return cmp.Compare(a.time, b.time)
	}
	return lowestFirst(a, b)
}

// valueOf returns the result of the function's state, or else the value that the lines were counted by.
func valueOf(by map[string]string, results []agg.Result) float64 {
	text := by[query.SampleField]
	if len(results) > 0 {
		text, _ = results[len(results)-1].Text()
	}
	value, _ := strconv.ParseFloat(text, 64)
	return value
}
