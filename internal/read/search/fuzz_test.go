package search

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
)

// A duration means what Go says it does, and never counts forward from now.
func FuzzTimes(f *testing.F) {
	for _, seed := range []string{"30m", "1.5w2d3h", "now", "2027-01-05T10:00:00.5+01:00", "9999-01-01T00:00:00Z"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		const now = 1_800_000_000e9
		at, err := parseTime("from", text, func() int64 { return now })
		d, relative := api.ParseDuration(text)
		if relative && (err != nil || at > now) {
			t.Fatalf("%q ago is %d, %v", text, at, err)
		}
		if want, err := time.ParseDuration(text); err == nil && relative && d != want {
			t.Fatalf("%q is read as %v", text, d)
		}
	})
}
