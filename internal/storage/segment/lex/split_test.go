package lex

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestSplitEqualsSplittingByWords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"1", "a", "F", "z", "face", " ", " ", "-", "\x00", "é"}
	var s Scanner
	for range 50_000 {
		var text strings.Builder
		for range random.IntN(80) {
			text.WriteString(strings.Repeat(pieces[random.IntN(len(pieces))], max(1, random.IntN(3000)-2860)))
		}
		v := text.String()
		pattern, words, wantPattern, wantWords := []byte("p"), []byte("w"), []byte("p"), []byte("w")
		s.Scan(v)
		count, want := s.Split(v, &pattern, &words), s.splitByWords(v, &wantPattern, &wantWords)
		if count != want || string(pattern) != string(wantPattern) || string(words) != string(wantWords) {
			t.Fatalf("%q splits into %q and %d words %q, want %q and %d words %q", v, pattern, count, words, wantPattern, want, wantWords)
		}
	}
}
