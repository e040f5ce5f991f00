package search

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// Random pipelines agree with the naive evaluator on any number of shards. Some batches are diverted,
// stalls set off hedges, and for the second half of the questions one machine is dead and another is slow.
func TestPipelinesAgreeWithTheNaiveEvaluator(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		shards, questions int
		cramped           bool
	}{{1, 250, false}, {7, 150, false}, {600, 16, false}, {1, 40, true}, {7, 60, true}, {600, 10, true}} {
		questions, config := short.Trials(c.questions), rigConfig{shards: c.shards, cacheBytes: 16 << 20, stall: serve.Stall{Probability: 0.02, For: 5 * time.Millisecond}}
		if c.cramped {
			config = cramped(config)
		}
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			seed := rand.Uint64()
			t.Log("seed", seed)
			r := newRig(t, config)
			d := &drawer{Rand: rand.New(rand.NewPCG(seed, 0)), rig: r}
			d.fill()
			for i := range questions {
				if i == questions/2 {
					r.kill[0]()
					r.setBarrier(func(node int, _ line.ShardID, pass func(replica.Verdict)) {
						time.AfterFunc(time.Duration(node%2)*10*time.Millisecond, func() { pass(replica.Verdict{}) })
					})
				}
				if d.IntN(3) == 0 {
					d.checkLines()
				} else {
					d.checkRows()
				}
			}
		})
	}
}

// drawer draws lines and pipelines.
type drawer struct {
	*rand.Rand
	rig *rig
	// all has every line, in order of time and ID.
	all []item
	// fields are those that the lines may have after the stages so far.
	fields []string
	names  int
	// readCut says that a stage has read a cutList, so the question must be refused.
	readCut bool
	kinds   naiveKinds
}

func (d *drawer) read(values map[string]any, name string) any {
	_, cut := values[name].(cutList)
	d.readCut = d.readCut || cut
	return values[name]
}

func pick[T any](d *drawer, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *drawer) newName() string {
	d.names++
	return fmt.Sprint("c", d.names)
}

func (d *drawer) fill() {
	shards := len(d.rig.stores)
	for batch := range 30 {
		records := make([]line.Record, pick(d, 1, 7, 40, 200))
		if batch < 2 { // Enough to be sealed.
			records = make([]line.Record, 2100)
		}
		for i := range records {
			pairs := []string{"id", fmt.Sprint("t", d.IntN(300)), "m", fmt.Sprint(d.IntN(50) - 5)}
			if d.IntN(4) > 0 {
				pairs = append(pairs, "a", pick(d, "x", "y", "z", ""))
			}
			if d.IntN(5) > 0 {
				pairs = append(pairs, "n", pick(d, "0", "1", "-3", "0.3", "0.25", "812", "1e3", "slow", "750ms", "1.5s", fmt.Sprint(d.IntN(1000))))
			}
			if d.IntN(300) == 0 {
				pairs = append(pairs, "rare", fmt.Sprint(d.IntN(3)))
			}
			records[i] = line.Record{Time: at(d.IntN(800) * 10), Message: pick(d, "order paid", "order failed"), Fields: fieldsOf(pairs...)}
		}
		home := d.IntN(shards)
		holders := []int{home}
		if batch > 0 && d.IntN(4) == 0 {
			holders = d.Perm(shards)[:1+d.IntN(min(shards, 3))]
		}
		d.rig.save(records, home, holders...)
	}
	for _, l := range d.rig.matches("*", at(0), at(1e9)) {
		it := item{l.Key(), map[string]any{"message": l.Message}}
		for _, f := range l.Fields {
			it.values[f.Name] = f.Value
		}
		d.all = append(d.all, it)
	}
}

func (d *drawer) during(from, to int64) []item {
	return slices.DeleteFunc(slices.Clone(d.all), func(it item) bool { return it.Time < from || it.Time >= to })
}

// filter draws a test of some names.
func (d *drawer) filter(names []string) (string, func(map[string]any) bool) {
	name, bound := pick(d, names...), pick(d, 0.5, 3, 20)
	switch d.IntN(4) {
	case 0:
		return name + ":*", func(v map[string]any) bool { return d.read(v, name) != nil }
	case 1:
		text, test := d.filter(names)
		return "NOT (" + text + ")", func(v map[string]any) bool { return !test(v) }
	}
	above := func(v any) bool {
		d.kinds.meet(v)
		return v != nil && !strings.HasSuffix(naiveText(v), "s") && naiveNumber(v) > bound
	}
	return fmt.Sprint(name, ":>", bound), func(v map[string]any) bool {
		var list []string // A filter tests each element of a list, or of a group's text that spells one.
		if d.read(v, name) != nil && json.Unmarshal([]byte(naiveText(v[name])), &list) == nil {
			return slices.ContainsFunc(list, func(element string) bool { return above(element) })
		}
		return above(v[name])
	}
}

func (d *drawer) expression(names []string, depth int) (string, func(map[string]any) float64) {
	if depth == 0 {
		if name := pick(d, names...); d.IntN(3) > 0 {
			return name, func(v map[string]any) float64 { return naiveNumber(v[name]) }
		}
		number := pick(d, 0, 2, 0.5, 1000)
		return fmt.Sprint(number), func(map[string]any) float64 { return number }
	}
	left, x := d.expression(names, depth-1)
	right, y := d.expression(names, d.IntN(depth))
	type operation struct {
		format string
		apply  func(a, b float64) float64
	}
	o := pick(d,
		operation{"(%s + %s)", func(a, b float64) float64 { return a + b }},
		operation{"(%s-%s)", func(a, b float64) float64 { return a - b }},
		operation{"(1 - %s * %s)", func(a, b float64) float64 { return 1 - float64(a*b) }},
		operation{"(%s/%s/2)", func(a, b float64) float64 { return a / b / 2 }},
		operation{"round(-%s + %s)", func(a, b float64) float64 { return math.Round(-a + b) }},
		operation{"(floor(%s) - abs(%s) - 1)", func(a, b float64) float64 { return math.Floor(a) - math.Abs(b) - 1 }})
	return fmt.Sprintf(o.format, left, right), func(v map[string]any) float64 {
		if result := o.apply(x(v), y(v)); !math.IsInf(result, 0) {
			return result
		}
		return math.NaN()
	}
}

// reshape draws a stage that changes names, of which it keeps the first so many.
func (d *drawer) reshape(names *[]string, kept int) naiveStage {
	switch at := kept + d.IntN(len(*names)-kept); d.IntN(4) {
	case 0:
		from, to := (*names)[at], d.newName()
		(*names)[at] = to
		return naiveStage{"rename " + from + " as " + to, naiveRename(from, to)}
	case 1:
		if len(*names) > kept+1 {
			*names = slices.Delete(*names, at, at+1)
		}
		return naiveStage{"fields " + strings.Join(*names, ", "), naiveFields(append(slices.Clone(*names), "message")...)}
	}
	text, compute := d.expression(*names, d.IntN(3))
	name := d.newName()
	*names = append(*names, name)
	return naiveStage{"math " + text + " as " + name, naiveMath(name, compute)}
}

func (d *drawer) where(names []string) naiveStage {
	text, test := d.filter(names)
	return naiveStage{"where " + text, naiveWhere(d.kinds.watch(test))}
}

func (d *drawer) sort(names ...string) naiveStage {
	texts, descending := slices.Clone(names), make([]bool, len(names))
	for i := range names {
		if descending[i] = d.IntN(2) == 0; descending[i] {
			texts[i] += " desc"
		}
	}
	return naiveStage{"sort by " + strings.Join(texts, ", "), naiveSort(names, descending)}
}

// lineStages draws a filter, which may have a subquery, and some stages.
func (d *drawer) lineStages() []naiveStage {
	d.fields, d.kinds = []string{"id", "m", "a", "n", "rare"}, naiveKinds{}
	text, test := d.filter(d.fields)
	stages := []naiveStage{{"*", slices.Clone[[]item]}}
	switch field, source := pick(d, "id", "m"), pick(d, "id", "id", "m", "rare"); d.IntN(5) {
	case 0:
		stages[0] = naiveStage{text, naiveWhere(test)}
	case 1:
		not := pick(d, "", "-")
		stages[0] = naiveStage{fmt.Sprintf("%s%s:in(rare:* %s | fields %s)", not, field, text, source), func(items []item) []item {
			found := map[any]bool{}
			for _, it := range naiveWhere(test)(items) {
				found[it.values[source]] = found[it.values[source]] || it.values["rare"] != nil
			}
			return naiveWhere(func(v map[string]any) bool { return found[v[field]] == (not == "") })(items)
		}}
	}
	for range pick(d, 0, 0, 1, 2, 3) {
		if d.IntN(4) == 0 {
			stages = append(stages, d.where(d.fields))
		} else {
			stages = append(stages, d.reshape(&d.fields, 0))
		}
	}
	return stages
}

func runAll(stages []naiveStage, items []item) []item {
	for _, s := range stages {
		items = s.run(items)
	}
	return items
}

func spellAll(stages ...naiveStage) string {
	var texts []string
	for _, s := range stages {
		texts = append(texts, s.text)
	}
	return strings.Join(texts, " | ")
}

func (d *drawer) checkLines() {
	stages := d.lineStages()
	for range pick(d, 1, 1, 1, 2, 0) {
		stages = append(stages, d.sort(pick(d, d.fields...), pick(d, append([]string{"time", "message"}, d.fields...)...)))
		if d.IntN(4) == 0 {
			stages = append(stages, d.where(d.fields))
		}
	}
	from, to := at(d.IntN(3000)), at(4000+d.IntN(5000))
	matches, limit := len(runAll(stages, d.during(from, to))), pick(d, 1, 10, 500, 3000)
	if stages = append(stages, naiveStage{fmt.Sprint("limit ", limit), naiveLimit(limit)}); d.IntN(3) == 0 {
		stages = append(stages, d.reshape(&d.fields, 0))
	}
	q, want := spellAll(stages...), runAll(stages, d.during(from, to))
	got, summary := d.rig.search("q", q, "from", rfc(from), "to", rfc(to))
	if summary.Status != api.Complete || len(got) != len(want) || summary.More != (matches > limit) || summary.Next != "" {
		d.rig.t.Fatalf("%s: %d lines, want %d of %d: %.500v", q, len(got), len(want), matches, fmt.Sprintf("%+v", summary))
	}
	for i, l := range got {
		fields := map[string]string{}
		for name, v := range want[i].values {
			fields[name] = naiveText(v)
		}
		if l.Fields["message"] = l.Message; l.ID != want[i].ID.String() || l.Time.UnixNano() != want[i].Time || !maps.Equal(l.Fields, fields) {
			d.rig.t.Fatalf("%s: line %d is %+v, want %v", q, i, l, want[i])
		}
	}
}

// statsStage is a drawn stats stage.
type statsStage struct {
	text    string
	columns []naiveColumn
	groups  []naiveGroup
	// names has those of the groups, and then the columns' labels.
	names []string
	// reads has the fields of both.
	reads []string
}

func (d *drawer) stats(names []string, functions ...string) (s statsStage) {
	var by, calls []string
	for _, at := range d.Perm(len(names))[:min(len(names), pick(d, 0, 1, 1, 2))] {
		g, text := naiveGroup{field: names[at], name: names[at]}, names[at]
		if width := pick(d, "", "", "", "10", "0.1"); width != "" {
			g.name = d.newName()
			g.width, _ = new(big.Rat).SetString(width)
			text = fmt.Sprintf("bin(%s, %s) as %s", g.field, width, g.name)
		}
		s.reads = append(s.reads, g.field)
		s.groups, s.names, by = append(s.groups, g), append(s.names, g.name), append(by, text)
	}
	for range 1 + d.IntN(4) {
		c := naiveColumn{label: d.newName(), test: func(map[string]any) bool { return true }}
		if c.name, c.field, _ = strings.Cut(pick(d, functions...), " "); c.field == "f" {
			c.field = pick(d, names...)
		}
		call := c.name + "(" + c.field + ")"
		if d.IntN(3) == 0 {
			var text string
			text, c.test = d.filter(names)
			c.test = d.kinds.watch(c.test)
			call += " if (" + text + ")"
		}
		s.reads = append(s.reads, c.field)
		s.columns, s.names, calls = append(s.columns, c), append(s.names, c.label), append(calls, call+" as "+c.label)
	}
	if s.text = "stats " + strings.Join(calls, ", "); by != nil {
		s.text += " by " + strings.Join(by, ", ")
	}
	return s
}

// tableStages draws stages that keep the groups' names, so that a limit can follow a sort with no ties. shapes are those that change columns.
func (d *drawer) tableStages(s *statsStage) (stages, shapes []naiveStage) {
	d.kinds.onRows = true
	for range d.IntN(4) {
		switch kind := d.IntN(4); {
		case kind == 0:
			stages = append(stages, d.where(s.names))
		case kind == 1 && strings.Count(spellAll(stages...), "sort by") < 2: // More could pass the limit on keys.
			limit := pick(d, 1, 5, 100)
			stages = append(stages, d.sort(slices.Concat([]string{pick(d, s.names...), "time"}, s.names[:len(s.groups)])...), naiveStage{fmt.Sprint("limit ", limit), naiveLimit(limit)})
			if d.IntN(2) == 0 {
				stages[len(stages)-1] = naiveStage{fmt.Sprint("limit ", limit, " per step"), naiveStepLimit(limit)}
			}
		default:
			shapes = append(shapes, d.reshape(&s.names, len(s.groups)))
			stages = append(stages, shapes[len(shapes)-1])
		}
	}
	return stages, shapes
}

func (d *drawer) checkRows() {
	rowFunctions := []string{"count", "count", "rate", "sum f", "min f", "max f", "distinct f", "values f"}
	lines := d.lineStages()
	all := []statsStage{d.stats(d.fields, append(rowFunctions, "first f", "last f")...)}
	between, _ := d.tableStages(&all[0])
	if d.IntN(3) == 0 {
		all = append(all, d.stats(all[0].names, rowFunctions...))
	} else {
		d.kinds.onRows = false
		all[0], between = d.stats(d.fields, append(rowFunctions, "first f", "last f", "min time", "max time")...), nil
	}
	last := &all[len(all)-1]
	var after, shapes []naiveStage
	if !strings.Contains(last.text, "(time)") { // The naive evaluator has no arithmetic on times.
		after, shapes = d.tableStages(last)
	}
	q := spellAll(slices.Concat(lines, []naiveStage{{text: all[0].text}}, between)...)
	if len(all) > 1 {
		q += " | " + last.text
	}
	q = spellAll(append([]naiveStage{{text: q}}, after...)...)

	span := naiveRange{from: at(3000 + d.IntN(2000)), to: at(6000 + d.IntN(3000)), step: int64(pick(d, 0, 0, time.Second))}
	compare := pick(d, 0, 0, 3*time.Second, 2500*time.Millisecond)
	grouped := func(shift int64) []item {
		d.kinds.pass++
		first := span
		first.shift = shift
		rows := first.stats(all[0].columns, all[0].groups, runAll(lines, d.during(span.from-shift, span.to-shift)))
		if len(all) > 1 {
			rows = runAll(between, rows)
			for _, row := range rows {
				for _, name := range last.reads {
					d.read(row.values, name)
				}
			}
			rows = span.stats(last.columns, last.groups, rows)
		}
		return rows
	}
	groupOf := func(row item) (id string, by map[string]any) {
		by = naiveFields(last.names[:len(last.groups)]...)([]item{row})[0].values
		return fmt.Sprintf("%d %q", row.Time, by), by
	}
	now, before := map[string]item{}, map[string]item{}
	for _, row := range grouped(0) {
		id, by := groupOf(row)
		now[id], before[id] = row, span.row(last.columns, row.Time, by, nil)
	}
	if compare > 0 {
		for _, row := range grouped(int64(compare)) {
			id, by := groupOf(row)
			if before[id] = row; now[id].values == nil {
				now[id] = span.row(last.columns, row.Time, by, nil)
			}
		}
	}
	var want, got []string
	for _, row := range runAll(after, slices.Collect(maps.Values(now))) {
		var earlier map[string]any
		if id, _ := groupOf(row); compare > 0 {
			earlier = runAll(shapes, []item{before[id]})[0].values
		}
		want = append(want, spellRow(row.Time, row.values, earlier))
	}

	duration := func(d time.Duration) string { return strings.TrimPrefix(d.String(), "0s") }
	params := []any{"q", q, "from", rfc(span.from), "to", rfc(span.to), "step", duration(time.Duration(span.step)), "compare", duration(compare)}
	if d.readCut || d.kinds.mustRefuse() {
		d.expectRefusal(params)
		return
	}
	reply := d.rig.stats(params...)
	for _, row := range reply.Rows {
		var start int64
		if !row.Time.IsZero() {
			start = row.Time.UnixNano()
		}
		var earlier map[string]any
		if row.Before != nil {
			earlier = naiveValues(row.By, *row.Before)
		}
		got = append(got, spellRow(start, naiveValues(row.By, row.Results), earlier))
	}
	if !strings.Contains(spellAll(after...), "sort by") {
		slices.Sort(got)
		slices.Sort(want)
	}
	if reply.Summary.Status != api.Complete || reply.Truncated || !slices.Equal(slices.Concat(reply.By, reply.Functions), last.names) || len(got) != len(want) {
		d.rig.t.Fatalf("%q: %d rows of %v %v, want %d: %.500v", params, len(got), reply.By, reply.Functions, len(want), fmt.Sprintf("%+v", reply.Summary))
	}
	for i := range got {
		if got[i] != want[i] {
			d.rig.t.Fatalf("%q: row %d is\n%s\nwant\n%s", params, i, got[i], want[i])
		}
	}
}

func (d *drawer) expectRefusal(params []any) {
	status, body := d.rig.get("stats", params...)
	hasReason := d.readCut && strings.Contains(string(body), "was cut") || d.kinds.mustRefuse() && strings.Contains(string(body), "since it has durations")
	d.readCut = false
	if status != http.StatusBadRequest || !hasReason {
		d.rig.t.Fatalf("%q: %d %.300s", params, status, body)
	}
}

func naiveValues(by map[string]string, results api.Results) map[string]any {
	values := map[string]any{}
	for name, text := range by {
		values[name] = text
	}
	for name, text := range results.Texts {
		values[name] = text
	}
	for name, list := range results.Lists {
		values[name] = list
	}
	for name, number := range results.Values {
		if number != nil {
			values[name] = *number
		}
	}
	return values
}

func spellRow(start int64, values, before map[string]any) string {
	text, _ := json.Marshal([]any{start, values, before})
	return string(text)
}
