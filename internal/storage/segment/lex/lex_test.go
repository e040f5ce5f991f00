package lex

import (
	"bytes"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query"
)

func randomText(r *rand.Rand) string {
	pieces := []string{"a", "f", "g", "Z", "F", "0", "9", "beef", " ", "-", "[", "]", "@", "`", "{", "/", ":", "%20", "%", "#", "#012", `\"`, `\`, `\n`, "\x1b", "é"}
	pieces = pieces[:1+r.IntN(len(pieces))]
	var b strings.Builder
	for range r.IntN(150) {
		b.WriteString(pieces[r.IntN(len(pieces))])
	}
	return b.String()
}

func TestWordsAreThoseOfAnExpression(t *testing.T) {
	r, word := rand.New(rand.NewPCG(1, 1)), regexp.MustCompile(`[0-9a-zA-Z]+`)
	var s Scanner
	for range 5000 {
		v := randomText(r)
		var words, variables []Word
		for _, at := range word.FindAllStringIndex(v, -1) {
			w := Word{Start: uint32(at[0]), End: uint32(at[1])}
			for i, kind := range []string{"0123456789", "abcdef", "ABCDEF", "gZn"} {
				if strings.ContainsAny(v[w.Start:w.End], kind) {
					w.Class |= 1 << i
				}
			}
			if w.Class&Digit != 0 || w.Class&OtherLetter == 0 && w.End-w.Start >= MinHexLetters {
				variables = append(variables, w)
			}
			words = append(words, Word{w.Start, w.End, w.Class & (Digit | OtherLetter)})
		}
		plain := s.Scan(v)
		if plain != query.Plain(v) || plain != Plain(v) || string(s.Folded) != strings.ToLower(v) || !slices.Equal(s.Words(), words) || !slices.Equal(s.Variables(), variables) {
			t.Fatalf("%q: plain %v, folded %q, variables %v", v, plain, s.Folded, s.Variables())
		}
	}
}

func TestEveryByteHasOneClassOnEveryProcessor(t *testing.T) {
	text := make([]byte, 256)
	for c := range text {
		text[c] = byte(c)
	}
	other, got, want := bytes.Clone(text), make([]chunk, 4), make([]chunk, 4)
	classify(got, text)
	classifyByWords(want, other)
	if !slices.Equal(got, want) || !bytes.Equal(text, other) {
		t.Errorf("got %x, and in plain Go %x", got, want)
	}
	for c := range text {
		text[c] = byte(c)
	}
	var s Scanner
	s.Scan(string(text))
	if !slices.Equal(s.chunks[:4], want) || !bytes.Equal(s.Folded, other) {
		t.Errorf("scanned %x, and in plain Go %x", s.chunks, want)
	}
}

func TestIndexOddFindsEveryByteInEveryPlace(t *testing.T) {
	for _, length := range []int{1, 15, 16, 17, 40} {
		for c := range 256 {
			for at := range length {
				text := bytes.Repeat([]byte("x"), length)
				text[at] = byte(c)
				want := length
				if !query.Plain(string(text[at:at+1])+"123a") || c == '\\' {
					want = at
				}
				if IndexOdd(string(text), 0) != want || IndexOdd(string(text), at) != want || IndexOdd(string(text), at+1) != length {
					t.Fatalf("%q: got %d, want %d", text, IndexOdd(string(text), 0), want)
				}
			}
		}
	}
}
