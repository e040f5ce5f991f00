package query_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// everyPart has each operator, flag and stage.
const everyPart = `(a OR b* *c *d*) -f:="e" /g/ h:>=1s i:* j:k?l m=2.10 n:"2.10" pattern("o <#>") java -jar -5 404 NOT FOUND ` +
	`| extract /(?P<p>.)/ from q | json | logfmt r | size | where p:* OR * | stats count(), p99(s) as t by u, "v w"`

// outcome is what a plan makes of a line.
func outcome(p *query.Plan, r line.Record) string {
	r.Fields = slices.Clone(r.Fields)
	kept := p.Filter.Match(&r) && p.NewPipeline(nil).Run(&r)
	return fmt.Sprint(kept, r.Fields)
}

// forIndex lists all that an index may use of a node.
func forIndex(n *query.Node) []any {
	parts := []any{n.Op, n.Field, n.Value, n.Folded, n.Starts, n.Ends, n.Kind, n.Terms, n.TextTerms, n.Phrases, n.Needles, n.Choices}
	for _, child := range n.Children {
		parts = append(parts, forIndex(child))
	}
	return parts
}

func checkRoundTrip(t interface{ Fatalf(string, ...any) }, p *query.Plan, records []line.Record) {
	encoded, err := p.Encode()
	if err != nil {
		t.Fatalf("%s: %v", p, err)
	}
	decoded, err := encoded.Decode()
	if err != nil || decoded.String() != p.String() || !reflect.DeepEqual(forIndex(decoded.Filter), forIndex(p.Filter)) {
		t.Fatalf("%s came back as %v: %v", p, decoded, err)
	}
	for _, r := range records {
		if got, want := outcome(decoded, r), outcome(p, r); got != want {
			t.Fatalf("%s on %+q gives %s, and %s once decoded", p, r.Message, want, got)
		}
	}
}

func TestADecodedPlanMeansTheSame(t *testing.T) {
	stages := []string{"", "", " | json", " | logfmt a", ` | extract /(?P<a>\d+)/ from host`, " | size"}
	pasted := []string{"", "", " got -5", " -m 644", " 404 NOT FOUND", " a=1", " a: b", " a:1..5", " a:=x*y", ` pattern("x <#>")`}
	rapid.Check(t, func(t *rapid.T) {
		random := querytest.NewRandom(rapid.Uint64().Draw(t, "seed"))
		for range 20 {
			values := []string{random.Value(), random.Value(), `a=1 {"b":2}`}
			source := random.Query(values, 3).Source + pasted[random.IntN(len(pasted))]
			for range random.IntN(3) {
				source += stages[random.IntN(len(stages))] + " | where " + random.Term(values).Source
			}
			q, err := syntax.Parse(source)
			if err != nil && strings.Contains(err.Error(), "too costly") {
				continue
			} else if err != nil {
				t.Fatal(err)
			}
			checkRoundTrip(t, q.Plan, []line.Record{random.Record(values), random.Record(values), random.Record(values)})
		}
	})
	checkRoundTrip(t, syntax.MustParse(everyPart).Plan, nil)
}

// If these bytes change, or what they mean, the plan's version must rise.
func TestThePlansBytesStayTheSame(t *testing.T) {
	want, err := os.ReadFile("testdata/plan-1.hex")
	if err != nil {
		t.Fatal(err)
	}
	if got := hex.EncodeToString([]byte(syntax.MustEncode(everyPart))); got != strings.TrimSpace(string(want)) {
		t.Errorf("got %s", got)
	}
}

func TestTableStagesAreNotSent(t *testing.T) {
	if syntax.MustEncode("a  | stats count() | top 3") != syntax.MustEncode(`"a" | stats count()`) {
		t.Error("one plan for the nodes has two encodings")
	}
}

func TestTheLargestQueriesFitAPlan(t *testing.T) {
	fill := func(part string) string {
		return strings.Repeat(part, min(syntax.MaxLeaves, syntax.MaxLength/len(part)))
	}
	for _, source := range []string{
		fill("a: 1..5 "), fill("ab -cd ")[:7*512], fill("trace_id=4bf92f3577b34da6a3ce929d "), strings.Repeat("a", syntax.MaxLength),
		strings.Repeat("(a OR b -", syntax.MaxDepth/2) + "c" + strings.Repeat(")", syntax.MaxDepth/2),
	} {
		checkRoundTrip(t, syntax.MustParse(source).Plan, nil)
	}
}

func TestAPlanPastALimitIsRefused(t *testing.T) {
	deep, wide := query.NewPresent("a"), &query.Node{Op: query.Or}
	for range 600 {
		deep = &query.Node{Op: query.Not, Children: []*query.Node{deep}}
	}
	for range 70_000 {
		wide.Children = append(wide.Children, query.Everything())
	}
	for name, p := range map[string]*query.Plan{
		"deep": {Filter: deep}, "wide": {Filter: wide},
		"long":   syntax.MustParse(strings.Repeat("n", 1000) + ":(" + strings.Repeat("a ", 1000) + ")").Plan,
		"staged": {Filter: query.Everything(), Stages: slices.Repeat([]query.LineStage{new(query.Size)}, query.MaxStages+1)},
	} {
		if _, err := p.Encode(); err == nil {
			t.Errorf("a %s plan was encoded", name)
		}
	}
}

func TestWhatANodeCannotRunIsRefused(t *testing.T) {
	nested := func(tag byte, body string) string {
		return string(protowire.AppendString([]byte{tag}, body))
	}
	deep, costly := "", "\x08\x09"+nested(0x22, "a{1000}")
	for range 5000 {
		deep = "\x08\x03" + nested(0x12, deep)
	}
	sized := string(syntax.MustEncode("a | size"))
	for name, bytes := range map[string]string{
		"a later version":        "\x02" + sized[1:],
		"an unknown stage":       strings.Replace(sized, "size", "join", 1),
		"an unknown field":       sized + nested(0x22, "payments"),
		"no filter":              "\x01",
		"an unknown operator":    "\x01" + nested(0x0a, "\x08\x63"),
		"a NOT of nothing":       "\x01" + nested(0x0a, "\x08\x03"),
		"deep nesting":           "\x01" + nested(0x0a, deep),
		"costly expressions":     "\x01" + nested(0x0a, "\x08\x01"+strings.Repeat(nested(0x12, costly), 3)),
		"a where with no test":   "\x01" + nested(0x0a, "") + nested(0x12, nested(0x0a, "where")),
		"a plan that is cut off": sized[:len(sized)-1],
	} {
		if p, err := query.Encoded(bytes).Decode(); !errors.Is(err, query.ErrMalformed) {
			t.Errorf("%s gives %v, %v", name, p, err)
		}
	}
	if _, err := query.Encoded("\x01" + nested(0x0a, costly)).Decode(); err != nil {
		t.Error(err)
	}
}

// Whatever decodes can be run, and has those very bytes.
func FuzzDecode(f *testing.F) {
	for _, source := range []string{everyPart, "*", "a:1 | json | where -b"} {
		f.Add([]byte(syntax.MustEncode(source)), `p=1 {"a":[2]}`)
	}
	f.Fuzz(func(t *testing.T, bytes []byte, text string) {
		p, err := query.Encoded(bytes).Decode()
		if err != nil || len(bytes) == 0 {
			return
		}
		if again, err := p.Encode(); string(again) != string(bytes) || err != nil || p.Bytes() <= 0 {
			t.Fatalf("%s is encoded as %x: %v", p, again, err)
		}
		r := line.Record{Message: text, Fields: []line.Field{{Name: "a", Value: text}, {Name: "q", Value: text}}}
		checkRoundTrip(t, p, []line.Record{r})
		p.NewPipeline(nil).Run(&r)
	})
}

// BenchmarkPrepare compares the two ways in which a node could learn a query.
func BenchmarkPrepare(b *testing.B) {
	for name, source := range map[string]string{"usual": "level:error service=payments 88-4123", "expression": `/took 5\d\d ms/ | json | where a>1`} {
		b.Run(name+"/parse", func(b *testing.B) {
			for b.Loop() {
				syntax.MustParse(source)
			}
		})
		encoded := syntax.MustEncode(source)
		b.Run(name+"/decode", func(b *testing.B) {
			for b.Loop() {
				if _, err := encoded.Decode(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
	}
}
