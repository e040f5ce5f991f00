package query

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestRawSpansAreThoseOfPackageRegexp(t *testing.T) {
	atoms := strings.Fields(`a b é . \b \B ^ $ (?m:^) \s \w+ a* b+? .* .*? (?s:.*) | | (a|ab) (ab|a|) (a*)+ (?i:A) [^a] b? (ab){2} a{1,3}?`)
	rapid.Check(t, func(t *rapid.T) {
		expr := strings.Join(rapid.SliceOfN(rapid.SampledFrom(atoms), 1, 6).Draw(t, "expression"), "")
		leaf, err := NewRegexp("", expr, new(Budget))
		if err != nil {
			t.Fatal(err)
		}
		re := regexp.MustCompile(expr)
		for range 30 {
			text := strings.Join(rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "ab", "é", " ", "\n", "\xff"}), 0, 20).Draw(t, "text"), "")
			var want []Span
			for _, match := range re.FindAllStringIndex(text, -1) {
				if match[0] < match[1] {
					want = append(want, Span{Start: match[0], End: match[1]})
				}
			}
			if got := leaf.RawSpans(text); !slices.Equal(got, want) {
				t.Fatalf("%s in %q: got %v, want %v", expr, text, got, want)
			}
		}
	})
}

// A search after each match would take hours.
func TestRawSpansReadTheTextOnce(t *testing.T) {
	leaf, err := NewRegexp("", `(?s)BEGIN.*?END|password=\S+`, new(Budget))
	if err != nil {
		t.Fatal(err)
	}
	const matches = 50_000
	if got := len(leaf.RawSpans(strings.Repeat("BEGIN; password=x ", matches))); got != matches {
		t.Errorf("got %d matches", got)
	}
}
