package lex

import (
	"math/rand/v2"
	"regexp"
	"testing"
)

func TestColumnsHaveTheWordsOfAnExpression(t *testing.T) {
	words := regexp.MustCompile(`([0-9]*)[0-9a-zA-Z]*`)
	var classes []*regexp.Regexp
	for _, class := range []string{`[0-9]`, `[a-f]`, `[A-F]`, `[g-zG-Z]`, `[a-zA-Z]{2}$`} {
		classes = append(classes, regexp.MustCompile(class))
	}
	r := rand.New(rand.NewPCG(3, 4))
	var s Scanner
	var usual, byBits Columns
	for range 2000 {
		text, base, tag, n := randomText(r), r.Uint32N(1000), r.Uint64(), usual.Len
		s.Scan(text)
		s.AppendWords(&usual, base, tag)
		byBits.Reserve(len(text))
		expandByBits(&byBits, s.findEdges(), s.Folded, base, tag)
		for _, at := range words.FindAllStringSubmatchIndex(text, -1) {
			if at[0] == at[1] {
				continue
			}
			want := [4]uint32{base + uint32(at[0]), base + uint32(at[1]), base + uint32(at[3])}
			for bit, class := range classes {
				if class.MatchString(text[at[0]:at[1]]) {
					want[3] |= 1 << bit
				}
			}
			if at[1] < len(text) && IsJoiner(text[at[1]]) {
				want[3] |= uint32(Joined)
			}
			for _, c := range []*Columns{&usual, &byBits} {
				if got := [4]uint32{c.Starts[n], c.Ends[n], c.DigitEnds[n], c.Classes[n]}; got != want || c.Tags[n] != tag {
					t.Fatalf("%q: a word is %v with tag %d, want %v with %d", text, got, c.Tags[n], want, tag)
				}
			}
			n++
		}
		if usual.Len != n || byBits.Len != n {
			t.Fatalf("%q: %d and %d words, want %d", text, usual.Len, byBits.Len, n)
		}
	}
}
