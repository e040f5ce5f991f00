package search

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/testing/short"
)

func (r *rig) refuses(endpoint, reason string, params ...any) {
	r.t.Helper()
	if status, body := r.get(endpoint, params...); status != http.StatusBadRequest || !strings.Contains(string(body), reason) {
		r.t.Fatalf("%s %q: %d %.300s", endpoint, params, status, body)
	}
}

// The rarest groups are the first that a cut list loses. With little memory they come in several ranges.
func TestStagesAfterStatsSeeEveryRow(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, memory := range []int{DefaultMemoryBytes, firstCountBytes} {
		onFakeClock(t, rigConfig{shards: 4, config: Config{MemoryBytes: memory}}, func(t *testing.T, r *rig) {
			const ids, alone = 15_000, 150
			for shard := range r.stores {
				var values []string
				for i := range ids {
					if i%4 == shard || (i+1)%4 == shard && i%(ids/alone) > 0 {
						values = append(values, fmt.Sprintf("%d.%0250d", i, 0))
					}
				}
				r.saveValues(shard, values)
			}
			for q, want := range map[string]float64{
				"count() as n by v | where n:=1 | stats count() as it":                             alone,
				"count() as n, max(v) as m by v | stats sum(n) as it":                              2*ids - alone,
				"count() as n, max(v) as m by v | math m * n as it | sort by n, it desc | limit 1": ids - ids/alone,
				"count() as it by v | sort by it desc | limit 1":                                   2,
			} {
				s := r.stats("q", "* | stats "+q)
				if s.Summary.Status != api.Complete || s.Truncated || len(s.Rows) != 1 || *s.Rows[0].Values["it"] != want {
					t.Errorf("memory %d: %s: %.600s", memory, q, fmt.Sprintf("%+v", s))
				}
			}
			if s := r.stats("q", "* | stats count() as n by v | sort by n"); !s.Truncated || len(s.Rows) != sum.MaxValues || *s.Rows[alone-1].Values["n"] != 1 {
				t.Errorf("memory %d: %d rows, truncated %v", memory, len(s.Rows), s.Truncated)
			}
			r.refuses("count", "may give 10000 values", "q", "v:in(* | fields v)")
			for _, sub := range []string{"v:<10000", "* | sort by v | limit 10000", "* | stats max(v) as m by v | where m:>=5000"} {
				if c := r.count("q", "v:in("+sub+" | fields v)"); c.Summary.Status != api.Complete || c.Total != 19_900 && c.Total != 10_001 {
					t.Errorf("memory %d: %s: %+v", memory, sub, c)
				}
			}
			r.setBarrier(silence(0))
			if s := r.stats("q", "* | stats count() as n by v | where n:=1 | stats count()", "timeout", "20s"); s.Summary.Status != api.Partial {
				t.Errorf("memory %d: with a shard down: %+v", memory, s)
			}
		})
	}
}

func TestAPartialSubqueryGivesAPartialAndEmptyAnswer(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2}, func(t *testing.T, r *rig) {
		r.saveValues(0, []string{"a"})
		r.saveValues(1, []string{"a", "b"})
		r.setBarrier(silence(0))
		params := []any{"q", "-v:in(v:a | fields v)", "timeout", "2s"}
		lines, summary := r.search(params...)
		s, c := r.stats(params...), r.count(params...)
		for _, each := range []api.Summary{summary, s.Summary, c.Summary} {
			if !slices.Equal(missingShards(each), []int{0}) || !strings.Contains(each.Missing[0].Reason, "subquery") || each.Stats.ElapsedMS > 2000 {
				t.Errorf("%+v", each)
			}
		}
		if len(lines)+len(s.Rows)+int(c.Total) > 0 {
			t.Errorf("%v %+v %+v", lines, s, c)
		}
		if status, body := r.get("probe", params...); status != http.StatusServiceUnavailable || strings.Contains(string(body), "shardlight_query_value") {
			t.Errorf("%d %s", status, body)
		}
		// The other questions give what the other shard has.
		if lines, summary := r.search("q", "* | sort by v desc", "timeout", "2s"); len(lines) != 2 || !slices.Equal(missingShards(summary), []int{0}) {
			t.Errorf("sorted: %v %+v", lines, summary)
		}
		if s := r.stats("compare", "1d", "timeout", "2s"); !slices.Equal(missingShards(s.Summary), []int{0}) || *s.Rows[0].Values["count()"] != 2 {
			t.Errorf("compared: %+v", s)
		}
	})
}

func TestSortedLinesThatOneShardHasAllOf(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 40})
	var values []string
	for i := range 1200 {
		values = append(values, fmt.Sprintf("%d.%02000d", 9007199254740000+i, 0)) // No float64 tells these apart, and they do not fit one round.
	}
	r.saveValues(7, values)
	r.saveValues(8, []string{"slow", "-1", "90s"})
	lines, summary := r.search("q", "* | sort by v desc")
	if len(lines) != query.DefaultLimit || !summary.More || summary.Status != api.Complete {
		t.Fatalf("%d lines: %+v", len(lines), summary)
	}
	lines, summary = r.search("q", "* | sort by v desc | limit 10000")
	slices.Reverse(values)
	for i, want := range append(values, "90s", "-1", "slow") {
		if lines[i].Fields["v"] != want || summary.More || i < 1200 && lines[i].Shard != 7 {
			t.Fatalf("line %d is %.80v", i, lines[i])
		}
	}
	r.refuses("search", "takes no newest", "q", "* | sort by v", "newest", 5)
	r.refuses("count", "only in a search", "q", "* | limit 5")
	r.refuses("stats", "only in a search", "q", "* | sort by v")
}

func TestStepsFollowAPlacesDays(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	first, last := time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC), time.Date(2026, 11, 10, 0, 0, 0, 0, time.UTC)
	var records []line.Record
	for t := first; t.Before(last); t = t.Add(15 * time.Minute) {
		records = append(records, line.Record{Time: t.UnixNano()})
	}
	for chunk := range slices.Chunk(records, 5000) {
		r.save(chunk, len(chunk)%2, len(chunk)%2)
	}
	// The clocks of Santiago and Havana change at midnight, and those of Lord Howe by half an hour.
	for _, name := range []string{"America/New_York", "America/Santiago", "America/Havana", "Asia/Kathmandu", "Australia/Lord_Howe", "UTC"} {
		zone, _ := time.LoadLocation(name)
		for _, hours := range []int{24, 6} {
			var want []string
			starts, lines := map[string]time.Time{}, map[string]int{}
			for _, record := range records {
				local := time.Unix(0, record.Time).In(zone)
				step := fmt.Sprint(local.Format(time.DateOnly), local.Hour()/hours)
				if lines[step]++; lines[step] == 1 {
					starts[step], want = local, append(want, step)
				}
			}
			s := r.stats("q", "* | stats count() as n, rate() as r", "from", rfc(first.UnixNano()), "to", rfc(last.UnixNano()), "step", fmt.Sprint(hours, "h"), "zone", name)
			if name == "America/Havana" && hours < 24 { // Its second midnight starts a step.
				continue
			}
			if len(s.Rows) != len(want) {
				t.Fatalf("%s by %dh: %d rows, want %d", name, hours, len(s.Rows), len(want))
			}
			for i, row := range s.Rows {
				if i > 0 && !row.Time.Equal(starts[want[i]]) || int(*row.Values["n"]) != lines[want[i]] || int(1 / *row.Values["r"] + 0.5) != 900 {
					t.Fatalf("%s by %dh: %v has %v lines at %v, want %d from %v", name, hours, row.Time, *row.Values["n"], *row.Values["r"], lines[want[i]], starts[want[i]])
				}
			}
		}
	}
	always := r.stats("from", "1000-01-01T00:00:00Z", "to", "3000-01-01T00:00:00Z", "step", "1d", "zone", "Europe/Amsterdam")
	if want := int(last.Sub(first)/(24*time.Hour)) + 1; len(always.Rows) != want {
		t.Errorf("over all time there are %d days, want %d", len(always.Rows), want)
	}
	r.refuses("stats", "zone must be", "zone", "Mars/Olympus")
	r.refuses("stats", "must fit a day", "zone", "UTC", "step", "7h")
}

func TestResultsOfOtherKinds(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	var values []string
	for i := range 101 {
		values = append(values, fmt.Sprint(10*i, "ms"))
	}
	r.saveValues(0, values)
	r.save([]line.Record{{Time: at(-1000)}, {Time: at(2345)}}, 1, 1)
	s := r.stats("q", "* | stats values(v) as all, values(v) if (v:>0s) as some, min(time) as a, max(time) as b, p50(v) as p | math b - a as took, p * 1000 as ms", "from", rfc(at(-1000)))
	row := s.Rows[0]
	if len(row.Lists["all"]) != 100 || !slices.Equal(row.More, []string{"all"}) || row.Texts["b"] != "2027-01-05T10:00:02.345000000Z" || *row.Values["took"] != 3.345 {
		t.Errorf("%+v", row)
	}
	if s.Error["ms"] < 0.01 || s.Error["ms"] > 0.012 || s.Error["took"] != 0 {
		t.Errorf("the errors are %v", s.Error)
	}
	var got []string
	for _, row := range r.stats("q", "v:* | stats count() by bin(v, 500ms) as b | sort by b desc").Rows {
		got = append(got, fmt.Sprint(row.By["b"], " ", *row.Values["count()"]))
	}
	if !slices.Equal(got, []string{"1s 1", "500ms 50", "0s 50"}) {
		t.Errorf("the bins are %q", got)
	}
	if _, body := r.get("probe", "q", "* | stats max(time) as t"); !strings.Contains(string(body), `{function="t"} 1799143202.345`) {
		t.Errorf("%s", body)
	}
	r.refuses("probe", "is text", "q", "* | stats first(v)")
	r.refuses("probe", "every field", "q", "* | stats count() as n by v | fields n")
	r.refuses("stats", "straight after", "q", "* | stats count() by v | limit 5 | top 1", "step", "1m")
}

func TestComparingTheHighestGroups(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	for i, values := range []string{"a gone gone gone", "a b", "b b b", "a b new"} {
		for _, v := range strings.Fields(values) {
			r.save([]line.Record{{Time: at(1000 * i), Fields: fieldsOf("v", v)}}, i%2, i%2)
		}
	}
	var got []string
	for _, row := range r.stats("q", "* | stats count() as n by v | top 2", "from", rfc(at(2000)), "to", rfc(at(4000)), "step", "1s", "compare", "2s").Rows {
		got = append(got, fmt.Sprint(row.Time.Second(), row.By["v"], *row.Values["n"], *row.Before.Values["n"]))
	}
	if slices.Sort(got); !slices.Equal(got, []string{"2a0 1", "2b3 0", "3a1 1", "3b1 1"}) {
		t.Errorf("%q", got)
	}
}

func TestValuesThatArithmeticCannotReadGetAHint(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 1}, func(t *testing.T, r *rig) {
		r.save([]line.Record{{Time: at(1), Fields: fieldsOf("v", "12 ms", "w", "-")}, {Time: at(2), Fields: fieldsOf("v", "3", "w", "1.5s")}}, 0, 0)
		for q, hints := range map[string]int{"math v * 2 as x | stats sum(x)": 1, "stats count() by bin(v, 10)": 1, "math w * 2 as x | stats sum(x) by bin(w, 1s)": 0} {
			if got := r.stats("q", "* | "+q).Summary.Hints; len(got) != hints || hints > 0 && !strings.Contains(got[0].Message, `"12 ms"`) {
				t.Errorf("%s: %+v", q, got)
			}
		}
	})
}
