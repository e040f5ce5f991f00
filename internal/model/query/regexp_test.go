package query

import (
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
)

func mustRegexp(t *testing.T, expr string) *Node {
	n, err := NewRegexp("", expr, new(Budget))
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestAnExpressionMeansTheSameWithoutLargeTables(t *testing.T) {
	anchored := mustRegexp(t, `^\pL{20}$|^x`)
	for value, want := range map[string]bool{strings.Repeat("é", 20): true, "x1": true, "1x": false, strings.Repeat("é", 21): false} {
		if anchored.expression.re.MatchString(value) != want {
			t.Errorf("%q does not give %v", value, want)
		}
	}
}

func TestKeptAutomataShareOneBound(t *testing.T) {
	const each = 1 << 20
	leaf := mustRegexp(t, "a.b")
	var kept []*Automaton
	for range 2 * maxKeptBytes / each {
		if a := leaf.NewAutomaton(); a.Keep(each) {
			kept = append(kept, a)
		}
	}
	if len(kept)*each > maxKeptBytes {
		t.Errorf("%d MB were kept", len(kept))
	}
	kept = nil
	for len(kept) < maxKeptBytes/each/2 { // The collector gives the room back.
		if a := leaf.NewAutomaton(); a.Keep(each) {
			kept = append(kept, a)
		} else {
			runtime.GC()
		}
	}
}

func TestTextWithGapsMatchesAsPackageRegexpDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	join := func(parts []string, most int) (text string) {
		for range 1 + random.IntN(most) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	parts := strings.Fields(`a ab K s i \[ .* .* .* .*? .+ (?i) (?i) (?-i) (?s) \n é`)
	pieces := []string{"a", "A", "ab", "k", "K", "\u212a", "s", "ſ", "i", "İ", "[", "{", "\n", "é", "e\u0301", "\u0301", "\xff", "\x1b[m", strings.Repeat("z", 40)}
	gapped := 0
	for range 3000 {
		e := mustRegexp(t, join(parts, 5)).expression
		if e.plain != nil {
			gapped++
		}
		for range 30 {
			if v := join(pieces, 10); e.matchBytes(v, nil) != e.re.MatchString(v) {
				t.Fatalf("/%s/ on %+q: want %t", e.re, v, e.re.MatchString(v))
			}
		}
	}
	if gapped < 500 {
		t.Errorf("only %d expressions were text with gaps", gapped)
	}
}
