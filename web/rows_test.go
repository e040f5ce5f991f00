package web_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// startWithPayments starts a cluster that has a second dataset. On a slow disk, the change could be left unconfirmed.
func startWithPayments(t *testing.T) *clustertest.Cluster {
	c := clustertest.Start(t, clustertest.Options{InMemory: true})
	file := filepath.Join(t.TempDir(), "settings.yaml")
	if err := os.WriteFile(file, []byte("datasets: {payments: {retention: 400d, quota: 200GB/d}}"), 0o600); err != nil {
		t.Fatal(err)
	}
	if r := c.Run("admin", "apply", file, "--yes"); r.Code != 0 {
		t.Fatal(r)
	}
	return c
}

func pick(r *rand.Rand, choices ...string) string { return choices[r.IntN(len(choices))] }

// randomStatistics returns a query in each of whose rows n is the number of lines behind it.
func randomStatistics(r *rand.Rand) string {
	groups := []string{"host", "level", "dataset", "bin(took, 100ms) as slow", "bin(size, 0.1) as size"}
	r.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	groups = groups[:1+r.IntN(2)]
	q := pick(r, "*", "host:*", "paid OR left", "* | math size * 2 as size", "* | rename level as host") + " | stats count() as n by " + strings.Join(groups, ", ")
	for i, g := range groups {
		groups[i] = g[strings.LastIndex(g, " ")+1:]
	}
	for i := range r.IntN(4) {
		at, name := r.IntN(len(groups)), fmt.Sprint("c", i)
		switch r.IntN(4) {
		case 0:
			q, groups[at] = q+" | rename "+groups[at]+" as "+name, name
		case 1:
			q += pick(r, " | where n:>30", " | limit 3", " | sort by n", " | math n * 2 as twice")
		default:
			by := pick(r, groups[at], groups[at], "bin(n, 8) as "+name, "bin("+groups[at]+", 0.25) as "+name)
			q, groups = q+" | stats sum(n) as n by "+by, []string{by[strings.LastIndex(by, " ")+1:]}
		}
	}
	return q
}

func TestARowLeadsToItsLines(t *testing.T) {
	t.Parallel()
	c, seed := startWithPayments(t), rand.Uint64()
	t.Log("seed", seed)
	r := rand.New(rand.NewPCG(seed, 0))
	for i := range 6 {
		var body []byte
		for range 40 + i {
			record := map[string]string{
				"host": pick(r, "web-1", "WEB-1", "a b", `"(x|`, "", "1..2", "*"), "level": pick(r, "error", "ERROR", "info"),
				"took": pick(r, "0.3", "300ms", "99ms", "1.2s", "-", "-1ms"), "size": pick(r, "0.3", "0.29", "-0.3", "7", "250ms"),
			}
			delete(record, pick(r, "host", "level", "took", "size", ""))
			record["message"] = pick(r, "paid", "left", "other")
			if r.IntN(40) == 0 {
				record["dataset"] = "own"
			}
			text, _ := json.Marshal(record)
			body = append(append(body, text...), '\n')
		}
		c.Ingest(client.IngestRequest{Body: body, Params: url.Values{"dataset": {[]string{"default", "payments"}[i%2]}}})
	}
	stats := func(q string) *api.Statistics {
		t.Helper()
		got, err := c.Client().Stats(t.Context(), client.StatsRequest{Query: q, Timeout: time.Minute})
		if err != nil || got.Summary.Status != api.Complete {
			t.Fatal(q, got, err)
		}
		return got
	}
	linesOf := func(q string, row api.Row, column string) (found struct{ Query, Caveat string }, lines float64) {
		text, _ := json.Marshal(row)
		if err := c.Client().Call(t.Context(), http.MethodGet, "/api/v1/parse?"+url.Values{"q": {q}, "row": {string(text)}, "column": {column}}.Encode(), nil, &found); err != nil {
			t.Fatal(q, row.By, err)
		}
		return found, *stats(found.Query).Rows[0].Values["count()"]
	}
	for _, rest := range []string{"count() by dataset", "sum(size), count() if (paid) by host, dataset", "last(host) by dataset", "max(size) by dataset | top 2"} {
		// Any other stage makes a count visit each line.
		if diff := cmp.Diff(stats("* | size | stats "+rest).Rows, stats("* | stats "+rest).Rows); diff != "" {
			t.Errorf("%s: %s", rest, diff)
		}
	}
	exact := []string{
		"* | stats count() as n by bin(took, 250ms) as b | rename b as c | math n / 2 as half",
		"* | stats count(), count() if (level:error OR paid) as bad by host | rename bad as n",
		"* | stats count() as n by host, dataset | stats sum(n) as n by dataset",
		"host:* | stats count() as n, count() if (paid) as paid by host | rename host as h | where paid:>9 | stats sum(n) as n",
		"* | stats count() if (level:error) as bad by host, dataset | rename bad as worse | stats sum(worse) as n by host",
		"* | stats count() if (paid) as a, count() if (left) as b by host, dataset | math a + b as m | stats sum(m) as n by host",
		"host:* | stats count() as each by host, level | stats sum(each) as n by each, level",
	}
	queries := append(slices.Clone(exact), "* | stats count() as each by host | stats sum(each) if (each:>30) as n")
	for range 100 {
		queries = append(queries, randomStatistics(r))
	}
	for _, q := range queries {
		for _, row := range stats(q).Rows {
			found, got := linesOf(q, row, "n")
			want, mustBeExact := *row.Values["n"], slices.Contains(exact, q) || strings.Count(q, "stats") == 1
			if got > want && !strings.Contains(found.Caveat, "others") || got < want && !strings.Contains(found.Caveat, "left out") || mustBeExact && found.Caveat != "" {
				t.Fatalf("%s: the row %q has %v lines, and %+v finds %v", q, row.By, want, found, got)
			}
		}
	}
}

func TestARowLeadsToItsLinesAmongArraysAndOtherForms(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	var records []clustertest.Record
	for _, value := range []any{
		"prod", "PROD", []any{"prod", "eu"}, []any{[]any{"prod", "eu"}}, "caf\u00e9", "cafe\u0301", "[main]", []any{"[main]"},
		"", []any{""}, 7, "7.0", []any{7, 30}, "a/b | c\n", []any{"a/b | c\n"}, "\x1b[1mprod", "ERROR", []any{"ERROR", "ERROR"},
	} {
		records = append(records, clustertest.Record{"message": "a", "tag": value, "level": value},
			clustertest.Record{"message": "b", "e": map[string]any{"code": value}}, clustertest.Record{"message": "c", "e": []any{map[string]any{"code": value}}})
	}
	for _, record := range records {
		record["time"] = time.Now().Add(-time.Minute)
	}
	c.Save(records...)
	rows := func(q string) []api.Row {
		got, err := c.Client().Stats(t.Context(), client.StatsRequest{Query: q, Timeout: time.Minute})
		if err != nil || got.Summary.Status != api.Complete {
			t.Fatal(q, got, err)
		}
		return got.Rows
	}
	count := func(q string) float64 { return *rows(q)[0].Values["count()"] }
	for _, by := range []string{"tag", "level", "e.code", "bin(tag, 10)", "bin(e.code, 10)", "dataset, message, tag"} {
		for _, q := range []string{"* | stats count() by " + by, "a OR c | size | stats count() by " + by} {
			for _, row := range rows(q) {
				var found struct{ Query, Exact, Strays string }
				text, _ := json.Marshal(row)
				if err := c.Client().Call(t.Context(), http.MethodGet, "/api/v1/parse?"+url.Values{"q": {q}, "row": {string(text)}}.Encode(), nil, &found); err != nil {
					t.Fatal(q, row.By, err)
				}
				want := *row.Values["count()"]
				if found.Exact != "" && count(found.Exact) != want || count(found.Query) != want && (found.Strays == "" || count(found.Strays) == 0) {
					t.Errorf("%s: the row %q has %v lines, and leads to %+v", q, row.By, want, found)
				}
			}
		}
	}
}

func TestStatisticsByDataset(t *testing.T) {
	t.Parallel()
	c := startWithPayments(t)
	c.Ingest(client.IngestRequest{Body: []byte(`{"message":"one","took":"2s"}` + "\n" + `{"message":"trained","dataset":"faces"}`)})
	for i := range 6 {
		c.Ingest(client.IngestRequest{Body: fmt.Append(nil, "paid ", i), Params: url.Values{"dataset": {"payments"}}})
	}
	for _, test := range []struct{ args, want string }{
		{"search;* | stats count() by dataset", "payments,6\ndefault,1\nfaces,1\n"},
		{"search;--dataset=payments;* | json | stats count() by dataset", "count()\npayments,6\n"},
		{"search;paid OR one | stats distinct(dataset)", "\n2\n"},
		{"search;--fields=dataset,message;5 | dataset | where dataset:=payments", "payments,paid 5\n"},
		{"count;--by=dataset;*", "payments,6\n"},
	} {
		got := c.Run(append(strings.Split(test.args, ";"), "-o", "csv", "--timeout", "1m")...)
		if got.Code != 0 || !strings.Contains(strings.NewReplacer("\r", "", `"`, "").Replace(got.Stdout), test.want) || strings.Contains(got.Stderr, "No line") {
			t.Errorf("%s: got %+v, want %q", test.args, got, test.want)
		}
	}
}

func TestAConditionOnDurationsGetsAHint(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "message": "one", "took": "1500ms"})
	for q, want := range map[string]string{
		"* | stats count() if (took>1000)":                            "* | stats count() if (took>1000ms)",
		"* | size | where took>1000":                                  "* | size | where took>1000ms",
		"* | stats count() if (took>1s)":                              "",
		"* | math took * 1000 as took | stats count() if (took>1000)": "",
		"took:(>=1 <2 OR >=1s <2s)":                                   "",
		"took>1ms | stats count() if (took>1000)":                     "took>1ms | stats count() if (took>1000ms)",
	} {
		clustertest.Eventually(t, q, func() error { // A hint is left out if it takes too long to find.
			got, err := c.Client().Stats(t.Context(), client.StatsRequest{Query: q, Timeout: time.Minute})
			if err != nil {
				return err
			}
			if hints := got.Summary.Hints; len(hints) != min(len(want), 1) || want != "" && hints[0].Query != want {
				return fmt.Errorf("the hints are %+v", hints)
			}
			return nil
		})
	}
}
