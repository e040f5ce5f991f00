package term

import (
	"encoding/csv"
	"encoding/json"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/display/highlight"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 123456789, time.UTC)

type fataler interface{ Fatal(...any) }

func printed(t fataler, screen Screen, options Options, write func(*Printer) error) string {
	var out strings.Builder
	screen.Writer, options.Zone = &out, time.UTC
	p := NewPrinter(screen, options)
	if err := write(p); err != nil {
		t.Fatal(err)
	}
	if err := p.Flush(); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func oneLine(message string, fields map[string]string) func(*Printer) error {
	return func(p *Printer) error {
		raw, _ := json.Marshal(api.Line{ID: "a1", Shard: 3, Time: noon, Message: message, Fields: fields})
		return p.Line(raw)
	}
}

func expect(t *testing.T, got, want string) {
	t.Helper()
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestText(t *testing.T) {
	trace := oneLine("\x1b[31mboom\x1b[0m\r\n\tat main\n", map[string]string{"level": "error", "user": "Ada L", "host": "web-1"})
	expect(t, printed(t, Screen{}, Options{Format: Text}, trace),
		`2027-01-05T12:00:00.123Z error boom\r\n\tat main\n  host=web-1 user="Ada L"`+"\n")
	expect(t, printed(t, Screen{Terminal: true}, Options{Format: Text}, trace),
		"2027-01-05T12:00:00.123Z error boom  host=web-1 user=\"Ada L\"\n    \tat main\n")
	expect(t, printed(t, Screen{}, Options{Format: Text, Fields: []string{"_shard", "none", "host"}}, trace), "3\t\tweb-1\n")
	expect(t, printed(t, Screen{}, Options{Format: CSV, Fields: []string{"shard", "_shard"}}, trace), `"shard","_shard"`+"\n"+`"","3"`+"\n")

	marking := Options{Format: Text, Fields: []string{"message"}, Highlight: highlight.New(syntax.MustParse("88-4123").Plan)}
	expect(t, printed(t, Screen{Colour: true}, marking, oneLine("order 88-4123.", nil)), "order \x1b[30;43m88-4123\x1b[0m.\n")
	expect(t, printed(t, Screen{}, marking, oneLine("order 88-4123.", nil)), "order 88-4123.\n")
}

func TestCSVDefusesFormulas(t *testing.T) {
	for text, want := range map[string]string{
		"=1+1": "'=1+1", "+A1": "'+A1", "-2+3": "'-2+3", "@SUM(A1)": "'@SUM(A1)", "\t=1": "'\t=1", " \n=1": "' \n=1",
		"\x1b[0m=1": "'=1", "\r=1": `\r=1`, "-12.5": "-12.5", `a;=1,"b"`: `a;=1,"b"`, "": "",
	} {
		out := printed(t, Screen{}, Options{Format: CSV, Fields: []string{"message", "=name"}}, oneLine(text, nil))
		rows, err := csv.NewReader(strings.NewReader(out)).ReadAll()
		if diff := cmp.Diff([][]string{{"message", "'=name"}, {want, ""}}, rows); err != nil || diff != "" {
			t.Errorf("%q: %v %s", text, err, diff)
		}
	}
}

func TestNoControlCharacterGetsThrough(t *testing.T) {
	pieces := []string{"\x1b", "[", "2J", "31m", "]0;title\a", "\u009b", "\u202e", "\x7f", "\x00", "\b", "\r", "\n", "\t", "é", "a", `"`}
	hostile := rapid.Map(rapid.SliceOf(rapid.SampledFrom(pieces)), func(s []string) string { return strings.Join(s, "") })
	rapid.Check(t, func(t *rapid.T) {
		text := hostile.Draw(t, "text")
		format := rapid.SampledFrom([]Format{Text, JSON, CSV}).Draw(t, "format")
		screen := Screen{Terminal: rapid.Bool().Draw(t, "terminal")}
		out := printed(t, screen, Options{Format: format}, oneLine(text, map[string]string{"level": text, "x" + text: text}))
		counts := printed(t, screen, Options{Format: format}, func(p *Printer) error {
			return p.Count(&api.Count{Total: 1, Buckets: []api.Bucket{{Value: &text, Count: 1}}}, 0, "x")
		})
		for _, r := range out + counts {
			if r != '\n' && r != '\t' && (unicode.IsControl(r) || r == '\u202e') {
				t.Fatalf("%q is in %q", r, out+counts)
			}
		}
		if format == Text && !screen.Terminal && strings.Count(out, "\n") != 1 {
			t.Fatalf("a pipe got more than one line: %q", out)
		}
		var line api.Line
		if format == JSON && (json.Unmarshal([]byte(out), &line) != nil || line.Message != text) {
			t.Fatalf("JSON changed the message: %q", out)
		}
	})
}

func TestCount(t *testing.T) {
	minute := noon.Truncate(time.Minute)
	count := &api.Count{
		Total:   1201,
		Buckets: []api.Bucket{{Time: minute, Count: 1200}, {Time: minute.Add(2 * time.Minute), Count: 1}},
		Summary: api.Summary{From: noon, To: minute.Add(3 * time.Minute)},
	}
	by := func(step time.Duration) func(*Printer) error {
		return func(p *Printer) error { return p.Count(count, step, "") }
	}
	expect(t, printed(t, Screen{}, Options{Format: Text}, by(0)), "1201\n")
	expect(t, printed(t, Screen{}, Options{Format: CSV}, by(0)), "\"count\"\n\"1201\"\n")
	expect(t, printed(t, Screen{}, Options{Format: Text}, by(time.Minute)), "2027-01-05T12:00:00Z\t1200\n2027-01-05T12:02:00Z\t1\n")
	expect(t, printed(t, Screen{Terminal: true, Width: 40}, Options{Format: Text}, by(time.Minute)), ""+
		"2027-01-05T12:00:00Z  1,200 ███████████\n"+
		"2027-01-05T12:01:00Z      0 \n"+
		"2027-01-05T12:02:00Z      1 ▏\n")
}

func TestNotices(t *testing.T) {
	var out strings.Builder
	notices := NewNotices(Screen{Writer: &out})
	notices.Progress(1, 1, time.Second)
	notices.Verdict(&api.Summary{Status: api.Complete, Answered: []int{0}}, 5)
	notices.Verdict(&api.Summary{Status: api.Partial, Answered: []int{3}, Missing: []api.Missing{
		{Shard: 0, Reason: "down"}, {Shard: 1, Reason: "down"}, {Shard: 2, Reason: "slow"}, {Shard: 4, Reason: "down"},
	}}, 1)
	expect(t, out.String(), "shardlight: PARTIAL answer, 1 of 5 shards, 1 line, 0 ms. Missing:\n  shards 0-1, 4: down\n  shard 2: slow\n")
	expect(t, PointAt(`é "a`, 3), "  é \"a\n    ^")
}
