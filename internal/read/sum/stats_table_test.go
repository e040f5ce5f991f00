package sum

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// tableOfGroups returns an empty table, and cells for it. Each group has one long value of g, and the same few of v.
func tableOfGroups(t *testing.T, host *fakeHost, stages string, groups, valueBytes int) (*statsTable, *agg.Table) {
	job, err := host.newCall(t).newStatsJob(Question{Plan: syntax.MustParse("* | " + stages).Plan, Rows: MaxValues})
	if err != nil {
		t.Fatal(err)
	}
	cells := job.plan.NewTable()
	for i := range groups {
		value := &agg.Value{Text: fmt.Sprint(i*7919%groups, strings.Repeat("x", valueBytes))}
		cells.Add(cells.AddLines(string(agg.AppendKey(nil, value)), 0, 1), 0, value, 1)
	}
	return job.newTable(), cells
}

func TestTableStagesStopWhenTheyAreOverdue(t *testing.T) {
	formulas := strings.Repeat("c+c+c+c+c+c+c+c as m, ", 60) + "c as m"
	terms := strings.Repeat("g:*no*such* OR ", 500) + "c:1"
	for _, stages := range []string{
		"where " + terms, "rename v as w | where " + terms, "stats count() if (" + terms + ")", "top 500 | where " + terms,
		"limit 500" + strings.Repeat(" | math "+formulas, 10), "sort by g | limit 500 | where " + terms,
	} {
		table, cells := tableOfGroups(t, &fakeHost{late: true}, "stats distinct(v) as v, count() as c by g | "+stages, 300, 100)
		_ = table.add(cells) // The answer tells whether it gave up.
		if answer, err := table.answer(); err != nil || len(answer.Rows) > 0 || !table.call.hasGivenUp() {
			t.Errorf("%.40s ran to its end (%v)", stages, err)
		}
	}
}

func TestRankingByAListSpellsEachListOnce(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	const groups, valueBytes = 2000, 4000
	table, cells := tableOfGroups(t, new(fakeHost), "stats values(v) by g", groups, valueBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := table.add(cells)
	runtime.ReadMemStats(&after)
	if made := after.TotalAlloc - before.TotalAlloc; err != nil || made > 8*groups*valueBytes {
		t.Errorf("it made %d MiB (%v)", made>>20, err)
	}
}
