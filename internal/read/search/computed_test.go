package search

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestAComputedTimeComparesWithDurationsAndWithSeconds(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 1}, func(t *testing.T, r *rig) {
		var records []line.Record
		for i, ms := range []int{100, 400, 700, 1000, 1300} {
			records = append(records, line.Record{Time: at(1), Message: "1) 20 tests failed", Fields: fieldsOf("host", fmt.Sprint("h", i), "took", fmt.Sprint(ms, "ms"), "took_ms", fmt.Sprint(ms))})
		}
		r.save(records, 0, 0)
		for q, rows := range map[string]int{
			"stats p99(took) as p by host | where p>500ms":                                                 3,
			"stats p99(took) as p by host | where p>0.5":                                                   3,
			"stats avg(took) as p by host | where NOT p<500ms":                                             3,
			"stats max(took) by host | where max(took):[400ms TO 1s]":                                      3,
			"stats max(took) as p by host | where p:700ms":                                                 1,
			"stats max(took) as p by host | where p!=700ms":                                                4,
			"stats max(took) as p by host | rename p as q | fields host, q | where q>1s":                   1,
			"stats max(took) as p by host | stats count() if (p>1s) as n | where n=1":                      1,
			"stats max(took) as p by host | stats count() by p | where p>=1s":                              2,
			"stats max(took_ms) as p by host | math p * 1ms as s | where s>1s":                             1,
			"stats count() by bin(took, 500ms) as b | where b>=0.5":                                        2,
			"stats count() by bin(took, 0.5) as b | where b>=500ms":                                        2,
			"math took - 100ms as over | where over>1s | stats count() by host":                            1,
			"math took + 0 as t | stats first(t) as t by host | where t>1s":                                1,
			"stats first(took) as t by host | where t>1s":                                                  1,
			"stats sum(took) as s, count() as n by host | math s / n as m | where m>1s":                    1,
			"stats min(time) as a, max(time) as b by host | math b - a as d | where d<1s":                  5,
			"math 1 as took | fields host | extract /(?P<took>1)/ | where took>0s | stats count() by host": 0,

			`logfmt | where pattern("<#>) <#> tests failed") | stats count() by host`: 5,
		} {
			if got := r.stats("q", "* | "+q); len(got.Rows) != rows || len(got.Summary.Hints) > 0 {
				t.Errorf("%s: %d rows, want %d; hints %+v", q, len(got.Rows), rows, got.Summary.Hints)
			}
		}
		for _, q := range []string{
			"stats p99(took_ms) as p by host", "stats sum(took_ms) as s, count() as n | math s / n as p", "stats max(took) as s | math s * 1000 as p",
			"stats count() by took_ms | stats max(took_ms) as p", `extract /(?P<t>\d+)/ | stats count() by bin(t, 100) as p`,
		} {
			r.refuses("stats", "whose unit is not known", "q", "* | "+q+" | where p>500ms")
		}
		r.refuses("stats", "is a count", "q", "* | stats count() as n by host | where n>5m")
		if got := r.stats("q", "* | math took_ms - 100 as over | where over>1s | stats count()"); len(got.Summary.Hints) != 1 {
			t.Errorf("bare numbers were taken for seconds, with the hints %+v", got.Summary.Hints)
		}
	})
}

func TestAFilterAfterStatsFindsItsRowOrIsRefused(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 1}, func(t *testing.T, r *rig) {
		r.save([]line.Record{
			{Time: at(1), Message: "slow", Fields: fieldsOf("host", "a", "level", "fatal", "level_original", "critical", "took", "2s", "ms", "2000", "mixed", "3")},
			{Time: at(2), Message: "odd", Fields: fieldsOf("host", "b", "level", "info", "took", "-", "ms", "-", "mixed", "3s")},
		}, 0, 0)
		for q, reason := range map[string]string{
			"stats last(took) as t by host | where t>0.5":                                              "has durations, such as 2s",
			"where host:a | stats count() by took | where NOT took:[0 TO 1]":                           "has durations, such as 2s",
			"stats first(ms) as t by host | where t>500ms":                                             "whose unit is not known",
			"rename level_original as level | stats count() by level | where level:critical":           "level:fatal",
			"extract /(?P<level>critical)/ from level_original | where level:critical | stats count()": "level:fatal",
			"stats count() as a, max(ms) as b by host | where a!=b":                                    "two columns",
			"stats count(), max(ms) by host | where count() == max(ms)":                                "two",
			"stats first(took) as a, last(took) as b | stats count() if (a=b)":                         "two columns",
			"stats last(ms) as t by host | where host:=a t>500ms":                                      "whose unit is not known",
			"stats values(took) as t | where t>0.5":                                                    "has durations, such as 2s",
			"stats max(time) as t | where t>1":                                                         "has times",
			"stats last(took) as t by host | stats count() if (t>0.5)":                                 "has durations, such as 2s",
			"stats count() by level | where level:critical":                                            "level:fatal",
			"fields level | where level:critical | stats count()":                                      "level:fatal",
			"stats count() by level | stats count() if (level:notice)":                                 "level:info",
		} {
			r.refuses("stats", reason, "q", "* | "+q)
		}
		for q, rows := range map[string]int{
			"stats last(took) as t by host | where t>500ms":                                               1,
			"stats last(took) as t by host | where t>5s":                                                  0,
			"stats last(took) as t by host | where t>0.5 OR t>500ms":                                      1,
			"stats last(mixed) as t by host | where t>9s":                                                 0,
			"stats last(mixed) as t by host | where t>9":                                                  0,
			`stats count() as a by host | where host=a | stats count() as a, count() as b | where a!="b"`: 1,
			"stats last(ms) as t by host | where host:=c t>500ms":                                         0,
			"stats last(ms) as t by host | where host:=b OR t>500ms":                                      1,
			"stats last(ms) as t by host | where NOT (host:=a OR t>500ms)":                                1,
			"stats last(ms) as t by host | stats count() if (host:=c t>1s)":                               1,
			"stats max(time) as t | where -t:(>=0 OR <0 OR >=0s OR <0s)":                                  1,
			"extract /(?P<idle>0)/ from ms | stats last(idle) as t | where t>1s":                          0,
			"stats last(mixed) as t by host | where t>1s":                                                 1,
			"where host:b | stats last(took) as t | where t>1":                                            0,
			"stats max(time) as t | math t as t | where t>1":                                              1,
			"stats count() by level | where level:(critical OR fatal)":                                    1,
			"stats count() by level, level_original | where level:critical":                               1,
			"stats count() by level_original | rename level_original as level | where level:critical":     1,
		} {
			if got := r.stats("q", "* | "+q); len(got.Rows) != rows {
				t.Errorf("%s: %d rows, want %d", q, len(got.Rows), rows)
			}
		}
	})
}
