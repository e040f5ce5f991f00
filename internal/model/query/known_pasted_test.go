package query

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAPastedMinusFindsItsLineAfterAnyPunctuation(t *testing.T) {
	known.Bug(t, "bug-pasted-minus-after-punctuation.md", func(t *testing.T) {
		for _, c := range []struct{ pasted, message string }{
			{"-m 644", "ran `-m 644` ok"},
			{"-m 644", "ran “-m 644” ok"},
			{"-12", "balance $-12"},
			{"-12", "x/y 1/-12"},
		} {
			if !MustParse(c.pasted).Match(&line.Record{Message: c.message}) {
				t.Errorf("%s misses %q", c.pasted, c.message)
			}
		}
	})
}
