package search

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
)

func TestLevelsThatDifferInLetterCaseAreOneGroup(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	records := func(repeats int) (all []line.Record) {
		for i := range 5 * repeats {
			level := []string{"ERROR", "error", "Error", "INFO", "CAF\xc9"}[i%5]
			all = append(all, line.Record{Time: at(i % 2000), Message: level, Fields: fieldsOf("kind", level, "level", level)})
		}
		return all
	}
	r.save(records(500), 0, 0)  // sealed
	r.save(records(3), 1, 1)    // in the log
	r.save(records(1), 0, 0, 1) // diverted too
	want := map[string]int64{"error": 3 * 504, "info": 504, "CAF\ufffd": 504}

	for _, step := range []string{"", "1h"} {
		for _, q := range []string{"*", "* | extract /(?P<level>^E.*|^INFO)/"} {
			c, got := r.count("q", q, "by", "level", "step", step), map[string]int64{}
			for _, b := range c.Buckets {
				got[*b.Value] = b.Count
			}
			if !maps.Equal(got, want) || len(c.Buckets) != len(want) {
				t.Errorf("count of %s with step %q: %v", q, step, got)
			}
			for _, functions := range []string{"count()", "count(), distinct(kind)"} {
				clear(got)
				for _, row := range r.stats("q", q+" | stats "+functions+" by level", "step", step).Rows {
					got[row.By["level"]] = int64(*row.Values["count()"])
				}
				if !maps.Equal(got, want) {
					t.Errorf("%s of %s with step %q: %v", functions, q, step, got)
				}
			}
		}
	}
	if c := r.count("by", "kind"); len(c.Buckets) != 5 {
		t.Errorf("another field lost its letter case: %v", cells(c))
	}
}

// So many levels take a second pass, which asks the nodes for the leading values by name.
func TestLevelsAreOneGroupAmongManyValues(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 4, config: Config{MemoryBytes: firstCountBytes}})
	for shard, common := range []string{"ERROR", "error", "Error", "ERROR"} {
		var records []line.Record
		for i := range 6000 {
			level := fmt.Sprint(shard, i, strings.Repeat("X", 250))
			if i < 30 {
				level = common
			}
			records = append(records, line.Record{Time: at(i), Fields: fieldsOf("level", level)})
		}
		r.save(records, shard, shard)
	}
	c := r.count("by", "level")
	if first := c.Buckets[0]; c.Summary.Status != api.Complete || c.Total != 24_000 || *first.Value != "error" || first.Count != 120 {
		t.Errorf("%.20s leads with %d of %d lines: %+v", *first.Value, first.Count, c.Total, c.Summary)
	}
}

func TestALevelIsFoundUnderTheNameThatItWasSentWith(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1})
	var records []line.Record
	for i, fields := range [][]line.Field{
		fieldsOf("level", "fatal", "severity", "CRITICAL"), fieldsOf("level", "fatal", "levelname", "critical"), fieldsOf("level", "fatal", "level_original", "critical"),
		fieldsOf("level", "fatal", "severity", "ALERT"), fieldsOf("level", "info", "severity", "critical"),
	} {
		records = append(records, line.Record{Time: at(i), Message: "m", Fields: fields})
	}
	r.save(records, 0, 0)
	for q, want := range map[string]int64{
		"level:critical": 3, "level=critical": 3, "* | where level:critical": 3, "NOT level:critical": 2, "level:(alert OR critical)": 4, "level:notice": 0,
		strings.Repeat("level:alert ", 200): 1,
	} {
		if c := r.count("q", q, "timeout", "1m"); c.Total != want {
			t.Errorf("%.40s counts %d lines, want %d", q, c.Total, want)
		}
	}
}
