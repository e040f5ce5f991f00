package explore_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// save sends a keyed request until it is acknowledged.
func save(t *testing.T, c *client.Client, body string) {
	t.Helper()
	clustertest.Eventually(t, "a request is saved", func() error {
		_, err := c.Ingest(t.Context(), client.IngestRequest{Body: []byte(body), Key: "key"})
		return err
	})
}

// follower keeps what a tail has shown.
type follower struct {
	mu       sync.Mutex
	whole    bool // some round has had every shard
	shown    map[string]int
	problems []string
}

func (f *follower) take(r client.Round) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, l := range r.Lines {
		f.shown[l.Message]++
		if f.shown[l.Message] > 1 || i > 0 && l.Time.Before(r.Lines[i-1].Time) {
			f.problems = append(f.problems, "repeated or out of order: "+l.Message)
		}
	}
	if f.whole && len(r.Gaps) > 0 {
		f.problems = append(f.problems, fmt.Sprint(r.Gaps))
	}
	f.whole = f.whole || r.Interrupted == nil && len(r.Missing) == 0
	return nil
}

func (f *follower) await(t *testing.T, what string, lines int) {
	t.Helper()
	clustertest.Eventually(t, what, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if len(f.problems) > 0 || len(f.shown) > lines {
			t.Fatalf("%s: %d lines of %d, and %q", what, len(f.shown), lines, f.problems)
		}
		if !f.whole || len(f.shown) < lines {
			return fmt.Errorf("%d lines of %d", len(f.shown), lines)
		}
		return nil
	})
}

func TestTailOutlastsFaults(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Gateways: 2, Args: []string{"--stall", "0.1:100ms"}})
	sender := c.Gateways[1].Client()
	save(t, sender, `{"time":"2027-01-05T12:00:00Z","message":"wanted, but before the tail"}`)
	c.WaitHealthy()

	reader, err := client.New(client.Config{URLs: []string{c.Gateways[0].URL, c.Gateways[1].URL}})
	must(t, err)
	defer reader.Close()
	f := &follower{shown: map[string]int{}}
	ctx, stop := context.WithCancel(t.Context())
	var tailing sync.WaitGroup
	defer tailing.Wait()
	defer stop()
	tailing.Go(func() {
		if err := reader.Tail(ctx, client.TailRequest{Query: "wanted"}, f.take); !errors.Is(err, context.Canceled) {
			t.Errorf("the tail ended with %v", err)
		}
	})
	f.await(t, "the tail begins", 0)

	sent := 0
	send := func(requests, lines int) {
		for range requests {
			var body strings.Builder
			for range lines {
				sent++ // half are a day late, and all of those tie
				at := noon.AddDate(0, 0, -1)
				if sent%2 == 0 {
					at = noon.Add(time.Duration(sent))
				}
				fmt.Fprintf(&body, "{\"time\":%q,\"message\":\"wanted %d\"}\n{\"message\":\"other\"}\n", client.Time(at), sent)
			}
			save(t, sender, body.String())
			time.Sleep(5 * time.Millisecond) // so that rounds fall between requests
		}
	}
	send(40, 3)
	f.await(t, "with no fault", sent)
	send(2, 20_000)
	f.await(t, "after a flood", sent)
	for i, node := range c.Nodes {
		if i == 0 {
			node.Pause()
			send(40, 3)
			node.Resume()
		} else {
			node.Kill()
			send(40, 3)
			f.await(t, "with a node dead", sent)
			if i == 2 {
				node.Wipe()
			}
			node.Start()
		}
		send(40, 3)
		c.WaitHealthy()
		send(40, 3)
		f.await(t, "with the node back", sent)
	}
	send(10, 3)
	c.Gateways[0].Kill()
	send(40, 3)
	f.await(t, "on another gateway", sent)
}

func TestContextAndFields(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	asker, ctx := c.Client(), t.Context()
	const patience = time.Minute
	for request := range 12 { // so that neighbours lie on different shards
		var body strings.Builder
		for n := request; n < 120; n += 12 {
			fmt.Fprintf(&body, "{\"time\":%q,\"message\":\"line %d\",\"host\":\"Web-%d\",\"only%d\":\"\"}\n",
				client.Time(noon.Add(time.Duration(n/4)*time.Second)), n, min(n%4, 2), request%3)
		}
		save(t, asker, body.String())
	}
	from, to := client.Time(noon), client.Time(noon.Add(time.Hour))
	all, _, err := asker.SearchAll(ctx, client.SearchRequest{Query: "*", From: from, To: to, Timeout: patience})
	must(t, err)

	around := func(r client.ContextRequest, want []api.Line) {
		t.Helper()
		r.Timeout = patience
		stream, err := asker.Context(ctx, r)
		must(t, err)
		defer stream.Close()
		got, summary, err := stream.All()
		must(t, err)
		if summary.Status != api.Complete || summary.Lines != int64(len(want)) || !cmp.Equal(got, want) {
			t.Errorf("%+v: %s, and %s", r, summary.Status, cmp.Diff(want, got))
		}
	}
	for _, i := range []int{0, 1, 61, 62, 119} {
		l := all[i]
		around(client.ContextRequest{ID: l.ID, Time: l.Time, Before: 5, After: 7}, all[max(0, i-5):min(120, i+8)])
		around(client.ContextRequest{ID: l.ID, Time: l.Time}, all[i:i+1])
	}
	l := all[61]
	around(client.ContextRequest{ID: l.ID, Time: l.Time, Before: 99, After: 99, Window: 1500 * time.Millisecond}, all[56:68])
	around(client.ContextRequest{ID: l.ID, Time: l.Time, Before: 99, After: 99, Window: time.Second}, all[56:68])
	around(client.ContextRequest{ID: l.ID, Time: l.Time, Before: 99, After: 99, Window: time.Second - time.Nanosecond}, all[60:64])
	around(client.ContextRequest{ID: l.ID, Time: l.Time, Before: 1, After: 1, Query: "NOT " + `"` + l.Message + `"`}, []api.Line{all[60], all[62]})

	fields := func(r client.FieldsRequest, want api.Fields) {
		t.Helper()
		r.From, r.To, r.Timeout = from, to, patience
		got, err := asker.Fields(ctx, r)
		must(t, err)
		want.Summary = got.Summary
		if got.Summary.Status != api.Complete || !cmp.Equal(*got, want) {
			t.Errorf("%+v: %s, and %s", r, got.Summary.Status, cmp.Diff(want, *got))
		}
	}
	fields(client.FieldsRequest{}, api.Fields{Names: []string{"host", "only0", "only1", "only2"}})
	fields(client.FieldsRequest{Prefix: "ON", Limit: 2}, api.Fields{Names: []string{"only0", "only1"}, Truncated: true})
	fields(client.FieldsRequest{Prefix: "x"}, api.Fields{Names: []string{}})
	fields(client.FieldsRequest{Field: "host", Limit: 2},
		api.Fields{Values: []api.Value{{Value: "Web-2", Count: 60}, {Value: "Web-0", Count: 30}}, Total: 120, Truncated: true, UnlistedAtMost: 30})
	fields(client.FieldsRequest{Field: "host", Prefix: "web-1", Query: "only1:*"},
		api.Fields{Values: []api.Value{{Value: "Web-1", Count: 10}}, Total: 10})
	fields(client.FieldsRequest{Field: "only0"}, api.Fields{Values: []api.Value{{Count: 40}}, Total: 40})

	// Values like IDs: too many for the first pass, so only the leaders are counted again.
	later := client.Time(noon.Add(2 * time.Hour))
	for request := range 12 {
		var body strings.Builder
		for n := range 10_000 {
			fmt.Fprintf(&body, "{\"time\":%q,\"message\":\"m\",\"id\":\"%050d\"}\n", later, max(request*10_000+n, request*10_000+9)*min(n, 1))
		}
		save(t, asker, body.String())
	}
	ids, err := asker.Fields(ctx, client.FieldsRequest{Field: "id", Limit: 2, From: later, To: client.Time(noon.Add(3 * time.Hour)), Timeout: patience})
	must(t, err)
	if want := []api.Value{{Value: fmt.Sprintf("%050d", 0), Count: 12}, {Value: fmt.Sprintf("%050d", 9), Count: 9}}; !cmp.Equal(ids.Values, want) ||
		ids.Total != 120_000 || ids.UnlistedAtMost < 9 || ids.Summary.Status != api.Complete {
		t.Errorf("the commonest IDs are %+v", ids)
	}

	for _, path := range []string{"context", "context?id=x&time=" + from, "context?id=" + l.ID + "&time=0001-01-01T00:00:00Z",
		"context?before=5001&id=" + l.ID + "&time=" + from, "fields?limit=0", "fields?q=(", "tail?cursor=AAAA", "tail?q=("} {
		err := asker.Call(ctx, http.MethodGet, "/api/v1/"+path, nil, new(any))
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.StatusCode != http.StatusBadRequest {
			t.Errorf("%s gave %v", path, err)
		}
	}

	// With no replica able to answer, each endpoint says so by its deadline.
	for _, node := range c.Nodes {
		node.Pause()
	}
	stream, err := asker.Context(ctx, client.ContextRequest{ID: l.ID, Time: l.Time, Before: 1, After: 1})
	must(t, err)
	defer stream.Close()
	_, summary, err := stream.All()
	must(t, err)
	names, err := asker.Fields(ctx, client.FieldsRequest{From: from, To: to})
	must(t, err)
	var checkpoint api.Checkpoint
	enough := errors.New("enough")
	err = asker.Tail(ctx, client.TailRequest{}, func(r client.Round) error {
		checkpoint = r.Checkpoint
		return enough
	})
	if missing := []int{len(summary.Missing), len(names.Summary.Missing), len(checkpoint.Missing)}; !errors.Is(err, enough) || !slices.Equal(missing, []int{3, 3, 3}) {
		t.Errorf("missing shards: %v, and %v", missing, err)
	}
}
