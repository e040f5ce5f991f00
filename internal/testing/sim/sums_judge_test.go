package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
)

// coverage is the lines that an answer must cover, and those that it may. The two differ by writes and
// deletes that were under way or failed, and by the shards that are missing. Otherwise they leave one right answer.
type coverage struct {
	must, may []*sent
	complete  bool
}

// coverageOf judges a summary, and returns the lines that go with it.
func (w *world) coverageOf(a *answer, summary *api.Summary) (c coverage) {
	w.judgeSummary(a, summary)
	c.complete = summary.Status == api.Complete
	w.tookIf(c.complete && strings.Contains(a.form.Get("q"), ":in("), subqueryJudged)
	if len(summary.Missing) > 0 && strings.HasPrefix(summary.Missing[0].Reason, "the subquery is partial") {
		w.took(subqueryPartial)
		return c
	}
	owed := map[*request]bool{}
	for _, o := range a.owed {
		owed[o.request] = owed[o.request] || w.vouchesFor(summary, o.shard) && !w.expired(o)
	}
	for _, q := range w.requests {
		for _, s := range q.lines {
			switch {
			case len(q.arrivals) == 0 || !a.wants(s, summary):
			case w.mustBeDeleted(s, a, summary):
				w.took(sumAfterDelete)
			case owed[q] && !w.mayBeDeleted(s):
				w.tookIf(len(q.savedOn) > 1 && summary.Status == api.Complete, sumBesideCopies)
				c.must, c.may = append(c.must, s), append(c.may, s)
			default:
				c.may = append(c.may, s)
			}
		}
	}
	return c
}

func splitBy[K comparable](c coverage, keyOf func(*sent) K) map[K]coverage {
	parts := map[K]coverage{}
	for _, s := range c.must {
		part := parts[keyOf(s)]
		parts[keyOf(s)] = coverage{must: append(part.must, s)}
	}
	for _, s := range c.may {
		part := parts[keyOf(s)]
		parts[keyOf(s)] = coverage{must: part.must, may: append(part.may, s)}
	}
	return parts
}

// allows reports whether a function can have a result, over some lines that the coverage allows.
func (c coverage) allows(f function, result float64) bool {
	const rounding = 1e-9
	switch {
	case len(c.may) == 0:
		return false
	case len(c.must) == len(c.may):
		want := f.of(c.must)
		return math.Abs(result-want) < rounding+f.relativeError()*want
	}
	return f.trend*result <= f.trend*f.of(c.may) && (len(c.must) == 0 || f.trend*result >= f.trend*f.of(c.must))
}

// cell names one row of a table.
type cell struct {
	group string
	step  int64
}

type row struct {
	cell
	results []float64
}

func (t table) groupOf(valueOf func(field string) string) (group string) {
	for _, field := range t.by {
		group += valueOf(field) + " "
	}
	return group
}

func (t table) cellOf(s *sent) cell {
	c := cell{group: t.groupOf(func(field string) string { return fieldOf(s, field) })}
	if t.step > 0 {
		c.step = s.Time - s.Time%int64(t.step)
	}
	return c
}

func (t table) stepAt(start time.Time) int64 {
	if t.step == 0 {
		return 0
	}
	return start.UnixNano()
}

func (w *world) decode(a *answer, into any) bool {
	err := json.Unmarshal(a.body.Bytes(), into)
	if err != nil {
		w.failf("promise 4: %v does not decode: %v", a, err)
	}
	return err == nil
}

func (w *world) judgeCountByField(a *answer, t table) {
	var count api.Count
	if !w.decode(a, &count) {
		return
	}
	var rows []row
	for _, b := range count.Buckets {
		if b.Value == nil {
			w.failf("promise 2: %v counts %d lines that lack the field", a, b.Count)
			return
		}
		rows = append(rows, row{cell{t.groupOf(func(string) string { return *b.Value }), t.stepAt(b.Time)}, []float64{float64(b.Count)}})
	}
	c := w.coverageOf(a, &count.Summary)
	w.judgeTotal(a, c, count.Total)
	w.judgeRows(a, t, c, rows, count.Truncated)
}

func (w *world) judgeTotal(a *answer, c coverage, total int64) {
	if total < int64(len(c.must)) || total > int64(len(c.may)) {
		w.failf("promise 2: %v has a total of %d, for %d to %d lines", a, total, len(c.must), len(c.may))
	}
}

func (w *world) judgeStats(a *answer, t table) {
	var reply api.Statistics
	if !w.decode(a, &reply) {
		return
	}
	w.took(statsJudged)
	c := w.coverageOf(a, &reply.Summary)
	var rows []row
	for _, r := range reply.Rows {
		var results []float64
		for i := range t.functions {
			if value := r.Values[fmt.Sprint("f", i)]; value != nil {
				results = append(results, *value)
			}
		}
		// With no groups and no step there is a row even for no lines, which has only zeros and nulls.
		if len(t.by) > 0 || t.step > 0 || len(c.must) > 0 || slices.ContainsFunc(results, func(n float64) bool { return n != 0 }) {
			rows = append(rows, row{cell{t.groupOf(func(field string) string { return r.By[field] }), t.stepAt(r.Time)}, results})
		}
	}
	w.judgeRows(a, t, c, rows, reply.Truncated)
}

// judgeRows requires each row to be right, and no group to be left out that is higher than one which is given.
func (w *world) judgeRows(a *answer, t table, c coverage, rows []row, truncated bool) {
	previous := math.Inf(1)
	cells, groups := splitBy(c, t.cellOf), splitBy(c, func(s *sent) string { return t.cellOf(s).group })
	first, given, givenGroups, lowest := t.functions[0], map[cell]bool{}, map[string]bool{}, math.Inf(1)
	for _, r := range rows {
		own := cells[r.cell]
		if given[r.cell] || len(r.results) != len(t.functions) {
			w.failf("promise 2: %v repeats the row %v, or lacks one of its results", a, r)
			return
		}
		for i, f := range t.functions {
			if !own.allows(f, r.results[i]) {
				w.failf("promise 2: %v has %s = %v for %v, which has %d to %d lines", a, f.text, r.results[i], r.cell, len(own.must), len(own.may))
				return
			}
		}
		rank := first.trend * r.results[0]
		if t.step == 0 && t.top > 0 && rank > previous {
			w.failf("promise 3: %v has the row %v out of order", a, r)
		}
		// With a step, the reply lacks the result that ranks the group. In a partial answer, a missing shard may have helped to choose it.
		if previous = rank; t.step > 0 || !c.complete {
			rank = first.trend * first.of(groups[r.group].may)
		}
		given[r.cell], givenGroups[r.group], lowest = true, true, min(lowest, rank)
	}
	if t.top > 0 && len(givenGroups) > t.top {
		w.failf("%v has %d groups", a, len(givenGroups))
	}
	isFull := truncated || t.top > 0 && (len(givenGroups) == t.top || !c.complete)
	if len(givenGroups) < t.top && !c.complete { // It may also have had all the lines of a chosen group.
		lowest = math.Inf(1)
	}
	for _, s := range c.must {
		at := t.cellOf(s)
		if !given[at] && (givenGroups[at.group] || !isFull || first.trend*first.of(groups[at.group].must) > lowest) {
			w.failf("promise 1: %v lacks the row %v", a, at)
			return
		}
	}
}

// judgeSorted judges lines that are in the order of their requests' numbers.
func (w *world) judgeSorted(a *answer) {
	records, summary := w.recordsOf(a)
	if summary == nil {
		return
	}
	w.took(sortedJudged)
	c, given, last := w.coverageOf(a, summary), map[*sent]bool{}, math.Inf(-1)
	place := func(s *sent) float64 {
		return map[bool]float64{false: 1, true: -1}[a.descending] * sumOf([]*sent{s}, "request")
	}
	for _, record := range records {
		switch s := w.identify(record); {
		case s == nil || !slices.Contains(c.may, s):
			w.failf("promise 2: %v has a line that was not sent, does not match, or was deleted: %.200s", a, record)
		case given[s]:
			w.failf("promise 2: %v repeats %.40q", a, s.Message)
		case place(s) < last:
			w.failf("promise 3: %v has %.40q out of order", a, s.Message)
		default:
			given[s], last = true, place(s)
		}
	}
	for _, s := range c.must {
		if isBeyond := len(records) == a.limit && summary.More && place(s) >= last; !given[s] && !isBeyond {
			w.failf("promise 1: %v is %s, and lacks %.40q", a, summary.Status, s.Message)
		}
	}
}

// judgePatterns does not say which patterns there must be. A line counts for one of those that it fits, or is unlisted.
func (w *world) judgePatterns(a *answer) {
	var reply api.Patterns
	if !w.decode(a, &reply) {
		return
	}
	w.took(patternsJudged)
	c := w.coverageOf(a, &reply.Summary)
	w.judgeTotal(a, c, reply.Total)
	fitting, counted := map[*sent]map[int]bool{}, reply.Unlisted
	for i, p := range reply.Patterns {
		shape := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(p.Pattern), "<_>", ".*") + "$")
		for _, s := range c.may {
			if fitting[s] == nil {
				fitting[s] = map[int]bool{}
			}
			if shape.MatchString(s.Message) {
				fitting[s][i] = true
			}
		}
		if p.Sample != nil && !fitting[w.lines[p.Sample.ID]][i] {
			w.failf("promise 2: %v has the sample %.40q for %.40q, which does not fit, does not match, or was deleted", a, p.Sample.Message, p.Pattern)
		}
		counted += p.Count
	}
	if counted != reply.Total {
		w.failf("promise 2: %v has a total of %d, and patterns of %d", a, reply.Total, counted)
	}
	for i, p := range reply.Patterns {
		var least, most int64
		for _, s := range c.must {
			if !reply.Truncated && slices.Equal(slices.Collect(maps.Keys(fitting[s])), []int{i}) {
				least++
			}
		}
		for _, s := range c.may {
			if fitting[s][i] {
				most++
			}
		}
		if p.Count < least || p.Count > most {
			w.failf("promise 2: %v counts %d lines of %.40q, which has %d to %d", a, p.Count, p.Pattern, least, most)
		}
	}
}
