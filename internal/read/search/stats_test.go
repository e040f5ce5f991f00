package search

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/replication/replica"
)

func (r *rig) stats(params ...any) (s api.Statistics) {
	r.t.Helper()
	status, body := r.get("stats", params...)
	if err := json.Unmarshal(body, &s); err != nil || status != http.StatusOK {
		r.t.Fatalf("%d %.300q: %v", status, body, err)
	}
	r.checkSummary(&s.Summary)
	return s
}

func fieldsOf(pairs ...string) (fields []line.Field) {
	for i := 0; i < len(pairs); i += 2 {
		fields = append(fields, line.Field{Name: pairs[i], Value: pairs[i+1]})
	}
	return fields
}

// plainStats computes the functions of allFunctions for the values of n, without package agg.
func plainStats(lines []map[string]string) map[string]float64 {
	var numbers []float64
	sum, texts := new(big.Rat), map[string]bool{}
	for _, l := range lines {
		text, ok := l["n"]
		if ok {
			texts[text] = true
		}
		if d, err := time.ParseDuration(text); err == nil {
			text = fmt.Sprint(d.Seconds())
		}
		if number, err := strconv.ParseFloat(text, 64); err == nil && text != "NaN" {
			exact, _ := new(big.Rat).SetString(text)
			numbers, sum = append(numbers, number), sum.Add(sum, exact)
		}
	}
	want := map[string]float64{"count()": float64(len(lines)), "distinct(n)": float64(len(texts))}
	want["total"], _ = sum.Float64()
	if n := len(numbers); n > 0 {
		slices.Sort(numbers)
		want["avg(n)"], _ = sum.Quo(sum, big.NewRat(int64(n), 1)).Float64()
		want["min(n)"], want["max(n)"] = numbers[0], numbers[n-1]
		want["p50(n)"], want["p99.9(n)"] = numbers[(n+1)/2-1], numbers[(999*n+999)/1000-1]
	}
	return want
}

const allFunctions = "count(), sum(n) as total, avg(n), min(n), max(n), distinct(n), p50(n), p99.9(n)"

// fillUnevenly saves lines with common, rare and absent fields, some of them in diverted batches.
func (r *rig) fillUnevenly(t *rapid.T) {
	// This line is in every range, so that no hint of a missing field is sought.
	r.save([]line.Record{{Time: at(2000), Fields: fieldsOf("a", "", "b", "", "n", "")}}, 0, 0)
	numbers := []string{"0", "1", "-3", "0.1", "0.25", "812", "1e3", "9007199254740993", "9000000000000000000", "1.0000000000001", "slow", "", "NaN", "12ms"}
	for range rapid.IntRange(0, 10).Draw(t, "batches") {
		seed := rapid.IntRange(0, 1000).Draw(t, "seed")
		records := make([]line.Record, rapid.SampledFrom([]int{1, 7, 300, 1500}).Draw(t, "lines"))
		for i := range records {
			k := seed + i*i/3
			record := line.Record{Time: at(k * 7 % 5000), Message: fmt.Sprintf("order %d took=%d", k%5, k%97), Fields: fieldsOf("a", []string{"x", "y", ""}[k%3])}
			if k%4 > 0 {
				record.Fields = append(record.Fields, fieldsOf("n", numbers[k%(1+seed%len(numbers))])...)
			}
			if i%200 == 0 || seed%5 == 0 {
				record.Fields = append(record.Fields, fieldsOf("b", fmt.Sprint(k%2))...)
			}
			records[i] = record
		}
		home := rapid.IntRange(0, len(r.stores)-1).Draw(t, "home")
		holders := rapid.SliceOfNDistinct(rapid.IntRange(0, len(r.stores)-1), 1, 3, rapid.ID).Draw(t, "holders")
		if rapid.Bool().Draw(t, "only at home") {
			holders = []int{home}
		}
		r.save(records, home, holders...)
	}
}

var orderAndTook = regexp.MustCompile(`^order (\d+) took=(\d+)$`)

// Statistics, counts and searches agree with a plain computation, while one node is dead and another is slow enough to be hedged.
func TestStatsAgainstAPlainComputation(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t, rigConfig{shards: rapid.IntRange(1, 4).Draw(t, "shards")})
		r.fillUnevenly(t)
		if rapid.IntRange(0, 3).Draw(t, "faults") == 0 {
			r.kill[0]()
			r.setBarrier(func(node int, _ line.ShardID, pass func(replica.Verdict)) {
				time.AfterFunc(time.Duration(node%2)*30*time.Millisecond, func() { pass(replica.Verdict{}) })
			})
		}
		stages := rapid.SampledFrom([]string{"", ` | extract /order (?P<b>\d+)/ | logfmt | where took>=40 OR a:x`, ` | extract /took=(?P<n>\d+)/`}).Draw(t, "stages")
		by := rapid.SampledFrom([][]string{nil, {"a"}, {"b"}, {"a", "b"}, {"b", "message"}}).Draw(t, "by")
		functions := rapid.SampledFrom([]string{"count()", allFunctions, allFunctions}).Draw(t, "functions")
		step := rapid.SampledFrom([]time.Duration{0, time.Second}).Draw(t, "step")
		from, to := at(rapid.IntRange(0, 2000).Draw(t, "from")), at(rapid.IntRange(2001, 6000).Draw(t, "to"))

		groups, total := map[string][]map[string]string{}, 0
		if by == nil && step == 0 {
			groups[fmt.Sprint(time.Time{}, map[string]string{})] = nil
		}
		for _, l := range r.matches("order", from, to) {
			all, key := map[string]string{"message": l.Message}, map[string]string{}
			for _, f := range l.Fields {
				all[f.Name] = f.Value
			}
			parts := orderAndTook.FindStringSubmatch(l.Message)
			if strings.Contains(stages, "where") {
				all["b"] = parts[1]
				if took, _ := strconv.Atoi(parts[2]); took < 40 && all["a"] != "x" {
					continue
				}
			} else if stages != "" {
				all["n"] = parts[2]
			}
			for _, name := range by {
				if value, ok := all[name]; ok {
					key[name] = value
				}
			}
			var start time.Time
			if step > 0 {
				start = time.Unix(0, l.Time).UTC().Truncate(step)
			}
			groups[fmt.Sprint(start, key)] = append(groups[fmt.Sprint(start, key)], all)
			total++
		}

		q := "order" + stages + " | stats " + functions
		if by != nil {
			q += " by " + strings.Join(by, ", ")
		}
		span := []any{"from", rfc(from), "to", rfc(to)}
		got := r.stats(append(span, "q", q, "step", strings.TrimPrefix(step.String(), "0s"))...)
		if got.Summary.Status != api.Complete || got.Truncated || len(got.Rows) != len(groups) {
			t.Fatalf("%d rows, want %d: %+v", len(got.Rows), len(groups), got.Summary)
		}
		for _, row := range got.Rows {
			want := plainStats(groups[fmt.Sprint(row.Time, row.By)])
			for _, label := range got.Functions {
				value, exists := want[label]
				result := row.Values[label]
				if exists != (result != nil) || exists && math.Abs(*result-value) > got.Error[label]*math.Abs(value) {
					text, _ := json.Marshal(row)
					t.Fatalf("%s should be %v in %s", label, value, text)
				}
			}
		}
		if counted := r.count(append(span, "q", "order"+stages, "by", "b")...); counted.Total != int64(total) {
			t.Fatalf("the count is %d, want %d", counted.Total, total)
		}
		if lines, _ := r.search(append(span, "q", "order"+stages, "newest", 50)...); len(lines) != min(total, 50) {
			t.Fatalf("the search gave %d of %d lines", len(lines), total)
		}
	})
}

// top is exact by any function, with or without room for every group at once.
func TestStatsByManyValues(t *testing.T) {
	t.Parallel()
	for _, memory := range []int{DefaultMemoryBytes, firstCountBytes} {
		onFakeClock(t, rigConfig{shards: 4, config: Config{MemoryBytes: memory}}, func(t *testing.T, r *rig) {
			for shard := range r.stores {
				values := append(slices.Repeat([]string{"5"}, 1+shard/3*50), slices.Repeat([]string{"7"}, 30)...)
				for i := range 6000 {
					values = append(values, fmt.Sprintf("%d.%0250d", 1000+4*i+shard, 0))
				}
				r.saveValues(shard, values)
			}
			r.save([]line.Record{{Time: at(1), Fields: fieldsOf("v", "7")}}, 0, 0, 1)

			common := r.stats("q", "* | stats count(), sum(v) by v | top 2")
			if len(common.Rows) != 2 || common.Truncated || *common.Rows[0].Values["sum(v)"] != 7*121 || *common.Rows[1].Values["sum(v)"] != 5*54 {
				t.Errorf("memory %d: %+v", memory, common)
			}
			highest := r.stats("q", "* | stats max(v) by v | top 1")
			if highest.Summary.Status != api.Complete || highest.Truncated || *highest.Rows[0].Values["max(v)"] != 24_999 {
				t.Errorf("memory %d: %+v", memory, highest)
			}
			if all := r.stats("q", "* | stats max(v) by v"); !all.Truncated || len(all.Rows) != sum.MaxValues || all.Summary.Status != api.Complete {
				t.Errorf("memory %d: %d rows, truncated %v", memory, len(all.Rows), all.Truncated)
			}
			if status, body := r.get("probe", "q", "* | stats count() by v"); status != http.StatusServiceUnavailable || string(body) != tooMany {
				t.Errorf("a probe of too many series: %d %.200s", status, body)
			}
		})
	}
}

// Two fields of many values make too many groups for a table to tally them by code.
func TestStatsByTwoFieldsOfManyValues(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1})
	records := make([]line.Record, 3000)
	for i := range records {
		records[i] = line.Record{Time: at(i), Fields: fieldsOf("a", fmt.Sprint(i%1500), "b", fmt.Sprint("b", i%1500), "n", fmt.Sprint(i))}
	}
	r.save(records, 0, 0)
	got := r.stats("q", "* | stats sum(n) by a, b")
	if len(got.Rows) != 1500 {
		t.Fatalf("%d rows", len(got.Rows))
	}
	for _, row := range got.Rows {
		if a, _ := strconv.Atoi(row.By["a"]); row.By["b"] != "b"+row.By["a"] || *row.Values["sum(n)"] != float64(2*a+1500) {
			t.Fatalf("%v has the sum %v", row.By, *row.Values["sum(n)"])
		}
	}
}

func TestProbeKeepsRowsApartAndValuesText(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1})
	if _, body := r.get("probe", "q", "nothing"); string(body) != scrapeHead+"shardlight_query_value{function=\"count()\"} 0\n"+hintsHead+"shardlight_query_hints 0\n" {
		t.Errorf("with no match: %s", body)
	}
	records := []line.Record{{Time: at(1), Fields: fieldsOf("function", "f")}}
	for _, value := range []string{"", `""`, "a\"} 1\nb\\", "\xff"} {
		records = append(records, line.Record{Time: at(1), Fields: fieldsOf("k8s.pod", value)})
	}
	r.save(records, 0, 0)
	_, body := r.get("probe", "q", "* | stats count() as n, avg(function) by k8s.pod, function")
	want := scrapeHead + `shardlight_query_value{function="n",function_="f"} 1
shardlight_query_value{function="n",k8s_pod="\"\"",quoted="k8s_pod"} 1
shardlight_query_value{function="n",k8s_pod="$\"\\xff\"",quoted="k8s_pod"} 1
shardlight_query_value{function="n",k8s_pod="\"\""} 1
shardlight_query_value{function="n",k8s_pod="a\"} 1\nb\\"} 1
` + hintsHead
	if !strings.HasPrefix(string(body), want) {
		t.Errorf("got\n%s\nwant\n%s", body, want)
	}
}

func TestAMissingShardFailsTheProbeAndMarksTheStats(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
		r.save([]line.Record{{Time: at(1), Fields: fieldsOf("n", "4")}}, 0, 0, 1)
		r.setBarrier(silence(0))
		if status, body := r.get("probe", "timeout", "1s"); status != http.StatusServiceUnavailable || strings.Contains(string(body), "shardlight_query_value") {
			t.Errorf("%d %s", status, body)
		}
		s := r.stats("q", "| stats sum(n)", "timeout", "5s")
		if !slices.Equal(missingShards(s.Summary), []int{0}) || *s.Rows[0].Values["sum(n)"] != 4 {
			t.Errorf("%+v", s)
		}
	})
}

func TestStagesGetHintsOnlyForStoredNames(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1})
	r.save([]line.Record{{Time: at(1), Message: "order 7", Fields: fieldsOf("took_ms", "4")}}, 0, 0)
	if s := r.stats("q", `* | extract /order (?P<id>\d+)/ | where id:8 | stats distinct(id) by id`); len(s.Summary.Hints) > 0 {
		t.Errorf("%+v", s.Summary.Hints)
	}
	if s := r.stats("q", "* | stats avg(tok_ms)", "timeout", "20s"); len(s.Summary.Hints) != 1 || !strings.Contains(s.Summary.Hints[0].Message, "tok_ms") {
		t.Errorf("%+v", s.Summary.Hints)
	}
	for _, endpoint := range []string{"search", "count"} {
		if status, body := r.get(endpoint, "q", "* | stats count()"); status != http.StatusBadRequest || !strings.Contains(string(body), "/api/v1/stats") {
			t.Errorf("%s: %d %s", endpoint, status, body)
		}
	}
}

func TestAResultBeyondAFloatMakesTheAnswerPartial(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	r.saveValues(0, []string{"1", "2", "1e999"})
	r.saveValues(1, []string{"3", "2e999"})
	if s := r.stats("q", "* | stats min(v), p50(v)"); s.Summary.Status != api.Complete || *s.Rows[0].Values["min(v)"] != 1 || math.Abs(*s.Rows[0].Values["p50(v)"]-3) > 0.03 {
		t.Errorf("results that fit: %+v", s)
	}
	for _, function := range []string{"max(v)", "sum(v)", "avg(v)", "p70(v)"} {
		s := r.stats("q", "* | stats "+function+", count()")
		if s.Summary.Status != api.Partial || s.Summary.Missing[0].Reason != sum.ReasonOutOfRange || s.Rows[0].Values[function] != nil || *s.Rows[0].Values["count()"] != 5 {
			t.Errorf("%s: %+v", function, s)
		}
	}
	if s := r.stats("q", "* | stats max(v) by v | top 1"); s.Summary.Status != api.Partial || !strings.HasSuffix(s.Rows[0].By["v"], "e999") {
		t.Errorf("the highest row: %+v", s)
	}
	if status, body := r.get("probe", "q", "* | stats max(v)"); status != http.StatusServiceUnavailable {
		t.Errorf("a scrape: %d %s", status, body)
	}
}

func TestStatsByAFieldThatATableLacks(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	r.save(groupRecords(5, 100), 0, 0)
	r.save([]line.Record{{Time: at(1), Fields: fieldsOf("other", "x", "n", "4950")}}, 1, 1)
	expectEveryRow(t, r.stats("q", "* | stats sum(n) by id, other"), 6, "sum(n)", 4950)
}
