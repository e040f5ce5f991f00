package spanning

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// One file that is shipped to two clusters has the same times in both, and may have the same IDs.
func checkTies(t *testing.T, eu, us *clustertest.Cluster) {
	const lines = 40
	at := start.Add(-24 * time.Hour)
	var body strings.Builder
	for i := range lines {
		fmt.Fprintf(&body, `{"time":%q,"message":"twin %d"}`+"\n", at.Add(time.Duration(i/10)*time.Second).Format(time.RFC3339), i)
	}
	for _, c := range []*clustertest.Cluster{eu, us} {
		c.Ingest(client.IngestRequest{Body: []byte(body.String()), Key: "twins"})
	}
	order := func(a, b api.Line) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Cluster, b.Cluster))
	}
	all := with(nil, "q", "twin", "cluster", "*", "from", at.Format(time.RFC3339), "to", at.Add(time.Hour).Format(time.RFC3339), "timeout", "2m")
	for _, asker := range []*clustertest.Cluster{eu, us} {
		for _, page := range [][]string{{"oldest", "1"}, {"oldest", "7"}, {"newest", "3", "order", "desc"}, {"oldest", "500"}} {
			var got []api.Line
			for form := with(all, page...); len(got) <= 2*lines; {
				r := askUntilComplete(t, asker.URL(), "/api/v1/search", form)
				got, form = append(got, r.lines...), with(form, "cursor", r.summary().Next)
				if r.summary().Next == "" || len(r.lines) == 0 {
					break
				}
			}
			if page[0] == "newest" {
				slices.Reverse(got)
			}
			distinct := slices.CompactFunc(slices.Clone(got), func(a, b api.Line) bool { return order(a, b) == 0 })
			if len(got) != 2*lines || len(distinct) != len(got) || !slices.IsSortedFunc(got, order) {
				t.Errorf("pages of %v have %d lines, %d of them distinct, or are out of order", page, len(got), len(distinct))
			}
		}
		if total := askUntilComplete(t, asker.URL(), "/api/v1/count", all).records[0]["total"]; total != float64(2*lines) {
			t.Errorf("the count is %v", total)
		}
	}
}
