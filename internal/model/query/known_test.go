package query

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestHabitsThatLookLikePlainTextGetAHint(t *testing.T) {
	known.Bug(t, "bug-plain-looking-habits-get-no-hint.md", func(t *testing.T) {
		for _, source := range []string{
			`service in (cart)`, `service in [cart payments]`, `path contains api`, `level:"error,warn"`, `"slow","served"`, `level:(error)|(warn)`, `grep timeout`,
		} {
			if q, err := Parse(source); err == nil && q.Hints() == nil {
				t.Errorf("%s gets no hint and no refusal", source)
			}
		}
	})
}
