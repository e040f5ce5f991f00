package rules

import (
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
)

var card = Rule{Mask: `\b\d{16}\b`, With: new("[card]")}

func runOf(t rapid.TB, list ...Rule) *Run {
	program, err := Compile(list)
	if err != nil {
		t.Fatal(err)
	}
	return program.NewRun(noOrigins)
}

func record(message string, fields ...string) (r line.Record) {
	r.Message = message
	for pair := range slices.Chunk(fields, 2) {
		r.Fields = append(r.Fields, line.Field{Name: pair[0], Value: pair[1]})
	}
	return r
}

func TestMasks(t *testing.T) {
	const n, other = "4111111111111111", "5500000000000004"
	for name, c := range map[string][2]line.Record{
		"everywhere":      {record("a "+n+" b "+other, "k", n, "by."+n, "v"), record("a [card] b [card]", "k", "[card]", "by.[card]", "v")},
		"a longer number": {record(n + "1"), record(n + "1")},
		"names that meet": {record("", n, "a", other, "b"), record("", "[card]", "a", "[card]_2", "b")},
		"after a colour":  {record("\x1b[31m" + n + "\x1b[0m"), record("\x1b[31m[card]\x1b[0m")},
		"inside JSON":     {record("", "list", `["a\n`+n+`","b\u003d`+n+`"]`), record("", "list", `["a\n[card]","b\u003d[card]"]`)},
	} {
		got, before := c[0], slices.Clone(c[0].Fields)
		if runOf(t, card).Apply(&got); !reflect.DeepEqual(got, c[1]) || !slices.Equal(before, c[0].Fields) {
			t.Errorf("%s: got %+v, and the original has %q", name, got, c[0].Fields)
		}
	}
}

func TestAMaskReachesTheFieldsThatWereReadFromItsMatch(t *testing.T) {
	run := runOf(t, Rule{Mask: `password=\S+|token=\w+|"ssn": ?"[^"]*"|10\.0\.0\.\d+`, With: new("#")})
	for name, c := range map[string][2]line.Record{
		"a pair":          {record("n=2 password=2", "n", "2", "password", "2"), record("n=2 #", "n", "2", "password", "#")},
		"part of a value": {record("api_token=abc.d", "api_token", "abc.d"), record("api_#.d", "api_token", "#.d")},
		"nested JSON":     {record(`{"a":{"ssn": "12"}}`, "a.ssn", "12"), record(`{"a":{#}}`, "a.ssn", "#")},
		"an escape":       {record(`{"ssn":"1\u00262"}`, "ssn", "1&2"), record(`{#}`, "ssn", "#")},
		"a first escape":  {record(`{"ssn":"\u00262"}`, "ssn", "&2"), record(`{#}`, "ssn", "#")},
		"a repeat":        {record("token=a token=b", "token", `["a","b"]`), record("# #", "token", `["#","#"]`)},
		"found both ways": {record("ip=10.0.0.1:80", "ip", "10.0.0.1:80"), record("ip=#:80", "ip", "#:80")},
		"a namesake":      {record("host: 10.0.0.1", "host", "web"), record("host: #", "host", "web")},
	} {
		got := c[0]
		if run.Apply(&got); !reflect.DeepEqual(got, c[1]) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestRulesRunInOrder(t *testing.T) {
	run := runOf(t,
		Rule{Match: "path:=/healthz", Drop: true},
		Rule{Match: "service:=shop", Mask: `secret`},
		Rule{Match: "masked OR service:=payments", Dataset: "payments"},
		Rule{Match: "* | logfmt | where audit:=yes", Dataset: "audit"},
	)
	for _, c := range []struct {
		line line.Record
		want Fate
	}{
		{record("secret", "path", "/healthz", "service", "payments"), Fate{Dropped: true}},
		{record("secret", "service", "web"), Fate{}},
		{record("secret", "service", "shop"), Fate{Dataset: "payments"}},
		{record("audit=yes", "service", "payments"), Fate{Dataset: "audit"}},
	} {
		if got := run.Apply(&c.line); got != c.want {
			t.Errorf("%+v: got %+v", c.line, got)
		}
	}
	if !slices.Equal(run.Hits, []int{1, 1, 2, 1}) {
		t.Errorf("the hits are %v", run.Hits)
	}
}

func TestMasksAgreeWithPlainReplacement(t *testing.T) {
	expressions := []string{`\b\d{3}\b`, `(?i)AB+`, `^x`, `1$`, `é\w`, `[#]{2}`, `k=\S+`}
	text := rapid.StringOfN(rapid.RuneFrom([]rune("aAb12x =ké\n")), 0, 12, -1)
	gap := rapid.SampledFrom([]string{" ", "", "=", " k="})
	rapid.Check(t, func(t *rapid.T) {
		var list []Rule
		for _, expression := range rapid.SliceOfN(rapid.SampledFrom(expressions), 1, 4).Draw(t, "masks") {
			list = append(list, Rule{Mask: expression, With: new("#")})
		}
		run, values := runOf(t, list...), rapid.SliceOfN(text, 3, 3).Draw(t, "values")
		for range 20 {
			message, value := text.Draw(t, "message"), rapid.SampledFrom(values).Draw(t, "value")
			if rapid.Bool().Draw(t, "copied") {
				message += gap.Draw(t, "before") + value + gap.Draw(t, "after") + rapid.SampledFrom(values).Draw(t, "end")
			}
			lines := []line.Record{record(message), record("", "f", value), record(message, "f", value)}
			jointMessage, jointValue := message, value
			for _, rule := range list {
				re := regexp.MustCompile(rule.Mask)
				message, value = re.ReplaceAllString(message, "#"), re.ReplaceAllString(value, "#")
				jointMessage, jointValue = replaceWithCopies(re, jointMessage, jointValue)
			}
			want := []line.Record{record(message), record("", "f", value), record(jointMessage, "f", jointValue)}
			for i, got := range lines {
				if run.Apply(&got); !reflect.DeepEqual(got, want[i]) {
					t.Fatalf("got %+v, want %+v", got, want[i])
				}
			}
		}
	})
}

var endsInKey, smallNumber = regexp.MustCompile(`[\pL\d]\s*=\s*$`), regexp.MustCompile(`^\d{1,3}$`)

// replaceWithCopies is plain replacement in a message and in a field that it does not name, but for the value's copies.
// Those share the value's matches. The value shares theirs, unless it is a small number, or they follow another key or are pieces of a word.
func replaceWithCopies(re *regexp.Regexp, message, value string) (string, string) {
	inMessage, inValue := re.FindAllStringIndex(message, -1), re.FindAllStringIndex(value, -1)
	isBetween := func(at int, edges string) bool {
		isEdge := func(at int) bool {
			return at == 0 || at == len(message) || strings.ContainsAny(message[at-1:at+1], edges)
		}
		return isEdge(at) && isEdge(at+len(value))
	}
	var copies []int
	for at := range message {
		if value != "" && strings.HasPrefix(message[at:], value) && isBetween(at, " =#\n") {
			copies = append(copies, at)
			for _, s := range inValue {
				inMessage = append(inMessage, []int{at + s[0], at + s[1]})
			}
		}
	}
	for _, at := range copies {
		if smallNumber.MatchString(value) || endsInKey.MatchString(message[:at]) || !isBetween(at, " =\n") {
			continue
		}
		for _, s := range inMessage {
			if start, end := max(s[0]-at, 0), min(s[1]-at, len(value)); start < end {
				inValue = append(inValue, []int{start, end})
			}
		}
	}
	return replaceSpans(message, inMessage), replaceSpans(value, inValue)
}

// replaceSpans writes one # for spans that overlap.
func replaceSpans(text string, spans [][]int) string {
	slices.SortFunc(spans, slices.Compare)
	var masked strings.Builder
	end := 0
	for _, s := range spans {
		if s[0] >= end {
			masked.WriteString(text[end:s[0]] + "#")
		}
		end = max(end, s[1])
	}
	return masked.String() + text[end:]
}

func TestAMaskCoversBothCopiesAlike(t *testing.T) {
	for mask, c := range map[string]struct{ message, value, wantMessage, wantValue string }{
		`1$`:      {"1 ", "1", "# ", "#"},
		`^x`:      {"a xb", "xb", "a #b", "#b"},
		`(?i)AB+`: {"x abb 2", "abb", "x # 2", "#"},
		`pin \w+`: {"pin ab", "ab", "#", "#"},
		`é\w`:     {"a b", "b", "a b", "b"},
	} {
		got := record(c.message, "f", c.value)
		if runOf(t, Rule{Mask: mask, With: new("#")}).Apply(&got); !reflect.DeepEqual(got, record(c.wantMessage, "f", c.wantValue)) {
			t.Errorf("%s: got %+v", mask, got)
		}
	}
}

func TestAMaskedLineStaysWithinItsLimits(t *testing.T) {
	for _, size := range []int{1000, line.MaxLineBytes} {
		r := record(strings.Repeat("x", size))
		runOf(t, Rule{Mask: "x"}).Apply(&r)
		if r.Size() > min(2*size+growthBytes, line.MaxLineBytes) || strings.Contains(r.Message, "x") {
			t.Errorf("%d bytes became %d", size, r.Size())
		}
	}
	r := record("", "x", "a", "timex", "b")
	if runOf(t, Rule{Mask: "x", With: new("")}).Apply(&r); !reflect.DeepEqual(r, record("", "_2", "a", "time_2", "b")) {
		t.Errorf("got %+v", r)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for complaint, rule := range map[string]Rule{
		"exactly one":     {Match: "a", Drop: true, Dataset: "d"},
		"needs exactly":   {Match: "a"},
		"needs a match":   {Drop: true},
		"for every line":  {Match: " ", Drop: true},
		"only a mask":     {Match: "a", Drop: true, With: new("x")},
		"no stage stats":  {Match: "a | stats count()", Drop: true},
		"no subquery":     {Match: "a:in(b | fields a)", Drop: true},
		"bad expression":  {Mask: `(`},
		"empty text":      {Mask: `\d*`},
		"single quotes":   {Mask: "\b1"},
		"cannot name a g": {Mask: `(a)b`, With: new("$1")},
		"at most 64":      {Mask: `a`, With: new(strings.Repeat("x", 65))},
	} {
		if _, err := Compile([]Rule{card, rule}); err == nil || !strings.Contains(err.Error(), complaint) || !strings.HasPrefix(err.Error(), "rule 2: ") {
			t.Errorf("%+v: got %v", rule, err)
		}
	}
}

// noOrigins is the Reader for lines that a shipper has taken apart.
func noOrigins(string) []line.Origin { return nil }
