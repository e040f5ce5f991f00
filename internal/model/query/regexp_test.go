package query

import (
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
