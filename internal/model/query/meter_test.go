package query_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

func TestOneLongValueIsMatchedInPieces(t *testing.T) {
	long := strings.Repeat("a", 20_000)
	// An automaton would need a state for each arrangement of the last hundred letters.
	mixed := querytest.NewRandom(1).Letters("ab", 20_000)
	for _, c := range []struct{ query, value string }{
		{`/a[a-z]{100}[#%]/`, mixed},
		{`/a[a-z]{100}[#%]/`, mixed + long[:101] + "#"},
		{`/a[a-z]{100}\b.é$/`, mixed + long[:101] + "\xffé"},
		{`/[a-z]{100}[#%]/`, strings.Repeat(long, 100)},
		{`*` + long[:100] + "b" + long[:150] + `*`, long},
		{`*é` + long[:200] + `*`, strings.Repeat("é", 400_000)},
		{`*é` + long[:200] + `*`, strings.Repeat("e\u0301\u0323", 20_000)}, // Marks that need sorting are the slowest to fold.
		{strings.Repeat("1", 200), strings.Repeat("1", 20_000)},
	} {
		pauses, leaf := 0, syntax.MustParse(c.query).Filter
		got := leaf.MatchMetered(c.value, &query.Meter{Pause: func() error { pauses++; return nil }})
		if got != leaf.MatchValue(c.value) || pauses < 20 {
			t.Errorf("%.30s: %v after %d pauses", c.query, got, pauses)
		}
	}
}

func TestCatchLetsOtherPanicsBy(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the panic was lost")
		}
	}()
	var err error
	defer query.Catch(&err)
	panic(errors.New("a bug"))
}
