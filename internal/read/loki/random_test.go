package loki_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

var (
	seed    = flag.Uint64("seed", rand.Uint64(), "the seed of the random lines and queries")
	queries = flag.Int("queries", 200, "how many random queries of each kind to try")
)

func newDice(t *testing.T) dice {
	t.Log("-seed", *seed)
	return dice{Rand: rand.New(rand.NewPCG(*seed, 0))}
}

func TestRandomQueriesAgreeWithTheNaiveEvaluator(t *testing.T) {
	t.Parallel()
	c, d := start(t), newDice(t)
	pushed := make([]entry, 600)
	for i := range pushed {
		pushed[i] = d.entry()
	}
	for some := range slices.Chunk(pushed, 50) {
		c.push(some...)
	}
	round := func(where string) {
		lines, points := 0, 0
		for range *queries {
			lines += min(c.checkLogs(d, pushed), 1)
			points += min(c.checkMetric(d, pushed), 1)
		}
		t.Logf("%s: of %d queries each, %d had lines and %d had points", where, *queries, lines, points)
		if min(lines, points) < *queries/5 {
			t.Error("too few answers had anything to compare")
		}
	}
	round("in memory")
	c.seal()
	round("in segments")
}

func (c *cluster) checkLogs(d dice, pushed []entry) int {
	q, from, to := d.logs(), origin+d.Int64N(60)*second, origin+(60+d.Int64N(60))*second
	var got, want []string
	for _, e := range q.apply(pushed) {
		if from <= e.time && e.time < to {
			want = append(want, fmt.Sprintf("%d %q %s", e.time, e.text, keyOf(e.labels)))
		}
	}
	status, text := c.get("query_range", "query", q.text, "start", from, "end", to, "limit", 1000, "direction", pick(d, "forward", "backward"))
	if status != http.StatusOK {
		c.t.Fatal(q.text, text)
	}
	for _, r := range c.results(status, text) {
		for _, v := range r.Values {
			got = append(got, fmt.Sprintf("%s %q %s", v[0], v[1], keyOf(only(r.Stream, true, "__error_details__"))))
		}
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		c.t.Fatalf("%s:\n%.2000s", q.text, cmp.Diff(want, got))
	}
	return len(want)
}

func (c *cluster) checkMetric(d dice, pushed []entry) int {
	const millisecond = second / 1000
	q, path := d.metric(pushed), pick(d, "query", "query_range", "query_range")
	from, step := origin+d.Int64N(60)*second+pick(d, 0, 0, 1, 250*millisecond), pick[int64](d, 10_000, 15_000, 7_500, 31_001)
	to := from + map[string]int64{"query_range": 60 * second}[path]
	got, want, fails := vector{}, vector{}, false
	for t := from; t <= to; t += step * millisecond {
		v := q.at(t)
		fails = fails || v == nil
		for key, value := range v {
			want[fmt.Sprint(t/millisecond, key)] = value
		}
	}
	status, text := c.get(path, "query", q.text, "time", from, "start", from, "end", to, "step", fmt.Sprint(step, "ms"))
	if fails && status == http.StatusBadRequest && (strings.Contains(text, "pipeline error") || strings.Contains(text, "multiple matches")) {
		return 0
	}
	if fails || status != http.StatusOK {
		c.t.Fatalf("%s: should fail: %v; got %d %.500s", q.text, fails, status, text)
	}
	for _, r := range c.results(status, text) {
		if r.Value != nil {
			r.Values = append(r.Values, r.Value)
		}
		for _, v := range r.Values {
			got[fmt.Sprint(int64(math.Round(v[0].(float64)*1000)), keyOf(r.Metric))], _ = strconv.ParseFloat(v[1].(string), 64)
		}
	}
	if diff := cmp.Diff(want, got, cmpopts.EquateApprox(1e-9, 1e-6)); diff != "" {
		c.t.Fatalf("%s %s from %d by %d ms:\n%.2000s", path, q.text, from, step, diff)
	}
	return len(want)
}
