package find

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestVectorsAndWordsAgreeWithPlainLoops(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		const usual, unusual = "aAbZz@[`{ ", "\x00\x1a\x1b\x1c\x7f\x80\xc1\xe1\xff"
		text := make([]byte, r.IntN(140))
		for i := range text {
			text[i] = usual[r.IntN(len(usual))]
			if r.IntN(80) == 0 {
				text[i] = unusual[r.IntN(len(unusual))]
			}
		}
		lowered := slices.Clone(text)
		for i, c := range lowered {
			if 'A' <= c && c <= 'Z' {
				lowered[i] += caseBit
			}
		}
		if got := AppendLower(nil, text); !bytes.Equal(got, lowered) {
			t.Fatalf("%q in lower case is %q", text, got)
		}

		bare := slices.IndexFunc(append(slices.Clone(text), escape), func(c byte) bool { return c == escape || c > 127 })
		if BareASCII(text) != bare || bareByWords(text) != bare {
			t.Fatalf("%q starts with %d bare bytes, not %d or %d", text, bare, BareASCII(text), bareByWords(text))
		}

		// The needle may run past the end of the text.
		longer := append(slices.Clone(lowered), bytes.Repeat([]byte("ab"), 40)...)
		needle := string(longer[r.IntN(len(text)+1):][:1+r.IntN(80)>>r.IntN(5)])
		p := NewProbe(needle)
		if got, want := Index(text, needle), bytes.Index(lowered, []byte(needle)); got != want || indexByProbe(text, needle) != want || p.Next(text) != p.nextByWords(text) {
			t.Fatalf("%q is in %q at %d, not %d; the probe fits at %d or %d", needle, text, want, got, p.Next(text), p.nextByWords(text))
		}
	}
}
