package query

import (
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Package norm and the tables of package unicode define folding and words, but take 50 to 200 ns for a character, and make garbage.
// So what they say of each character is kept in a table, which is filled a page at a time as characters are met.

// tabledRunes covers the first two planes, and so all emoji. The whole table would take 2 MiB.
const tabledRunes, pageRunes = 0x20000, 128

// runeFacts is what is known of one code point by itself.
type runeFacts struct {
	folded [11]byte
	size   uint8
	// lead and trail are the combining classes of the two ends of its decomposition.
	lead, trail uint8
	place       placing
	class       class
}

// placing says how a code point's folded form depends on its neighbours.
type placing uint8

const (
	standsAlone placing = iota
	// followsOthers may be sorted among the marks before it, or be cut off from too many of them.
	followsOthers
	needsNorm
)

var runePages [tabledRunes / pageRunes]atomic.Pointer[[pageRunes]runeFacts]

// factsOf takes a code point below tabledRunes.
func factsOf(r rune) *runeFacts {
	page := runePages[uint32(r)/pageRunes].Load()
	if page == nil {
		page = fillRunePage(r / pageRunes)
	}
	return &page[uint32(r)%pageRunes]
}

func fillRunePage(number rune) *[pageRunes]runeFacts {
	page := new([pageRunes]runeFacts)
	for i := range page {
		r, f := number*pageRunes+rune(i), &page[i]
		s := string(r)
		folded, about := appendFoldByNorm(nil, 0, s, nil), norm.NFD.PropertiesString(s)
		f.size, f.lead, f.trail, f.class = uint8(copy(f.folded[:], folded)), about.LeadCCC(), about.TrailCCC(), lookUpClass(r)
		switch {
		case len(folded) > len(f.folded) || r == dotAbove:
			f.place = needsNorm
		case f.lead != 0 || !norm.NFC.PropertiesString(s).BoundaryBefore() || !norm.NFKC.PropertiesString(s).BoundaryBefore():
			f.place = followsOthers
		}
	}
	runePages[number].Store(page)
	return page
}

// appendFoldedRun folds the valid characters beyond ASCII that s starts with onto the text in dst[origin:], and returns their length.
func appendFoldedRun(dst []byte, origin int, s string, meter *Meter) (_ []byte, length int) {
	// Package norm cuts a row of more than 30 marks, and one code point counts as up to four.
	const mostMarks, workPerCodePoint = 6, 4
	start, trail, marks := len(dst), uint8(0), 0
	for length < len(s) && s[length] >= utf8.RuneSelf {
		r, size := utf8.DecodeRuneInString(s[length:])
		if size == 1 {
			break
		}
		f := &untabled
		if r < tabledRunes {
			f = factsOf(r)
		}
		marks++
		if f.place == standsAlone {
			marks = 0
		} else if f.place == needsNorm || marks > mostMarks || f.lead != 0 && f.lead < trail {
			length += nonASCIILen(s[length:])
			return appendFoldByNorm(dst[:start], origin, s[:length], meter), length
		}
		end := len(dst) + int(f.size)
		if cap(dst)-len(dst) < len(f.folded) {
			dst = append(dst, f.folded[:]...)[:len(dst)]
		}
		*(*[len(f.folded)]byte)(dst[len(dst):cap(dst)]) = f.folded
		dst, trail, length = dst[:end], f.trail, length+size
		meter.Spend(workPerCodePoint)
	}
	return dst, length
}

var untabled = runeFacts{place: needsNorm}
