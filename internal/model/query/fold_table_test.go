package query

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// foldByNorm is Fold without the table.
func foldByNorm(s string) string {
	var folded []byte
	for s = Shown(s); s != ""; {
		length := nonASCIILen(s)
		switch {
		case length > 0:
			folded = appendFoldByNorm(folded, 0, s[:length], nil)
		case s[0] < utf8.RuneSelf:
			folded, length = append(folded, strings.ToLower(s[:1])...), 1
		default:
			folded, length = append(folded, s[0]), 1
		}
		s = s[length:]
	}
	return string(folded)
}

func eachRuneBeyondASCII(yield func(rune) bool) {
	for r := rune(utf8.RuneSelf); r <= utf8.MaxRune; r++ {
		if utf8.ValidRune(r) && !yield(r) {
			return
		}
	}
}

func TestTheTableFoldsAsNormDoes(t *testing.T) {
	check := func(s string) {
		if got, want := Fold(s), foldByNorm(s); got != want {
			t.Fatalf("%+q folds to %+q, want %+q", s, got, want)
		}
	}
	var odd, following []rune
	for r := range eachRuneBeyondASCII {
		check("I" + string(r))
		if classOf(r) != lookUpClass(r) {
			t.Fatalf("%U has the class %d", r, classOf(r))
		}
		if r < tabledRunes && (factsOf(r).place != standsAlone || factsOf(r).trail != 0 || factsOf(r).size == 0) {
			odd = append(odd, r)
		}
		if r < tabledRunes && factsOf(r).place == followsOthers {
			following = append(following, r)
		}
	}
	for _, r := range following {
		for _, count := range []int{5, 6, 7, 31} {
			check("ᾂ" + strings.Repeat(string(r), count))
		}
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for range 100_000 {
		var s strings.Builder
		for range 1 + random.IntN(40)>>random.IntN(5) {
			s.WriteRune(odd[random.IntN(len(odd))])
			if random.IntN(12) == 0 {
				s.WriteString([]string{"i", " ", "\xff", "\xe2\x84", "𠮷", "\x1b[m"}[random.IntN(6)])
			}
		}
		check(s.String())
	}
}

// This is the proof that ASCII text may be sought in a value that showsItsASCII, for whatever version of Unicode is built in.
func TestOnlyTheListedCodePointsHideASCII(t *testing.T) {
	for r := range eachRuneBeyondASCII {
		s := string(r)
		if showsItsASCII("a"+s) == hidesASCII(r) {
			t.Fatalf("%U is not seen", r)
		}
		if hidesASCII(r) {
			continue
		}
		folded := []rune(Fold("i" + s))[1:]
		if len(folded) == 0 || classOf(folded[0]) != classOf(r) || folded[0] < utf8.RuneSelf && (len(folded) == 1 || classOf(folded[1]) != mark) {
			t.Fatalf("%U folds to %U", r, folded)
		}
		for _, later := range folded[1:] {
			if later < utf8.RuneSelf || classOf(later) != mark && classOf(later) != classOf(r) {
				t.Fatalf("%U folds to %U", r, folded)
			}
		}
		if norm.NFD.PropertiesString(s).LeadCCC() != 0 && classOf(r) != mark {
			t.Fatalf("%U is sorted among marks, but is none", r)
		}
	}
}

func FuzzUnfoldedText(f *testing.F) {
	for _, v := range []string{"café au lait", "cafe\u0301", "東cafe東", "écafe", "%2Fcafe é", "a\u0345cafe", "caf\ufe0fe", "\xe2\x84cafe\xaa", "ca\x1b[0mfe", "한cafe한", "≠cafe"} {
		f.Add(v, "cafe")
		f.Add(v, "é")
	}
	f.Fuzz(func(t *testing.T, v, text string) {
		folded := foldByNorm(v)
		if Fold(v) != folded {
			t.Fatalf("%+q folds to %+q, want %+q", v, Fold(v), folded)
		}
		for edges := range 4 {
			n := NewText("", text, edges&1 != 0, edges&2 != 0)
			if n.Folded != "" && n.matchText(v, nil) != (n.find(folded, 0, nil) >= 0) {
				t.Fatalf("%s on %+q = %t", n, v, n.matchText(v, nil))
			}
		}
	})
}

// FuzzLongValues puts ASCII between the parts of a value, so that only some of it is folded or searched.
func FuzzLongValues(f *testing.F) {
	for gap := range uint8(40) {
		f.Add("%2F", "é", "x東", "e\u0301", gap)
		f.Add("İ", "éa", "a", "aéa", gap)
		f.Add("ca\ufe0ff", "CAF\u0301", "\u212a", "caf", gap)
	}
	f.Fuzz(func(t *testing.T, a, b, c, text string, gap uint8) {
		filler := strings.Repeat("a", int(gap))
		v := filler + a + filler + b + filler + c + filler
		folded := foldByNorm(v)
		for edges := range 4 {
			n := NewText("", text, edges&1 != 0, edges&2 != 0)
			if n.Folded != "" && n.matchText(v, nil) != (n.find(folded, 0, nil) >= 0) {
				t.Fatalf("%s on %+q = %t", n, v, n.matchText(v, nil))
			}
			p := NewPattern("", []Piece{{Text: a}, {Wildcard: "*?"[edges&1]}, {Text: text}}, edges&2 != 0)
			if _, _, want := p.findPattern(folded, 0, nil); p.matchPattern(v, nil) != want {
				t.Fatalf("%s on %+q: want %t", p, v, want)
			}
		}
		for _, flags := range []string{"", "(?i)"} {
			n, err := NewRegexp("", flags+regexp.QuoteMeta(a)+".*"+regexp.QuoteMeta(text), new(Budget))
			if err == nil && n.expression.matchBytes(v, nil) != n.expression.re.MatchString(v) {
				t.Fatalf("%s on %+q: want %t", n, v, n.expression.re.MatchString(v))
			}
		}
	})
}
