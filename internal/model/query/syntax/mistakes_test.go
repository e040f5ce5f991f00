package syntax

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

func checkMistakes(t *testing.T, judge func(*Query) error, cases map[string]string) {
	t.Helper()
	for marked, advice := range cases {
		q, err := Parse(strings.Replace(marked, "^", "", 1))
		if err == nil {
			err = judge(q)
		}
		if bad, ok := errors.AsType[*Error](err); !ok || bad.Offset != strings.Index(marked, "^") || !strings.Contains(bad.Message, advice) {
			t.Errorf("%s: %v", marked, err)
		}
	}
}

// In each query, ^ marks the place of the mistake.
func TestAMistakeInAStageHasItsPlace(t *testing.T) {
	const rows = "* | stats count() as n, p99(took) by host | "
	checkMistakes(t, (*Query).RefuseSteps, map[string]string{
		`* | math a + ^as b`:                    "expected a field",
		`* | math ^(a + b as c`:                 "closes this",
		`* | math a ^% 2 as c`:                  `expected "as"`,
		`* | math ^sqrt(a) as c`:                "round, floor and abs",
		`* | math round(a^, 2) as c`:            "round(x * 100) / 100",
		`* | math ^1d * 2 as c`:                 "no duration",
		`* | math a as ^time`:                   "named time",
		`* | math ^time - 1 as c`:               "not a field",
		`* | math a as b ^c`:                    "expected a comma",
		`* | fields a, ^a`:                      "twice",
		`* | fields a | sort by ^b`:             "has dropped b",
		`* | rename ^message as m`:              "extract",
		`* | json | sort by ^-a`:                "write desc",
		`* | json | sort by a ^b`:               "expected a comma",
		`* | limit ^10001`:                      "1 to 10000",
		`* | limit ^0`:                          "1 to 10000",
		`* | limit 5 ^per step`:                 "after stats",
		rows + `limit 5 ^per host`:              "only per step",
		`* | limit 5 ^| where a`:                "before the limit",
		`* | limit 5 ^| sort by a`:              "before the limit",
		`* | sort by a ^| stats rate()`:         "go after it",
		rows + `where ^m:>1`:                    "they have host, n, p99(took)",
		rows + `where ^m>1`:                     "no column m",
		rows + `where ^n > host`:                "| math",
		rows + `sort by ^took`:                  "no column took",
		rows + `math n as ^host`:                "another name",
		rows + `rename n as ^host`:              "already",
		rows + `fields n | stats sum(^host)`:    "no column host",
		rows + `fields host ^| top 1`:           "dropped them all",
		rows + `where n:>1 ^| top 1`:            "straight after",
		rows + `limit 1 ^| stats first(n)`:      "first stats",
		`* | stats max(v) as v by v ^| limit 1`: "two things",
		`* | stats count() if ^level:error`:     "in parentheses",
		`* | stats count() if ^(a | json)`:      "no stages",
		`* | stats ^sum(time)`:                  "min(time)",
		`* | stats ^rate(a)`:                    "takes no field",
		`* | stats count() by bin(^a)`:          "bin(took_ms, 100)",
		`* | stats count() by bin(a, ^0) as b`:  "above zero",
		`* | stats count() by bin(^time, 1m)`:   "give a step",
		`id:in(level:error^)`:                   "fields trace_id",
		`id:in(a | fields b, c^)`:               "one field",
		`id:in^(a | fields b`:                   "never closed",
		`a:in(b:in(c:in(d:^in(* | fields d) | fields c) | fields b) | fields a)`: "3 subqueries",
		"* | math " + strings.Repeat("1+", maxFactors) + "^1 as a":               "may have 42",
	})
}

func TestADeleteRefusesStagesThatMakeNoSenseForIt(t *testing.T) {
	checkMistakes(t, (*Query).RefuseForDelete, map[string]string{
		`a ^| fields card`: "whole", `a ^| limit 5`: "limit", `a ^| sort by b`: "sort", `a | json ^| rename b as c`: "rename",
		`a ^| math b as c | where c:1`: "math", `a ^| stats count()`: "stats", `id:^in(a | fields id)`: "no subquery",
	})
}

// A long query is stored as it was typed, so it may have what has since become syntax.
func TestAStoredRuleKeepsItsMeaning(t *testing.T) {
	for _, text := range []string{`88-4123 | fields card`, `88-4123 | rename the_file as done`, `id:in(a=1)`} {
		q, err := ParseRule(text)
		if err != nil || q.HasStages() || !q.Match(&line.Record{Message: text}) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAPlanIsSpelledAsItReads(t *testing.T) {
	for _, source := range []string{
		`a | math -(b + 1s) * abs("c d") as e, 2 as f | rename e as "g h" | sort by "g h" desc, time | limit 5 | fields f`,
		`-id:in(a | sort by b | limit 3 | fields id) x:in(* | stats count() as n by y | where n>1 | fields y)`,
		`* | stats count() if (a OR b:1), first(c), min(time) by bin(d, 1s) as e | limit 2 per step | limit 3`,
		`* | stats count(), p99(b) by a | where count():>1 p99(b) > 2 | math p99(b)/count() as c | sort by p99(b) | stats sum(count()) if (c:>1) | top 1`,
	} {
		q, err := Parse(source)
		if err != nil {
			t.Errorf("%s: %v", source, err)
			continue
		}
		if again, err := Parse(q.String()); err != nil || again.String() != q.String() {
			t.Errorf("%s is spelled %s: %v", source, q.String(), err)
		}
	}
}

func TestTheListsHaveEveryStageAndFunction(t *testing.T) {
	var words []string
	for _, h := range Stages {
		words = append(words, h.Name)
		for on, before := range map[*bool]string{&h.OnLines: "* | ", &h.OnRows: "* | stats sum(a) as took, min(a) as bad, max(a) as all by host, service | "} {
			if _, err := Parse(before + h.Form); (err == nil) != *on {
				t.Errorf("%s: %v", before+h.Form, err)
			}
		}
	}
	if slices.Sort(words); !slices.Equal(words, slices.Sorted(maps.Keys(stages))) {
		t.Errorf("the list has %v", words)
	}
	_, known, _ := strings.Cut(agg.Check(query.Function{Name: "none"}).Error(), "there are ")
	known, _, _ = strings.Cut(known, ", and ")
	for name := range strings.SplitSeq(known, ", ") {
		if !slices.ContainsFunc(Functions, func(h Help) bool { return h.Name == name }) {
			t.Errorf("the list lacks %s", name)
		}
	}
}
