package parse_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

func TestALongIndentedListIsItsRecords(t *testing.T) {
	const records = 120
	members := func(indent string, n int) string {
		text := fmt.Sprintf("\n\"eventTime\": %q,\n\"list\": [ {\n  \"k\": 1\n}, {\n  \"k\": 2\n} ],\n\"pad\": %q,\n\"n\": %d", at, strings.Repeat("x", 20_000), n)
		return strings.ReplaceAll(text, "\n", "\n"+indent)
	}
	for name, c := range map[string]struct {
		open, indent, between, close string
		others                       []string
	}{
		"jq":           {"{\n  \"Records\": [\n    {", "      ", "\n    },\n    {", "\n    }\n  ]\n}", nil},
		"tabs":         {"{\n\t\"Records\": [\n\t\t{", "\t\t\t", "\n\t\t},\n\t\t{", "\n\t\t}\n\t]\n}", nil},
		"Jackson":      {"{\n  \"Records\" : [ {", "    ", "\n  }, {", "\n  } ]\n}", nil},
		"odd name":     {"{\n  \"a \\\"b\\\"\" : [ {", "    ", "\n  }, {", "\n  } ]\n}", nil},
		"bare Jackson": {"[ {", "  ", "\n}, {", "\n} ]", nil},
		"bare":         {"[{", "  ", "\n},{", "\n}]", nil},
		"other members": {"{\n  \"a\": [\n    {}\n  ],\n  \"events\": [\n    {", "      ", "\n    },\n    {", "\n    }\n  ],\n  \"next\": 7\n}",
			[]string{"{\n  \"a\": [\n    {}\n  ],\n  \"events\": [", `  "next": 7`}},
	} {
		var all []string
		for n := range records {
			all = append(all, members(c.indent, n))
		}
		text := c.open + strings.Join(all, c.between) + c.close + "\n}\n}, {\nlast"
		for _, step := range []int{len(text), 300_001} {
			n, others := 0, []string(nil)
			for _, r := range convertWith(t, &parse.Parser{Zone: time.UTC, Join: true, Records: []string{`a "b"`, "events"}}, text, step) {
				if got, _ := r.Field("n"); got == strconv.Itoa(n) && len(r.Fields) == 4 && r.Time == 1799143200e9 {
					n++
				} else {
					others = append(others, r.Message)
				}
			}
			if want := append(c.others, "}", "}, {", "last"); n != records || !slices.Equal(others, want) {
				t.Errorf("%s, %d bytes at a time: %d records, and %d other lines: %.40q", name, step, n, len(others), others[:min(len(others), 6)])
			}
		}
	}
}

func TestALongPrintedListLendsNoTime(t *testing.T) {
	t.Parallel()
	order := fmt.Sprintf("    {\n      \"date\": %q,\n      \"pad\": %q\n    }", at, strings.Repeat("x", 20_000))
	text := "{\n  \"orders\": [\n" + strings.Repeat(order+",\n", 99) + order + "\n  ]\n}\n"
	lines := convert(t, text, 300_001)
	if len(lines) != 101 || !strings.Contains(lines[0].Message, "orders") {
		t.Fatalf("%d lines, from %.40q", len(lines), lines[0].Message)
	}
	for n, l := range lines {
		if got := time.Unix(0, l.Time).UTC().Format(time.RFC3339); got != now {
			t.Fatalf("line %d is at %s", n, got)
		}
	}
}

func TestALongObjectIsNotCutAtAListThatHasEnded(t *testing.T) {
	text := "{\n  \"tags\": [\n    {\"k\": 1}\n  ],\n  \"a\": \"" + strings.Repeat("x", 1<<20) + "\"\n}"
	var whole strings.Builder
	for _, r := range convert(t, text, len(text)) {
		whole.WriteString(r.Message)
	}
	if got := whole.String(); got != strings.TrimSuffix(text, "\n}")+"}" {
		t.Errorf("got %.80q", got)
	}
}
