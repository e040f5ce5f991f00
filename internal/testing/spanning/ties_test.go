package spanning

import (
	"cmp"
	"fmt"
	"reflect"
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
		checkContext(t, asker, askUntilComplete(t, asker.URL(), "/api/v1/search", all).lines)
		if total := askUntilComplete(t, asker.URL(), "/api/v1/count", all).records[0]["total"]; total != float64(2*lines) {
			t.Errorf("the count is %v", total)
		}
	}
}

// checkContext takes all the twins in order. A line's context has every line with its ID and time, and so many on each side of those.
func checkContext(t *testing.T, asker *clustertest.Cluster, all []api.Line) {
	for _, anchor := range []api.Line{all[0], all[21], all[len(all)-2]} {
		isAnchor := func(l api.Line) bool { return l.ID == anchor.ID }
		first := slices.IndexFunc(all, isAnchor)
		end := first + len(slices.DeleteFunc(slices.Clone(all), func(l api.Line) bool { return !isAnchor(l) }))
		form := with(nil, "q", "twin", "cluster", "*", "id", anchor.ID, "time", anchor.Time.Format(time.RFC3339Nano), "before", "5", "after", "3", "timeout", "2m")
		got, want := askUntilComplete(t, asker.URL(), "/api/v1/context", form), all[max(first-5, 0):min(end+3, len(all))]
		if flaw := flawInClusters(got); flaw != "" || !reflect.DeepEqual(got.lines, want) {
			t.Errorf("the context of line %d has %d lines, want %d, or others. %s", first, len(got.lines), len(want), flaw)
		}
	}
}
