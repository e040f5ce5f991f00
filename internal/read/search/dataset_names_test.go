package search

import (
	"net/http"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestDatasetsAreNamedInGroupsAndSubqueries(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1})
	r.save([]line.Record{{Time: at(1), Message: "a", Fields: fieldsOf("kind", "default")}}, 0, 0)
	if got := r.stats("q", "* | stats count() by dataset").Rows; len(got) != 1 || got[0].By["dataset"] != "default" {
		t.Errorf("the rows are %+v", got)
	}
	if got := r.count("by", "dataset").Buckets[0].Value; got == nil || *got != "default" {
		t.Errorf("the count is by %v", got)
	}
	if rows := r.stats("q", "kind:in(* | stats count() by dataset | fields dataset)").Rows; *rows[0].Values["count()"] != 1 {
		t.Error("a subquery does not name the dataset")
	}
	for _, q := range []string{"* | dataset", "a:in(b:in(* | dataset | fields dataset) | fields a)"} {
		if status, body := r.get("search", "q", q); status != http.StatusOK {
			t.Errorf("%s gets %d %s", q, status, body)
		}
	}
}
