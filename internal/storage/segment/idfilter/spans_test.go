package idfilter

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

func TestSpansAreTheIDsAndPairsOfAText(t *testing.T) {
	word, pair := regexp.MustCompile(`[0-9a-zA-Z]+`), regexp.MustCompile(`^\d+[-_/]\d+$`)
	pieces := []string{"0", "19", "234", "56789", "a", "F", "z", "-", "_", "/", " ", "."}
	r := rand.New(rand.NewPCG(1, 2))
	var scanner lex.Scanner
	var words lex.Columns
	var s spans
	for range 3000 {
		var b strings.Builder
		for range r.IntN(300) {
			b.WriteString(pieces[r.IntN(len(pieces))])
		}
		text, before := b.String(), 0
		var want []string
		for i, at := range word.FindAllStringIndex(text, -1) {
			if w := text[at[0]:at[1]]; isID(len(w), countDigits(w)) {
				want = append(want, w)
			}
			if two := text[before:at[1]]; i > 0 && pair.MatchString(two) && countDigits(two) >= minPairDigits {
				want = append(want, two)
			}
			before = at[0]
		}
		slices.Sort(want)
		words.Len = 0
		scanner.Scan(text)
		scanner.AppendWords(&words, 0, 0)
		for _, byVectors := range []bool{false, hasVectors} {
			var got []string
			for i := range s.find(&words, byVectors) {
				got = append(got, text[s.starts[i]:s.ends[i]])
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Fatalf("%q, by vectors %t:\n got %q\nwant %q", text, byVectors, got, want)
			}
		}
	}
}
