package search_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAnAmbiguousQueryIsRefusedWithOneThatFindsItsLine(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Shards: 1})
	c.Save(clustertest.Record{"time": time.Now().Add(-time.Minute), "host": "web-17", "message": "declined", "user": map[string]any{"id": 42, "name": "ann"}})
	for typed, offered := range map[string]string{
		`host:"web-"*7`:          `host:"web-"*"7"`,
		`host:web\-17`:           `host:"web-17"`,
		`{"user":{"id":42}}`:     `(user.id:"42" OR "{\"user\":{\"id\":42}}")`,
		`{"id":42,"name":"ann"}`: "ann",
	} {
		for _, command := range [][]string{{"count", typed}, {"saved", "add", "mine", typed}, {"admin", "delete", typed, "--from", "1h", "--yes"}} {
			if got := c.Run(command...); got.Code == 0 || !strings.Contains(got.Stderr, "bad query") || !strings.Contains(got.Stderr, offered) {
				t.Errorf("%q: %+v", command, got)
			}
		}
		if got := c.Run("count", "--timeout", "1m", offered); got.Stdout != "1\n" {
			t.Errorf("%s: %+v", offered, got)
		}
	}
}
