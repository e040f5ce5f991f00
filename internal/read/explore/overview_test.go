package explore_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestOverviewEqualsTheSeparateCalls(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	asker, ctx := c.Client(), t.Context()
	const patience = time.Minute
	for request := range 12 {
		var body strings.Builder
		for n := request * 200; n < request*200+200; n++ {
			fmt.Fprintf(&body, `{"time":%q,"message":"line %d","level":%q,"host":"web-%d"}`+"\n",
				client.Time(noon.Add(time.Duration(n)*time.Second)), n, []string{"info", "error"}[n%7/6], n%5*n%9)
		}
		save(t, asker, body.String())
	}
	from, to := client.Time(noon), client.Time(noon.Add(time.Hour))
	same := func(what string, want, got any) {
		t.Helper()
		if diff := cmp.Diff(want, got, cmpopts.IgnoreFields(api.Summary{}, "Stats")); diff != "" {
			t.Errorf("%s: %s", what, diff)
		}
	}
	for _, q := range []string{"*", "level:error", "1234", "absent"} {
		request := client.OverviewRequest{
			Query: q, From: from, To: to, Step: time.Minute, By: "level", Names: 10, Fields: []string{"host", "none"}, Values: 3, Timeout: patience,
		}
		o, err := asker.Overview(ctx, request)
		must(t, err)
		lines, summary, err := asker.SearchAll(ctx, client.SearchRequest{Query: q, From: from, To: to, Newest: 500, Order: "desc", Timeout: patience})
		must(t, err)
		histogram, err := asker.Count(ctx, client.CountRequest{Query: q, From: from, To: to, Step: time.Minute, By: "level", Timeout: patience})
		must(t, err)
		names, err := asker.Fields(ctx, client.FieldsRequest{From: from, To: to, Timeout: patience})
		must(t, err)
		same(q+": lines", lines, o.Lines)
		same(q+": summary", summary, o.Summary)
		same(q+": histogram", histogram, o.Histogram)
		same(q+": names", names, o.Names)
		for i, field := range []string{"host", "none"} {
			values, err := asker.Fields(ctx, client.FieldsRequest{Query: q, From: from, To: to, Field: field, Limit: 3, Timeout: patience})
			must(t, err)
			values.Field = field
			same(q+": "+field, values, o.Values[i])
		}
		if q == "*" {
			continue
		}
		// A node that is short of processors puts parts off to a second round, so that they cannot delay the lines.
		clustertest.Eventually(t, q+" to take one round", func() error {
			o, err := asker.Overview(ctx, request)
			must(t, err)
			stats := o.Values[1].Summary.Stats
			if stats.ShardRequests-stats.Hedges-stats.Failovers != len(summary.Answered) {
				return fmt.Errorf("it took more: %+v", stats)
			}
			return nil
		})
	}

	for _, bad := range []string{"newest=10001", "newest=1&oldest=1", "cursor=x", "step=1ms", "by=level", "field=", "field=time", "values=201", strings.Repeat("field=a&", 9)} {
		err := asker.Call(ctx, http.MethodGet, "/api/v1/overview?"+bad, nil, new(any))
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.StatusCode != http.StatusBadRequest {
			t.Errorf("%s gave %v", bad, err)
		}
	}

	printed := clustertest.Run(t, nil, "overview", "--url", c.URL(), "--from", from, "--to", to, "--step", "1h", "--timeout", "1m", "--utc", "-n", "1", "level:error")
	for _, want := range []string{"line 2393", "12:00:00Z\t342\n", "level=error\t342\n", "host=web-0\t"} {
		if printed.Code != 0 || !strings.Contains(printed.Stdout, want) {
			t.Errorf("the command lacks %q: %+v", want, printed)
		}
	}
}

func TestNamesThatHaveNotChangedAreNotSentAgain(t *testing.T) {
	t.Parallel()
	asker := clustertest.Start(t, clustertest.Options{}).Client()
	add := func(name string) {
		save(t, asker, fmt.Sprintf(`{"time":%q,"message":"a line",%q:"1"}`+"\n", client.Time(noon), name))
	}
	list := func(want ...string) (bytes int64) {
		t.Helper()
		fields, err := asker.Fields(t.Context(), client.FieldsRequest{From: client.Time(noon), To: client.Time(noon.Add(time.Hour)), Timeout: time.Minute})
		must(t, err)
		if !slices.Equal(fields.Names, want) {
			t.Fatalf("the names are %q, want %q", fields.Names, want)
		}
		return fields.Summary.Stats.BytesFromShards
	}
	add("first")
	if sent, again := list("first"), list("first"); sent == 0 || again != 0 {
		t.Errorf("the shards sent %d bytes, and then %d", sent, again)
	}
	add("second")
	list("first", "second")
	list("first", "second")
}

func TestATracedOverviewHasAPathToItsLinesAndOneToItsEnd(t *testing.T) {
	t.Parallel()
	asker := clustertest.Start(t, clustertest.Options{}).Client()
	o, err := asker.Overview(t.Context(), client.OverviewRequest{Step: time.Minute, Fields: []string{"host"}, Timeout: time.Minute, Trace: true})
	must(t, err)
	lines, between, last := o.Summary.Stats, o.Histogram.Summary.Stats, o.Values[0].Summary.Stats
	if lines.Path == nil || between.Path != nil || last.Path == nil || last.ElapsedMS < lines.ElapsedMS {
		t.Errorf("the summaries have %+v, %+v and %+v", lines, between, last)
	}
}
