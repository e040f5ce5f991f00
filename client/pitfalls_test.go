package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// These tests hold a real cluster to the right behaviour in situations where
// users have reported other log stores going wrong.

var tick = time.Now().Add(-time.Minute).Truncate(time.Second)

const patient = time.Minute

func numbered(topic string, first, n int, at time.Time) []clustertest.Record {
	records := make([]clustertest.Record, n)
	for i := range records {
		records[i] = clustertest.Record{"time": at, "message": fmt.Sprint(first + i), "topic": topic}
	}
	return records
}

func complete(t *testing.T, c *client.Client, r client.SearchRequest) ([]api.Line, *api.Summary) {
	t.Helper()
	r.Timeout = patient
	lines, summary, err := c.SearchAll(t.Context(), r)
	if err != nil || summary.Status != api.Complete {
		t.Fatalf("%+v: got %+v, %v", r, summary, err)
	}
	return lines, summary
}

func messages(lines []api.Line) (texts []string) {
	for _, line := range lines {
		texts = append(texts, line.Message)
	}
	return texts
}

func TestPitfalls(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 4})
	c := cluster.Client()

	t.Run("every page size gives the same lines through ties", func(t *testing.T) {
		for i := range 12 {
			cluster.Save(numbered("ties", 10*i, 10, tick.Add(time.Duration(i%3)))...) // a nanosecond apart
		}
		want, _ := complete(t, c, client.SearchRequest{Query: "topic:ties"})
		if len(want) != 120 {
			t.Fatalf("got %d lines, want 120", len(want))
		}
		for _, size := range []int{1, 7, 40, 119, 120, 121} {
			for _, r := range []client.SearchRequest{{Query: "topic:ties", Oldest: size}, {Query: "topic:ties", Newest: size}} {
				var pages [][]api.Line
				for more := true; more; more = r.Cursor != "" {
					page, summary := complete(t, c, r)
					pages, r.Cursor = append(pages, page), summary.Next
				}
				if r.Newest > 0 {
					slices.Reverse(pages)
				}
				if diff := cmp.Diff(want, slices.Concat(pages...)); diff != "" {
					t.Errorf("%+v: %s", r, diff)
				}
			}
		}
	})

	t.Run("lines of one tick keep the order sent", func(t *testing.T) {
		const n = 10_000 // several batches
		cluster.Save(numbered("steps", 0, n, tick)...)
		for i := range 20 {
			body := fmt.Appendf(nil, `{"time":%q,"message":"%d","topic":"stream"}`, client.Time(tick), i)
			if _, err := c.Ingest(t.Context(), client.IngestRequest{Body: body, Key: fmt.Sprint("k", i), Stream: "file", Sequence: uint64(i)}); err != nil {
				t.Fatal(err)
			}
		}
		for topic, want := range map[string]int{"steps": n, "stream": 20} {
			lines, _ := complete(t, c, client.SearchRequest{Query: "topic:" + topic})
			if len(lines) != want {
				t.Fatalf("%s: got %d lines, want %d", topic, len(lines), want)
			}
			for i, line := range lines {
				if line.Message != fmt.Sprint(i) || !line.Time.Equal(tick) {
					t.Fatalf("%s: line %d is %+v", topic, i, line)
				}
			}
		}
	})

	t.Run("repeats are kept and retries are not", func(t *testing.T) {
		body := slices.Repeat(fmt.Appendf(nil, `{"time":%q,"message":"GET /","topic":"repeats"}`+"\n", client.Time(tick)), 1000)
		for _, key := range []string{"", "", "once", "once"} {
			if n, err := c.Ingest(t.Context(), client.IngestRequest{Body: body, Key: key}); n != 1000 || err != nil {
				t.Fatalf("got %d, %v", n, err)
			}
		}
		if lines, _ := complete(t, c, client.SearchRequest{Query: "topic:repeats"}); len(lines) != 3000 {
			t.Errorf("got %d lines, want 3000", len(lines))
		}
	})

	t.Run("a limited answer says so and counts cover the range", func(t *testing.T) {
		cluster.Save(numbered("chart", 0, 700, tick.Add(-10*time.Minute))...)
		cluster.Save(numbered("chart", 700, 1000, tick)...)
		if _, summary := complete(t, c, client.SearchRequest{Query: "topic:chart", Newest: 1000}); summary.Next == "" {
			t.Error("a page that left lines out has no next")
		}
		if lines, summary := complete(t, c, client.SearchRequest{Query: "topic:chart"}); len(lines) != 1700 || summary.Next != "" {
			t.Errorf("the export has %d lines, and next %q", len(lines), summary.Next)
		}
		count, err := c.Count(t.Context(), client.CountRequest{Query: "topic:chart", Step: time.Second, Timeout: patient})
		if err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff([]api.Bucket{{Time: tick.Add(-10 * time.Minute), Count: 700}, {Time: tick, Count: 1000}}, count.Buckets); diff != "" {
			t.Error(diff)
		}
	})

	t.Run("pasted text matches whole and colour codes hide nothing", func(t *testing.T) {
		const uuid, coloured = "3f2b8c1e-9a4d-4e7b-b1c0-5d6e7f8a9b0c", "\x1b[1;31mFAILURE\x1b[0m in the night"
		for _, message := range []string{
			"request " + uuid, "request 9a4d-3f2b8c1e-4e7b-b1c0-5d6e7f8a9b0c", "request " + uuid + "d",
			"on db-eu-17", "on db-eu-170", "on eu-db-17", "on db eu 17",
			"GET https://shop.example/a?b=c from 2001:db8::1", "GET https://shop.example/a from 2001:db8::12", coloured,
		} {
			cluster.Save(clustertest.Record{"time": tick, "message": message})
		}
		for q, want := range map[string]string{
			uuid:                         "request " + uuid,
			"db-eu-17":                   "on db-eu-17",
			"https://shop.example/a?b=c": "GET https://shop.example/a?b=c from 2001:db8::1",
			"2001:db8::1":                "GET https://shop.example/a?b=c from 2001:db8::1",
			"failure":                    coloured,
		} {
			if lines, _ := complete(t, c, client.SearchRequest{Query: q}); !slices.Equal(messages(lines), []string{want}) {
				t.Errorf("%s: got %q, want %q", q, messages(lines), want)
			}
		}
	})
}

func TestTailHasNoHoles(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 4, Gateways: 2})
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Patience)
	defer cancel()
	cluster.Save(numbered("tail", -1, 1, tick)...) // before the tail, so never shown

	// The tail starts on the gateway that will die. Lines are saved through the other.
	const perStep = 40
	save := func(step int, at time.Time) {
		for i := 0; i < perStep; i += 5 {
			cluster.Save(numbered("tail", step*perStep+i, 5, at)...)
		}
	}
	steps := []func(){
		func() { save(0, tick) },
		func() { save(1, tick) },                    // ties with what was shown
		func() { save(2, tick.Add(-48*time.Hour)) }, // late
		func() { cluster.Gateways[1].Kill(); save(3, tick) },
		func() { cluster.Nodes[0].Kill(); save(4, tick) },
		func() { cluster.Save(numbered("tail", 5*perStep, 1, tick)...) }, // any repeat has come by now
	}
	seen := map[string]bool{}
	step := 0
	err := newClient(t, cluster.Gateways[1].URL, cluster.URL()).Tail(ctx, client.TailRequest{Query: "topic:tail"}, func(round client.Round) error {
		for _, line := range round.Lines {
			if seen[line.Message] || line.Message == "-1" {
				t.Errorf("line %s is repeated, or older than the tail", line.Message)
			}
			seen[line.Message] = true
		}
		if len(round.Gaps) > 0 {
			return fmt.Errorf("gaps: %v", round.Gaps)
		}
		switch {
		case len(seen) > 5*perStep:
			cancel()
		case len(seen) == step*perStep:
			steps[step]()
			step++
		}
		return nil
	})
	if len(seen) != 5*perStep+1 {
		t.Errorf("saw %d lines of %d, and ended with: %v", len(seen), 5*perStep+1, err)
	}
}
