package query_test

import (
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

func indexWords(v string) (words []string) {
	query.IndexWords(v, new([]byte), func(word []byte) { words = append(words, string(word)) })
	return words
}

func fits(t query.Term, word string) bool {
	return strings.Contains(word, t.Word) && (!t.Whole() || word == t.Word) &&
		(!t.Starts || strings.HasPrefix(word, t.Word) && t.AllowsAfter(word[len(t.Word):])) && (!t.Ends || strings.HasSuffix(word, t.Word))
}

// checkPromises checks what an index relies on, for a value that a leaf matches.
func checkPromises(t *rapid.T, n *query.Node, f line.Field) {
	terms := n.TextTerms
	if n.Kind != query.Untyped && n.Reads(f.Value) {
		terms = n.Terms
	}
	absent := func(term query.Term) bool {
		term.NoMoreDigits = term.NoMoreDigits && !query.HasSelector(f.Value)
		return !slices.ContainsFunc(indexWords(f.Value), func(word string) bool { return fits(term, word) })
	}
	if i := slices.IndexFunc(terms, absent); i >= 0 {
		t.Fatalf("%s matches %+q without the term %+v", n, f.Value, terms[i])
	}
	met := func(choice []query.Term) bool { return !slices.ContainsFunc(choice, absent) }
	if len(n.Choices) > 0 && !slices.ContainsFunc(n.Choices, met) {
		t.Fatalf("%s matches %+q without any of the choices %+v", n, f.Value, n.Choices)
	}
	if n.Kind == query.Untyped && !slices.Equal(n.Terms, n.TextTerms) || n.Kind != query.Untyped && len(n.Terms) > 0 {
		t.Fatalf("%s has the terms %v", n, n.Terms)
	}
	for _, needle := range n.Needles {
		if query.Plain(f.Value) && !strings.Contains(strings.ToLower(f.Value), needle) {
			t.Fatalf("%s matches %+q without the needle %q", n, f.Value, needle)
		}
	}
	if !n.Reaches(f.Name) {
		t.Fatalf("%s matches a field that it does not reach: %s", n, f.Name)
	}
	for _, s := range n.Spans(f.Value) {
		if s.Start >= s.End || s.End > len(f.Value) {
			t.Fatalf("%s marks %v in %+q", n, s, f.Value)
		}
	}
}

func TestTermsAgreeWithThePlainMatcher(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := querytest.NewRandom(rapid.Uint64().Draw(t, "seed"))
		for range 200 {
			values := []string{random.Value()}
			want, record := random.Term(values), random.Record(values)
			n := syntax.MustParse(want.Source).Filter
			if got := n.Match(&record); got != want.Match(&record) {
				t.Fatalf("%s on %+q %+q = %v", want.Source, record.Message, record.Fields, got)
			}
			for _, f := range append(record.Fields, line.Field{Name: query.MessageField, Value: record.Message}) {
				if n.IsLeaf() && n.MatchField(f.Name, f.Value, nil) {
					checkPromises(t, n, f)
				}
			}
		}
	})
}

func TestPlainValuesHaveOnlyASCIIWords(t *testing.T) {
	unusual, run := regexp.MustCompile(`[^\x00-\x1a\x1c-\x7f]|(?i)(%[0-9a-f]{2}|#[0-7]{3}|\\[ntr])[a-z0-9]`), regexp.MustCompile(`[a-z0-9]+`)
	rapid.Check(t, func(t *rapid.T) {
		random := querytest.NewRandom(rapid.Uint64().Draw(t, "seed"))
		for range 100 {
			v := random.Value()
			array := strings.HasPrefix(v, "[") && strings.HasSuffix(v, "]") && json.Valid([]byte(v))
			if query.Plain(v) == (array || unusual.MatchString(v)) {
				t.Fatalf("Plain(%+q) = %v", v, query.Plain(v))
			}
			if query.Plain(v) && !slices.Equal(indexWords(v), run.FindAllString(strings.ToLower(v), -1)) {
				t.Fatalf("%q has the words %q", v, indexWords(v))
			}
		}
	})
}

func TestIndexWords(t *testing.T) {
	got := indexWords("ORD_88 na\u00efve \x1b[1;31mre\x1b[md a\xffb 東へgo น้ำ %2F7 ⚠\ufe0fİt")
	if want := strings.Fields("ord 88 nai\u0308ve red a b 東 へ go น้ ำ 2f7 7 it"); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	var scratch []byte
	for _, v := range []string{"GET /a%2Fb \x1b[31m200", "[INFO] ready [ok]", `["prod",{"n":1}]`} {
		if allocations := testing.AllocsPerRun(10, func() { query.IndexWords(v, &scratch, func([]byte) {}) }); allocations > 0 {
			t.Errorf("%q takes %v allocations", v, allocations)
		}
	}
}

// An expression that ignores case may match any of a letter's cases, and its Terms must still hold.
func TestEveryLetterCaseFoldsAlike(t *testing.T) {
	for r := range rune(unicode.MaxRune) {
		if other := unicode.SimpleFold(r); other != r && query.Fold(string(other)) != query.Fold(string(r)) {
			t.Errorf("%U and %U differ", r, other)
		}
	}
}

func FuzzArrays(f *testing.F) {
	for _, seed := range []string{`[]`, `[1,]`, `[01]`, `[1.]`, `[-1.5e+3, "a\u00e9", {"k": [null]}]`, `["\x"]`, `[{"a"}]`, `[1] [2]`} {
		f.Add(seed)
	}
	f.Add(`[1e1000]`)
	f.Add(`["1e1000"]`)
	jsonString, longExponent := regexp.MustCompile(`"(\\.|[^"\\])*"`), regexp.MustCompile(`[eE][+-]?\d{4}`)
	f.Fuzz(func(t *testing.T, v string) {
		want := strings.HasPrefix(v, "[") && strings.HasSuffix(v, "]") && json.Valid([]byte(v))
		want = want && !longExponent.MatchString(jsonString.ReplaceAllString(v, ""))
		if len(v) <= 2*query.MaxArrayDepth && query.IsArray(v) != want {
			t.Fatalf("%q is an array: %v", v, want)
		}
		indexWords(v)
	})
}

func TestANetworkMayHaveSeveralStars(t *testing.T) {
	for _, stars := range [][]string{{"*"}, {"*", "*"}, {"*", ".", "*"}, {"*", ".", "*", "*"}} {
		for _, whole := range []bool{false, true} {
			want := querytest.Text("a", whole, append([]string{"2."}, stars...)...)
			for value, in := range map[string]bool{"2.1.0.5": true, "::ffff:2.1.0.5": true, "10.2.0.5": false} {
				record := &line.Record{Fields: []line.Field{{Name: "a", Value: value}}}
				if got, plain := syntax.MustParse(want.Source).Match(record), want.Match(record); got != in || plain != in {
					t.Errorf("%s on %s gives %v, and %v by the plain matcher", want.Source, value, got, plain)
				}
			}
		}
	}
}
