package search

import (
	"net/http"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestTheDatasetStageAwaitsEveryNodesUpgrade(t *testing.T) {
	t.Parallel()
	for version, want := range map[shardmap.ClusterVersion]string{shardmap.FirstClusterVersion: "", shardmap.SecondClusterVersion: "default"} {
		r := newRig(t, rigConfig{shards: 1, clusterVersion: version})
		r.save([]line.Record{{Time: at(1), Message: "a", Fields: fieldsOf("kind", "default")}}, 0, 0)
		if got := r.stats("q", "* | stats count() by dataset").Rows; len(got) != 1 || got[0].By["dataset"] != want {
			t.Errorf("version %d has the rows %+v", version, got)
		}
		if got := r.count("by", "dataset").Buckets[0].Value; (got != nil && *got == "default") != (want != "") {
			t.Errorf("version %d counts by %v", version, got)
		}
		rows := r.stats("q", "kind:in(* | stats count() by dataset | fields dataset)").Rows
		if matches := *rows[0].Values["count()"] == 1; matches != (want != "") {
			t.Errorf("version %d names datasets in a subquery: %v", version, matches)
		}
		for _, q := range []string{"* | dataset", "a:in(b:in(* | dataset | fields dataset) | fields a)"} {
			status, body := r.get("search", "q", q)
			if refused := status == http.StatusBadRequest && strings.Contains(string(body), "upgraded"); refused != (want == "") {
				t.Errorf("version %d answers %s with %d %s", version, q, status, body)
			}
		}
	}
}
