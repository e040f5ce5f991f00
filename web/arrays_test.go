//go:build external

package web_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAnAlertAndASecondStatsLeadToTheirLinesAmongArrays(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	for _, values := range [][4]any{{"prod", []any{"a", "b"}, 7, "[main]"}, {"prod", []any{"a", "b"}, 8, "[main]"}, {[]any{"prod", "eu"}, "a", []any{7, 30}, "[main"}} {
		c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "message": "a", "tag": values[0], "list": values[1], "size": values[2], "thread": values[3]})
	}
	ask := func(q string) *api.Statistics {
		got, err := c.Client().Stats(t.Context(), client.StatsRequest{Query: q, Timeout: time.Minute})
		if err != nil || got.Summary.Status != api.Complete {
			t.Fatal(q, got, err)
		}
		return got
	}
	count := func(q string) float64 { return *ask(q).Rows[0].Values["count()"] }
	for _, by := range []string{"tag", "list", "thread"} {
		found, err := syntax.MustParse("* | stats count() as n by "+by+" | where n:=2 | stats sum(n)").LinesOfRow(nil, "", false)
		if err != nil || count(found.Exact.Query) != 2 || count(found.Exact.Strays) == 0 {
			t.Errorf("a row of 2 leads to %+v (%v)", found, err)
		}
	}
	b := openBrowser(t, "about:blank")
	for _, rest := range []string{"tag | where n:=2", "message, tag, absent | where n:=2", "bin(size, 10) | where n:=2", "tag | where n:=2 | stats sum(n)"} {
		rule := settings.Alert{Query: "* | stats count() as n by " + rest}.WithDefaults()
		answer, err := alert.AnswerOf(rule, time.Now(), ask(rule.Query))
		if err != nil {
			t.Fatal(err)
		}
		b.do(chromedp.Navigate(c.URL() + "/" + answer.Rows[0].Link + "&timeout=60"))
		b.expect(".extent", "All 2 lines")
	}
}
