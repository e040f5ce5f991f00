package segment

import (
	"fmt"
	"maps"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// A group's pattern does not settle the template of a line with a word in a slot, or with no message.
func TestTemplatesOfGroupsAreThoseOfTheirLines(t *testing.T) {
	t.Parallel()
	record := func(i int) line.Record {
		switch i % 4 {
		case 0:
			return line.Record{Fields: []line.Field{{Name: []string{"event", "what"}[i/4%2], Value: fmt.Sprintf("user %d left", i)}}}
		case 1:
			return line.Record{Message: fmt.Sprintf("node%d.%s", i, []string{"dead", "beef", "faded"}[i%3])}
		}
		return line.Record{Message: fmt.Sprintf("member %d %s", i, []string{"added", "DEAD", "cafe", "17", "dead", "s3UploadFailed", "Error404"}[i%7])}
	}
	const lines = 6000
	want := map[string]uint64{}
	for i := range lines {
		want[string(query.AppendTemplate(nil, new(record(i))))]++
	}
	table := tableOf(t, lines, record)
	for name, s := range map[string]Source{"memtable": table, "sealed": segmentOf(t, table)} {
		counts := &TemplateCounts{TemplateQuestion: TemplateQuestion{Width: 1}}
		if err := finish(s.Count(NewPlan(syntax.MustParse("*").Plan), 0, 1, &Counts{Templates: counts})); err != nil {
			t.Fatal(err)
		}
		got := map[string]uint64{}
		for text, cells := range counts.Rows {
			got[text] = cells[0]
		}
		if !maps.Equal(got, want) || len(got) != 11 {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
		for text, n := range want {
			for _, q := range []string{query.SpellPattern(text), "| size | where " + query.SpellPattern(text)} {
				if got := countOf(t, s, q); got != n {
					t.Errorf("%s: %s counts %d lines, want %d", name, q, got, n)
				}
			}
		}
	}
}
