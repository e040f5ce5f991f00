package syntax

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestStagesMakeAndTestFields(t *testing.T) {
	for _, c := range []struct{ query, message, want string }{
		{`| extract /order (?P<order>\S+)/`, "order 88-4123 failed", "[{f k=1} {order 88-4123}]"},
		{`* | extract /GET /api/(?P<p>\w+)/ (?P<no>x)?/`, "GET /api/cart/ 200", "[{f k=1} {p cart}]"},
		{`* | extract /(?P<f>a|b)/`, "\x1b[31mb\x1b[0m", "[{f b}]"},
		{`* | extract /=(?P<v>\d)/ from f | where v:1`, "", "[{f k=1} {v 1}]"},
		{`* | extract /(?P<v>\d)/`, "none", "[{f k=1}]"},
		{`* | json`, `got {"a":{"b":1.50},"c":"x\ny","d":null,"e":[1],"time":2} back`, "[{f k=1} {a.b 1.50} {c x\ny} {e [1]} {time_extracted 2}]"},
		{`* | json`, `{"a":1,"b":`, "[{f k=1}]"},
		{`* | logfmt`, `done a=1 in b="x y=2" c=`, "[{f k=1} {a 1} {b x y=2} {c }]"},
		{`* | logfmt f | where k>0 -k:2`, "", "[{f k=1} {k 1}]"},
		{`* | where k:1 | logfmt f`, "", "no match"},
		{`* | logfmt f | where (k:2 OR k:3)`, "", "no match"},
		{`* | logfmt`, `f=2 level=warning user='ann lee' a=1 a=2`, `[{f k=1} {f_extracted 2} {level warn} {user ann lee} {a ["1","2"]}]`},
		{`* | logfmt`, `done f="k=1", total=30, n=2`, "[{f k=1} {total 30} {n 2}]"},
		{`* | json | where f:="k=1"`, `{"f":"other","e":{}}`, "[{f k=1} {f_extracted other} {e {}}]"},
		{`* | extract /(?P<level>\w+)/`, "WARNING: low", "[{f k=1} {level warn}]"},
		{`* | size`, "héllo", "[{f k=1} {line_bytes 10}]"},
		{`* | logfmt f | size | where line_bytes:4`, "", "[{f k=1} {k 1} {line_bytes 4}]"},
		{`* | size | where line_bytes>4`, "", "no match"},
		{`* | logfmt | math a + b * 2 as c, round(-c / 4) as d, a / 0 as f`, "a=1 b=2.5", "[{a 1} {b 2.5} {c 6} {d -2}]"},
		{`* | logfmt | math took * 1000 - 1m30s as ms, "x-y" + 1e3 as z | fields ms, z, time`, "took=1.5s x-y=1", "[{ms 1410} {z 1001}]"},
		{`* | logfmt | math b - a as took | fields took`, "a=2027-01-05T10:00:00.001Z b=2027-01-05T11:00:00.004+01:00", "[{took 0.003}]"},
		{`* | logfmt | rename a as f, none as b, sev as level`, "a=1 b=2 sev=WARNING", "[{f 1} {b 2} {level warn}]"},
		{`"a | json" /x | json y|a/`, "a | json", "[{f k=1}]"},
		{`a | jsonl`, "a | jsonl", "[{f k=1}]"},
	} {
		q, err := Parse(c.query)
		if err != nil {
			t.Errorf("%s: %v", c.query, err)
			continue
		}
		r, got := line.Record{Message: c.message, Fields: []line.Field{{Name: "f", Value: "k=1"}}}, "no match"
		if q.Match(&r) && q.NewPipeline(nil).Run(&r) {
			got = fmt.Sprint(r.Fields)
		}
		if got != c.want {
			t.Errorf("%s on %q: got %q, want %q", c.query, c.message, got, c.want)
		}
	}
}

func TestStatsStage(t *testing.T) {
	q := MustParse(`level:error | stats count(), P99.9(took_ms) as slow,distinct("user name") by service, k8s.pod | top 10`)
	want := `stats count(), p99.9(took_ms) as slow, distinct("user name") by service, k8s.pod 10`
	leading, _ := q.Leading()
	if got := fmt.Sprint(q.Aggregate, leading); got != want {
		t.Errorf("got %s", got)
	}
	narrowed, err := MustParse("a | json | stats count()").Where("b:1")
	if narrowed != "a | json | where b:1 | stats count()" || err != nil {
		t.Errorf("%q, %v", narrowed, err)
	}
}

func TestBadStages(t *testing.T) {
	for source, want := range map[string]string{
		"a | stats":                         "expected a function",
		"a | stats count":                   "parentheses",
		"a | stats count() by":              "expected a name",
		"a | stats count() by a b":          "expected a comma",
		"a | stats count() by time":         "give a step",
		"a | stats count(), count()":        "rename one",
		"a | stats count() | json":          "cannot follow stats",
		"a | stats count() | sort":          `expected "by"`,
		"a | stats count() | top 0":         "from 1 to",
		"a | stats median(x)":               "no function median",
		"a | stats count(x)":                "takes no field",
		"a | stats sum()":                   "needs a field",
		"a | top 5":                         "comes after stats",
		"a | extract order":                 "between slashes",
		"a | extract /(x)/":                 "no named group",
		"a | extract /(?P<time>x)/":         "cannot be named",
		"a | size message":                  "expected the end",
		"a | where":                         "expected something",
		"a | where b)":                      "closes nothing",
		"(a | json )":                       "never closed",
		"a |json":                           "space on each side",
		"a" + strings.Repeat(" | json", 33): "32 stages",
	} {
		if _, err := Parse(source); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", source, err)
		}
	}
}

func TestMakingKeepsOnlyTheStagesThatMakeFields(t *testing.T) {
	q := MustParse(`a | extract /(?P<n>\d+) \| x/ from b | where n>1 | size | stats count() by n`)
	if got, want := q.Making("n"), `* | extract /(?P<n>\d+) \| x/ from b | size`; got != want || q.Making("host") != "" {
		t.Errorf("got %q and %q", got, q.Making("host"))
	}
}

func TestLogfmtValuesEndWithTheirLineAndIgnoreColours(t *testing.T) {
	q := MustParse(`* | logfmt | where "took"==250`)
	for _, message := range []string{"took=250\njava.lang.Error: x", "took=250\r\n", "a=1\rtook=\"250\"\nat x", "took=\"250\"\r\n", "\x1b[31mtook\x1b[0m=250"} {
		if !q.Match(&line.Record{Message: message}) {
			t.Errorf("%q has no such field", message)
		}
	}
}
