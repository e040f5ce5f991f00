package syntax

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestAClickMakesNoAmbiguousQuery(t *testing.T) {
	for _, source := range []string{`user:CORP\`, `* | json | where user:CORP\`} {
		narrowed, err := MustParse(source).Narrow("host:=a")
		if err == nil {
			err = MustParse(narrowed).RefuseAmbiguous()
		}
		if err != nil {
			t.Errorf("%s becomes %s: %v", source, narrowed, err)
		}
	}
}

func TestALongValuesRowHasAnExactQuery(t *testing.T) {
	for _, length := range []int{100, 300, 2040, 8000} {
		stem := strings.Repeat("ab]^ -/", length/7)
		value := stem + "\u00e9"
		found, err := MustParse("* | stats count() by tag").LinesOfRow(map[string]string{"tag": value}, "", false)
		if err != nil || found.Exact.Query == "" || found.Caveat != "" {
			t.Fatalf("a value of %d bytes has no exact query: %v", length, err)
		}
		for i, other := range []string{value, `["` + value + `"]`, stem + "e\u0301", value + "a"} {
			finds := func(source string) bool {
				return MustParse(source).Match(&line.Record{Fields: []line.Field{{Name: "tag", Value: other}}})
			}
			if own := other == value; finds(found.Exact.Query) != own || finds(found.Query) != own && !finds(found.Exact.Strays) {
				t.Errorf("the row of a value of %d bytes is wrong about its variant %d", length, i)
			}
		}
	}
}

func TestARowWithNoExactQuerySaysSo(t *testing.T) {
	found, err := MustParse("/a{990}b{990}/ | stats count() by tag").LinesOfRow(map[string]string{"tag": strings.Repeat("c", 50)}, "", false)
	if err != nil || found.Exact.Query != "" || found.Caveat != caveatWider {
		t.Errorf("%+v, %v", found, err)
	}
}

// No filter tells the text [7]] from 7 in a subquery, nor the array ["a","b"] from a in a function's result.
func TestARowThatNoFilterTellsFromAnArraySaysSo(t *testing.T) {
	for source, by := range map[string]map[string]string{
		"* | stats count() as n by tag | where n:=2 | stats sum(n)":                  nil,
		"* | stats count() as n by tag | where n:=2 | fields tag, n | stats sum(n)":  nil,
		"* | stats first(tag) as t by host | stats count() by t":                     {"t": "a"},
		"* | stats last(tag) as t by host | rename t as u | stats count() by u":      {"u": "a"},
		"* | stats values(size) as v by host | stats count() by bin(v, 10) as sizes": {},
	} {
		found, err := MustParse(source).LinesOfRow(by, "", false)
		if err != nil || found.Caveat != caveatOther && (by != nil || found.Exact.Caveat != caveatOther) {
			t.Errorf("%s: %+v, %v", source, found, err)
		}
	}
}

func TestTheColumnThatCountsARowsLines(t *testing.T) {
	for _, test := range []struct{ stages, column, want string }{
		{"stats avg(took), count() by host", "avg(took)", "count()"},
		{"stats avg(took) by host", "", ""},
		{"stats count() if (level:error) as bad, count() as all", "", "all"},
		{"stats count() if (level:error) as bad, count() as all", "bad", "bad"},
		{"stats count() as all, avg(took) if (level:error) as slow", "slow", ""},
		{"stats count() as n | rename n as m", "", "m"},
		{"stats count() as n | math n * 2 as n", "", ""},
		{"stats count() as n, avg(took) as a by host | fields host, a", "", ""},
		{"stats count() as n by host | stats count() as hosts, sum(n) as lines", "hosts", "lines"},
		{"stats count() as n by host | stats count() as n", "", ""},
	} {
		found, err := MustParse("* | "+test.stages).LinesOfRow(nil, test.column, false)
		if err != nil || found.Count != test.want {
			t.Errorf("%s, in %q: the count is in %q, want %q (%v)", test.stages, test.column, found.Count, test.want, err)
		}
	}
}
