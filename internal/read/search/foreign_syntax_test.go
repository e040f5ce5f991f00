package search_test

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func expectFoundOrRefused(t *testing.T, query string) {
	t.Helper()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "host": "web-17", "message": "declined", "user": map[string]any{"id": 42, "name": "ann"}})
	if got := c.Run("count", "--timeout", "1m", query); got.Stdout == "0\n" {
		t.Errorf("%+v", got)
	}
}

func TestPastedJSONFindsItsRecord(t *testing.T) {
	known.Bug(t, "bug-pasted-record-misses-its-line.md", func(t *testing.T) {
		expectFoundOrRefused(t, `{"id":42,"name":"ann"}`)
	})
}

func TestLucenesBackslashesFindTheirValue(t *testing.T) {
	known.Bug(t, "bug-lucene-backslashes-find-nothing.md", func(t *testing.T) {
		expectFoundOrRefused(t, `host:web\-17`)
	})
}
