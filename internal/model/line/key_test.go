package line_test

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestIDsCompareAsTheirText(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Make[line.ID]().Draw(t, "a"), rapid.Make[line.ID]().Draw(t, "b")
		copy(b.Batch[:rapid.IntRange(0, len(b.Batch)).Draw(t, "shared")], a.Batch[:])
		if got, want := strings.Compare(a.String(), b.String()), a.Compare(b); got != want {
			t.Fatalf("text compares %d, IDs %d", got, want)
		}
		if parsed, err := line.ParseID(a.String()); err != nil || parsed != a {
			t.Fatalf("parsed %v, %v", parsed, err)
		}
		key := line.Key{Time: rapid.Int64().Draw(t, "time"), ID: a}
		if got := line.KeyFromBytes(key.AppendBytes(nil)); got != key {
			t.Fatalf("key came back as %v", got)
		}
	})
}
