package search_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

const stuckText, quotedStuckText = `host:"w-1"*0`, `host:"w-1"*"0"`

func TestStuckTextGetsAHintAndDeletesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	at := time.Now().Add(-time.Minute)
	c.Save(clustertest.Record{"time": at, "host": "w-11", "message": "exit 0"})
	if got := c.Run("admin", "delete", stuckText, "--from", "1h", "--yes"); got.Code == 0 || !strings.Contains(got.Stderr, quotedStuckText) {
		t.Errorf("delete: %+v", got)
	}
	if got := c.Run("count", "--timeout", "1m", stuckText); got.Stdout != "1\n" || strings.Count(got.Stderr, quotedStuckText) != 1 {
		t.Errorf("count: %+v", got)
	}
	if got := c.Run("count", "--timeout", "1m", quotedStuckText); got.Stdout != "0\n" {
		t.Errorf("count, as hinted: %+v", got)
	}
}

func TestANewSearchWithStuckTextIsRefused(t *testing.T) {
	known.Bug(t, "bug-stuck-text-is-another-term.md", func(t *testing.T) {
		c := clustertest.Start(t, clustertest.Options{Shards: 1})
		if got := c.Run("count", "--timeout", "1m", stuckText); !strings.Contains(got.Stderr, "column 12") {
			t.Errorf("%+v", got)
		}
	})
}
