package segment

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// Searches list a large memory table's words a little at a time. The later lines here have more words than it lists.
func TestCommonWordsInALargeMemoryTable(t *testing.T) {
	t.Parallel()
	r := querytest.NewRandom(1)
	words := []string{"order", "Failed", "for", "in", "ms", "1", "19", "182", "v2", "é", `a\nin`, "\x1b[1mfor", `["in"]`, "-", "."}
	records := make([]line.Record, 9000)
	for i := range records {
		text := func() string {
			var parts []string
			for range 1 + r.IntN(12) {
				parts = append(parts, []string{words[r.IntN(len(words))], r.Letters("ghijkl", 1+i/1500)}[r.IntN(2)])
			}
			return strings.Join(parts, []string{" ", " ", "-", ""}[r.IntN(4)])
		}
		records[i] = line.Record{Message: text(), Fields: []line.Field{{Name: "note", Value: text()}}}
	}
	table := tableOf(t, len(records), func(i int) line.Record { return records[i] })
	for range 150 {
		from := strings.Fields(records[r.IntN(len(records))].Message)
		from = from[r.IntN(len(from)):]
		text := query.Quote(strings.Join(from[:min(len(from), 1+r.IntN(3)/2)], " "))
		source := fmt.Sprintf([]string{"%s", "%s", "note:%s", "note:=%s", "%s*", "in %s", "NOT %s"}[r.IntN(7)], text)
		q, err := syntax.Parse(source)
		if err != nil {
			continue // The text has no word.
		}
		var want uint64
		for i := range records {
			if q.Filter.Match(&records[i]) {
				want++
			}
		}
		if got := countOf(t, table, source); got != want {
			t.Errorf("query %s: %d lines, want %d", source, got, want)
		}
	}
}
