package web_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/alert"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAnAlertAndASecondStatsLeadToTheirLinesAmongArrays(t *testing.T) {
	known.Bug(t, "bug-links-match-inside-arrays.md", func(t *testing.T) {
		c := clustertest.Start(t, clustertest.Options{Shards: 1})
		for _, tag := range []any{"prod", "prod", []any{"prod", "eu"}} {
			c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "message": "a", "tag": tag})
		}
		ask := func(q string) *api.Statistics {
			got, err := c.Client().Stats(t.Context(), client.StatsRequest{Query: q, Timeout: time.Minute})
			if err != nil || got.Summary.Status != api.Complete {
				t.Fatal(q, got, err)
			}
			return got
		}
		rule := settings.Alert{Query: "* | stats count() as n by tag | where n:=2"}
		answer, err := alert.AnswerOf(rule, time.Now(), ask(rule.Query))
		ofRow, rowErr := syntax.MustParse(rule.Query+" | stats sum(n)").LinesOfRow(nil, "", false)
		if err != nil || rowErr != nil {
			t.Fatal(err, rowErr)
		}
		if ofRow.Exact.Query != "" {
			ofRow.Query = ofRow.Exact.Query
		}
		link, _ := url.ParseQuery(answer.Rows[0].Link[1:])
		for _, q := range []string{link.Get("q"), ofRow.Query} {
			if got := *ask(q).Rows[0].Values["count()"]; got != 2 {
				t.Errorf("%s finds %v lines, for a row of 2", q, got)
			}
		}
	})
}
