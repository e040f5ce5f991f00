package query

import (
	"math/big"
	"slices"
	"strings"
	"testing"
	"unicode"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/line"
)

func TestMatch(t *testing.T) {
	f := func(source string, want bool, messages ...string) {
		t.Helper()
		for _, message := range messages {
			r := line.Record{Message: message, Fields: []line.Field{
				{Name: "level", Value: "Warn"}, {Name: "host", Value: "web-17"}, {Name: "empty"},
				{Name: "big", Value: "9007199254740993"},
			}}
			if MustParse(source).Match(&r) != want {
				t.Errorf("%s on %q: want %v", source, message, want)
			}
		}
	}
	f(`88-4123`, true, "order=88-4123,", "ORD_88-4123", "188-4123 88-4123", "\xff88-4123\xff", "注文88-4123が")
	f(`88-4123`, false, "188-4123", "88-41234", "88 4123", "é88-4123", "88-4123\u0301")
	f(`"connection reset"`, true, "read: Connection RESET by peer", "connection re\u017fet")
	f(`"connection reset"`, false, "connection  reset", "connection resets", "reset connection")
	f(`error`, true, "\x1b[31mERROR\x1b[0m", "\x1b[01;31m\x1b[Kerror")
	f(`error`, true, "\x1b["+strings.Repeat("1", maxEscapeParameters)+"mERROR")
	f(`0`, false, strings.Repeat("0", line.MaxLineBytes))
	f(`31m`, false, "\x1b[31m ERROR")
	f(`31`, false, "\x1b[31;1mERROR")
	f(`ΟΔΌΣ`, true, "οδός")
	f(`strasse`, false, "straße")
	f(`京都`, true, "東京都庁")
	f(`/api/orders`, true, "GET /api/orders/7", "http://h/api/orders")
	f(`/api/orders`, false, "/api/orders2")
	f(`time*`, true, "a timeout", "read_time")
	f(`time*`, false, "runtime")
	f(`*time`, true, "runtime")
	f(`*time`, false, "timeout")
	f(`*EOU*`, true, "timeout")
	f(`/5\d\d ms/`, true, "took 1503 ms")
	f(`/5\d\d ms/`, false, "took 503 MS")
	f(`/(?i)ms/`, true, "503 MS")
	f(`/^web-\d+$/ warn level:WARN host:web host:=web-17 empty:* empty:="" empty:""`, true, "")
	f(`level:=warn OR host:=web OR message:warn OR other:* OR other:="" OR host:"" OR "warn web"`, false, "")
	f(`-other:x NOT other:<5`, true, "")
	f(`big:>9007199254740992 big:<9007199254740994`, true, "")
	f(`message:>=500`, true, "500", "500.0", "+501", "5e2", "0600", "1e400")
	f(`message:>=500`, false, "499.999", "-600", "500ms", " 500", "", "0x1000", "Inf", "NaN", "1_000", ".", "1e")
}

func TestWords(t *testing.T) {
	got := slices.Collect(Words("ORD_88-4123 nai\u0308ve \x1b[1;31mred\x1b[m a\xffb 東京へgo ไป \x1b[1"))
	if want := strings.Fields("ORD 88 4123 nai\u0308ve red a b 東 京 へ go ไ ป 1"); !slices.Equal(got, want) {
		t.Fatalf("got %q", got)
	}
}

// Splitting before folding is sound only if a character's cases are all alike.
func TestFoldingKeepsClass(t *testing.T) {
	for r := range rune(unicode.MaxRune) {
		if f := unicode.SimpleFold(r); f != r && (classOf(f) != classOf(r) || foldRune(f) != foldRune(r)) {
			t.Errorf("%U and %U differ", r, f)
		}
	}
}

// plainMatch is text matching from its definition.
func plainMatch(text, v string, starts, ends bool) bool {
	inside := make([]bool, len(v)+1)
	mark := func(start, end int) {
		for i := start + 1; i < end; i++ {
			inside[i] = true
		}
	}
	for i := range len(v) {
		mark(i, i+EscapeLen(v[i:]))
	}
	for start, end := NextWord(v, 0); start < end; start, end = NextWord(v, end) {
		mark(start, end)
	}
	for i := range len(v) {
		for j := i + 1; j <= len(v); j++ {
			if Fold(v[i:j]) == Fold(text) && sameEscapes(text, v[i:j]) && (!starts || !inside[i]) && (!ends || !inside[j]) {
				return true
			}
		}
	}
	return false
}

// checkPromises checks what an index relies on, for a value that a leaf matches.
func checkPromises(t *rapid.T, n *Node, v string) {
	for _, needle := range n.Needles {
		if !strings.Contains(Fold(v), needle) {
			t.Fatalf("%q matches %q without the needle %q", n, v, needle)
		}
	}
	type word struct{ gap, text string }
	var words []word
	for previous := 0; ; {
		start, end := NextWord(v, previous)
		if start == end {
			break
		}
		words, previous = append(words, word{Fold(v[previous:start]), Fold(v[start:end])}), end
	}
	fits := func(term Term, w string) bool {
		return strings.Contains(w, term.Word) && (!term.Whole() || w == term.Word) &&
			(!term.Starts || strings.HasPrefix(w, term.Word)) && (!term.Ends || strings.HasSuffix(w, term.Word))
	}
	for i, term := range n.Terms {
		found := false
		for j, w := range words {
			found = found || fits(term, w.text) && (!term.Joined || j > 0 && w.gap == term.Gap && fits(n.Terms[i-1], words[j-1].text))
		}
		if !found {
			t.Fatalf("%q matches %q without the term %+v", n, v, term)
		}
	}
}

func TestMatchersAgainstDefinition(t *testing.T) {
	pieces := []string{"a", "A", "k", "K", "\u212a", "s", "\u017f", "é", "É", "\u0301", "1", "8", "m", "M", "-", " ", "_", ";", "[", "{",
		"\r", "\x1b", "\x1b[", "\x1b[31m", "\x1b[K", "東", "\ufffd", "abcdefgh", "\xff", "\xc3"}
	rapid.Check(t, func(t *rapid.T) {
		v := strings.Join(rapid.SliceOfN(rapid.SampledFrom(pieces), 1, 14).Draw(t, "value"), "")
		runes := []rune(v)
		for range 30 {
			start := rapid.IntRange(0, len(runes)-1).Draw(t, "start")
			part := slices.Clone(runes[start:rapid.IntRange(start+1, min(len(runes), start+9)).Draw(t, "end")])
			if i := rapid.IntRange(-2, len(part)-1).Draw(t, "other case at"); i >= 0 {
				part[i] = unicode.SimpleFold(part[i])
			}
			text := string(part)
			for _, stars := range [][2]string{{"", ""}, {"", "*"}, {"*", ""}, {"*", "*"}} {
				n := MustParse(stars[0] + Quote(text) + stars[1]).Root
				if got := n.MatchValue(v); got != plainMatch(text, v, stars[0] == "", stars[1] == "") {
					t.Fatalf("%q on %q = %v", n, v, got)
				} else if got {
					checkPromises(t, n, v)
				}
			}
			for _, expr := range []string{`\Q` + text + `\E`, `(?i)(\Q` + text + `\E)+x?`, `(zz)*(\Q` + text + `\E|zz)`} {
				n, _, err := newRegexp("", expr, MaxExpressionCost)
				if err != nil {
					t.Fatal(err)
				}
				if got := n.MatchValue(v); got != n.re.MatchString(v) {
					t.Fatalf("%q on %q = %v", n, v, got)
				} else if got {
					checkPromises(t, n, v)
				}
			}
		}
	})
}

func TestNumbersCompareExactly(t *testing.T) {
	numbers := rapid.StringMatching(`[-+]?([019]{1,3}|[019]{0,22}\.[019]{1,3})([eE][-+]?[0-2])?`)
	rapid.Check(t, func(t *rapid.T) {
		for range 20 {
			a, b := numbers.Draw(t, "a"), numbers.Draw(t, "b")
			x, okX := parseNumber(a)
			y, okY := parseNumber(b)
			exactX, _ := new(big.Rat).SetString(a)
			exactY, _ := new(big.Rat).SetString(b)
			if !okX || !okY || x.compare(&y) != exactX.Cmp(exactY) {
				t.Fatalf("%s against %s = %d", a, b, x.compare(&y))
			}
		}
	})
}

func BenchmarkMatchValue(b *testing.B) {
	const v = "Payment authorisation for order 71-20456 of customer 1830021 was retried 3 times and then declined by the issuer after 412 ms"
	for _, source := range []string{`88-4123`, `timeout`, `"connection reset"`, `*ssuing*`, `/5\d\d ms/`, `überfällig`} {
		n := MustParse(source).Root
		b.Run(source, func(b *testing.B) {
			b.SetBytes(int64(len(v)))
			for b.Loop() {
				n.MatchValue(v)
			}
		})
	}
}
