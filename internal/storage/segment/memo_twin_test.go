package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

func TestAPlanBorrowsItsTwinsMatchesForAnyRange(t *testing.T) {
	t.Parallel()
	const lines, every = 20_000, 7
	memtable := tableOf(t, lines, func(i int) line.Record { return line.Record{Time: int64(i), Message: fmt.Sprint("kind", i%every)} })
	q := &query.Plan{Filter: query.NewText("", "kind0", true, true)}
	check := func(s Source, p *Plan, from, to int64) {
		t.Helper()
		found, err := scanAll(t, s.Scan(p, Range{After: line.FirstKey(from), Before: line.FirstKey(to)}, false), false)
		if want := int((to+every-1)/every - (from+every-1)/every); err != nil || len(found) != want {
			t.Fatalf("from %d to %d: got %d lines, want %d (%v)", from, to, len(found), want, err)
		}
	}
	for _, s := range []Source{memtable, segmentOf(t, memtable)} {
		for range 50 {
			twins := [2]*Plan{NewPlan(q), NewPlan(q)}
			twins[0].ShareMatches(twins[1])
			for i := range 4 {
				from := rand.Int64N(lines)
				check(s, twins[i%2], from, from+1+rand.Int64N(lines-from)>>rand.IntN(10))
			}
		}
		searched, unable := NewPlan(q), NewPlan(q)
		searched.ShareMatches(unable)
		unable.root = newNode(query.Negate(query.Everything()))
		check(s, searched, 0, lines)
		check(s, unable, 0, lines)
		check(s, searched, 0, lines) // That keeps it alive.
	}
}
