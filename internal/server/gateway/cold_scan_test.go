package gateway_test

import (
	"errors"
	"os"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func startWithThreeColdSegments(t *testing.T) *archived {
	a := startArchived(t, clustertest.Options{Shards: 1}, "{default: {retention: off}}")
	for range 3 {
		a.save(1, 0)
		a.expect(0, "", "admin", "flush")
	}
	a.apply(0, "Applied", "datasets: {default: {retention: off, hot: 1s}}")
	a.awaitHotLines(0)
	return a
}

func TestAScanHasEveryLineAsFarAsItSaysThatItGot(t *testing.T) {
	a := startWithThreeColdSegments(t)
	request := client.SearchRequest{Query: "line", From: "1h", Order: "asc", Timeout: 8 * time.Second}
	a.check()
	all, _, err := a.Client().SearchAll(t.Context(), request)
	a.must(err)
	middle := all[linesPerRequest].Time
	segments := a.segmentsWithLines()
	a.Stop() // That empties the caches.

	a.must(errors.Join(os.Remove(segments[1]), syscall.Mkfifo(segments[1], 0o600))) // Opening a pipe hangs.
	a.Reopen()
	for order, want := range map[string]string{"asc": "from=" + middle.UTC().Format(time.RFC3339Nano), "desc": "to=" + middle.Add(1).UTC().Format(time.RFC3339Nano)} {
		request.Order = order
		lines, summary, err := a.Client().SearchAll(t.Context(), request)
		if err != nil || summary.Status != api.Partial || len(lines) != linesPerRequest || regexp.MustCompile(`\w+=\S+Z`).FindString(summary.Missing[0].Reason) != want {
			t.Errorf("%s: got %d lines, %+v, %v", order, len(lines), summary, err)
		}
	}
}
