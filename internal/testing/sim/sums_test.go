package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Counts by a field, statistics, sorted lines and patterns all add up what the shards send, and must have
// each diverted batch once. A history with sums asks for them, and judges each against a plain loop over the ledger.

var alwaysSums = flag.Bool("sums", false, "ask for statistics, sorted lines and patterns in every history, and not in four of 19")

func hasSums(seed uint64) bool { return *alwaysSums || seed%19 < 4 }

const (
	statsJudged     = "statistics are judged"
	sortedJudged    = "sorted lines are judged"
	patternsJudged  = "patterns are judged"
	sumBesideCopies = "a complete sum covers a batch that is on two shards"
	sumAfterDelete  = "a sum leaves out a deleted line"
	subqueryJudged  = "a complete answer to a subquery is judged"
	subqueryPartial = "a partial subquery leaves an answer empty"
	askedSecondPass = "a count asks for only its leading values"
	askedLaterPage  = "statistics ask for a later page of cells"
	askedLeading    = "statistics ask for the groups that lead by an extreme"
	askedOnly       = "statistics sum only the groups of a ranking"
	askedCeilings   = "statistics ask for the ceilings of sums"
	askedPartitions = "statistics sum only the highest partitions"
	askedLaterLines = "sorted lines take another round"
)

func init() {
	rarePaths = append(rarePaths, statsJudged, sortedJudged, patternsJudged, sumBesideCopies, sumAfterDelete, subqueryJudged, subqueryPartial,
		askedSecondPass, askedLaterPage, askedLeading, askedOnly, askedCeilings, askedPartitions, askedLaterLines)
}

// extraction makes fields of a message such as "alpha 12-3".
const extraction = ` | extract /^(?P<word>\w+) (?P<name>\d+-(?P<index>\d+))/`

func fieldOf(s *sent, field string) string {
	parts := strings.SplitN(s.Message, " ", 3)
	request, index, _ := strings.Cut(parts[1], "-")
	return map[string]string{"word": parts[0], "name": parts[1], "request": request, "index": index}[field]
}

func numbersOf(lines []*sent, field string) (numbers []float64) {
	for _, s := range lines {
		n, _ := strconv.ParseFloat(fieldOf(s, field), 64) // Only numbers are asked for.
		numbers = append(numbers, n)
	}
	return numbers
}

// function is one column of a table. It is never given no lines.
type function struct {
	text string
	of   func([]*sent) float64
	// trend is 1 if another line can only raise it, -1 if that can only lower it, and otherwise 0.
	trend float64
}

func sumOf(lines []*sent, field string) (sum float64) {
	for _, n := range numbersOf(lines, field) {
		sum += n
	}
	return sum
}

var counting = function{"count()", func(lines []*sent) float64 { return float64(len(lines)) }, 1}

// functionsOf returns those of a field that has numbers. The first four can rank groups, each by a strategy of its own.
func functionsOf(field string) []function {
	return []function{
		counting,
		{"sum(" + field + ")", func(lines []*sent) float64 { return sumOf(lines, field) }, 1},
		{"max(" + field + ")", func(lines []*sent) float64 { return slices.Max(numbersOf(lines, field)) }, 1},
		{"min(" + field + ")", func(lines []*sent) float64 { return slices.Min(numbersOf(lines, field)) }, -1},
		{"avg(" + field + ")", func(lines []*sent) float64 { return sumOf(lines, field) / float64(len(lines)) }, 0},
		{"distinct(" + field + ")", func(lines []*sent) float64 {
			return float64(len(slices.Compact(slices.Sorted(slices.Values(numbersOf(lines, field))))))
		}, 1},
		percentileOf(field, 50), percentileOf(field, 90),
	}
}

func percentileOf(field string, percent int) function {
	return function{fmt.Sprintf("p%d(%s)", percent, field), func(lines []*sent) float64 {
		return slices.Sorted(slices.Values(numbersOf(lines, field)))[(percent*len(lines)+99)/100-1]
	}, 0}
}

// relativeError is what the manual allows a function.
func (f function) relativeError() float64 {
	if strings.HasPrefix(f.text, "p") {
		return 0.01
	}
	return 0
}

// table is what a count or a stats stage asks for.
type table struct {
	by        []string
	functions []function
	step      time.Duration
	// top, unless 0, keeps the groups that the first function's trend puts first.
	top int
}

// makeSum turns a search with only a filter and a range into a question whose answer is a sum.
func (w *world) makeSum(q *question) {
	if w.oneIn(5) {
		w.addSubquery(q)
	}
	switch w.rand.IntN(8) {
	case 0:
		w.makeCountByField(q)
	case 1:
		w.makeSorted(q)
	case 2:
		q.path, q.judge = "patterns", w.judgePatterns
		if w.oneIn(3) {
			q.form.Set("limit", strconv.Itoa(1+w.rand.IntN(3)))
		}
	default:
		w.makeStats(q)
	}
}

// addSubquery narrows a question to the requests of its own lines. That changes no right answer, unless the subquery loses a value.
func (w *world) addSubquery(q *question) {
	stages := pick(w, []string{"fields request", "stats max(request) by request | fields request", "sort by request | limit 10000 | fields request"})
	q.form.Set("q", fmt.Sprintf("%s request:in(%[1]s | %s)", q.form.Get("q"), stages))
}

func (w *world) chooseStep(q *question) (step time.Duration) {
	if w.oneIn(4) {
		step = pick(w, []time.Duration{5 * time.Second, time.Minute})
		q.form.Set("step", step.String())
	}
	return step
}

func (w *world) makeCountByField(q *question) {
	t := table{by: []string{pick(w, []string{"request", "word", "name"})}, functions: []function{counting}, step: w.chooseStep(q)}
	if t.by[0] != "request" {
		q.form.Set("q", q.form.Get("q")+extraction)
	}
	q.form.Set("by", t.by[0])
	q.path, q.judge = "count", func(a *answer) { w.judgeCountByField(a, t) }
}

func (w *world) makeStats(q *question) {
	t := table{by: pick(w, [][]string{nil, {"request"}, {"request"}, {"request"}, {"word"}, {"name"}, {"request", "word"}})}
	field := pick(w, []string{"request", "index"})
	all := functionsOf(field)
	first := w.rand.IntN(4)
	t.functions = []function{all[first]}
	for i, f := range all {
		if i != first && w.oneIn(4) {
			t.functions = append(t.functions, f)
		}
	}
	text, columns := q.form.Get("q"), []string{}
	if field != "request" || len(t.by) > 0 && !slices.Equal(t.by, []string{"request"}) {
		text += extraction
	}
	for i, f := range t.functions {
		columns = append(columns, fmt.Sprint(f.text, " as f", i))
	}
	text += " | stats " + strings.Join(columns, ", ")
	if len(t.by) > 0 {
		text += " by " + strings.Join(t.by, ", ")
	}
	if len(t.by) > 0 && !w.oneIn(3) {
		t.top = 1 + w.rand.IntN(6)
	}
	if t.top > 0 && t.functions[0].trend < 0 {
		text += fmt.Sprint(" | sort by f0 | limit ", t.top)
	} else if t.step = w.chooseStep(q); t.top > 0 {
		text += fmt.Sprint(" | top ", t.top)
	}
	q.form.Set("q", text)
	q.path, q.judge = "stats", func(a *answer) { w.judgeStats(a, t) }
}

func (w *world) makeSorted(q *question) {
	q.limit, q.descending = 1+w.rand.IntN(8<<w.rand.IntN(6)), w.oneIn(2)
	direction := map[bool]string{true: " desc"}[q.descending]
	q.form.Set("q", fmt.Sprint(q.form.Get("q"), " | sort by request", direction, " | limit ", q.limit))
	q.judge = w.judgeSorted
}

// shrinkCredit has a node take a request as if the gateway had allowed it less. A history has a few hundred
// lines, and the strategies for large answers would otherwise begin only at tens of thousands of groups.
func (w *world) shrinkCredit(m msg.Message) {
	switch m := m.(type) {
	case *msg.Several:
		for _, part := range m.Parts {
			w.shrinkCredit(part)
		}
	case *msg.Count:
		w.noteStrategy(m)
		if !w.plan.smallCredits {
			return
		}
		m.Page.MaxCells = min(m.Page.MaxCells, 3)
		for _, credit := range []*int{&m.Bytes, &m.Page.Bytes} {
			if *credit < math.MaxInt32 {
				*credit = min(*credit, 200)
			}
		}
		if plan, err := m.Plan.Decode(); err == nil && plan.Ranking != nil && plan.Ranking.After == "" {
			plan.Ranking.Lines = min(plan.Ranking.Lines, 5)
			m.Plan, _ = plan.Encode() // It is no larger than it was.
		}
	}
}

func (w *world) noteStrategy(m *msg.Count) {
	w.tookIf(len(m.Only) > 0, askedSecondPass)
	w.tookIf(m.Page.Later, askedLaterPage)
	w.tookIf(m.Page.Leading.Groups > 0, askedLeading)
	w.tookIf(len(m.Page.Only) > 0, askedOnly)
	w.tookIf(m.Page.Ceilings, askedCeilings)
	w.tookIf(m.Page.Partitions != "", askedPartitions)
	if plan, err := m.Plan.Decode(); err == nil && plan.Ranking != nil {
		w.tookIf(plan.Ranking.After != "", askedLaterLines)
	}
}
