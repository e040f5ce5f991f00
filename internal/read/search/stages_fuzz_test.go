package search

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// noNames answers the requests for field names that hints make.
type noNames struct{}

func (noNames) Step() (msg.Reply, error) { return new(msg.FieldNames), nil }
func (noNames) Close()                   {}

// FuzzStages runs any query through a gateway and its nodes. It must be refused as a mistake, or answered in JSON with no panic on the way.
func FuzzStages(f *testing.F) {
	for _, seed := range []string{
		`* | json | logfmt | where n:>1 | sort by n desc, took | limit 3`,
		`paid | extract /(?P<w>\w+)=(?P<x>\S+)/ | rename x as y | fields w, y | size | dataset`,
		`* | math n * 2 / (n - 1) as m | stats count(), sum(m), avg(took), p99(n), distinct(v), rate() by v | top 2`,
		`* | stats min(n), max(took), first(v), last(v), values(v) by bin(n, 2) | stats count() as c | where c:>0`,
		`* | stats sum(n) as s by v | math s / 3 as r | sort by r desc | limit 2`,
	} {
		f.Add(seed)
	}
	r := newRig(f, rigConfig{shards: 2, jobs: func(msg.Request, *store.Snapshot, replica.LogMapping, query.Pause) serve.Job { return noNames{} }})
	for i, v := range []string{"", "a", "é\x00", `["a",1]`, "1e308", "-0.5", "2h", strings.Repeat("9", 400)} {
		r.save([]line.Record{
			{Time: at(i), Message: fmt.Sprintf(`{"a":{"b":%q},"n":%d}`, v, i), Fields: []line.Field{{Name: "n", Value: v}, {Name: "v", Value: v}}},
			{Time: at(i), Message: "paid took=" + v, Fields: []line.Field{{Name: "n", Value: fmt.Sprint(i)}, {Name: "took", Value: v}}},
		}, i%2, i%2)
	}
	failed := func(m api.Missing) bool { return m.Reason != sum.ReasonOutOfRange }
	f.Fuzz(func(t *testing.T, q string) {
		r.t = t
		for _, endpoint := range []string{"search", "stats"} {
			status, body := r.get(endpoint, "q", q)
			var last api.Trailer
			for record := range bytes.Lines(body) {
				if !json.Valid(record) {
					t.Fatalf("%s gives %s", endpoint, record)
				}
				_ = json.Unmarshal(record, &last) // Only a summary matters.
			}
			if status != http.StatusBadRequest && (last.Summary == nil || slices.ContainsFunc(last.Summary.Missing, failed)) {
				t.Fatalf("%s gives %d: %s", endpoint, status, body)
			}
		}
	})
}
