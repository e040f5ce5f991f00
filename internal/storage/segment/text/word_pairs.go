package text

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// This file reads the BloomIndex by which a segment of version 2 tells which strings may have two words side by side.
// The postings of "not" and "the" meet in nearly every block, but "not the" is in few.
//
// A word pair is two neighbouring runs of ASCII letters and digits in folded text. Its key is their gap,
// with a little of each. That leaves out whatever would differ from one ID to the next.
//
//	text                left    gap    right
//	could not connect   uld     " "    not          up to three bytes of each
//	                    not     " "    con
//	took=512ms          ook     "="    5, 3 digits  the first digit, and how many lead
//	8f3a07 x9b          an ID   " "    an ID        three bytes with a digit among them

const (
	wordPairBytes = 3
	// Each word pair sets wordPairProbes bits.
	wordPairProbes = 4
	// someID stands for either side of a word pair. No letters or digits have this value.
	someID = 1
)

// letterBits has the bit that is set in each of three folded letters, and clear in a digit.
const letterBits = 0x404040

// leftOf returns the left side of a word pair, from the last few bytes before text[end].
func leftOf(text []byte, end, size uint32) uint64 {
	size = min(size, wordPairBytes)
	side := loadPadded(text, end-size) & (1<<(8*size&63) - 1)
	if size == wordPairBytes && side&letterBits != letterBits {
		return someID
	}
	return side
}

// rightOf returns the right side of a word pair.
func rightOf(text []byte, w lex.Word) uint64 {
	const eighthLetterBits = 0x4040404040404040
	head, size := loadPadded(text, w.Start), w.End-w.Start
	if head&0x40 == 0 {
		digits := min(uint32(bits.TrailingZeros64(head&eighthLetterBits)/8), size)
		return head&0xff | uint64(digits)<<8
	}
	mask := uint64(1)<<(8*min(size, wordPairBytes)&63) - 1
	if ^head&mask&letterBits != 0 {
		return someID
	}
	return head & mask
}

// maxLeadingDigits is the most digits that rightOf counts.
const maxLeadingDigits = 8

// loadPadded returns eight bytes of a lex.Scanner's text, which may run into its padding.
func loadPadded(text []byte, at uint32) uint64 { return binary.LittleEndian.Uint64(text[at:][:8]) }

// wordPairOf returns the hash of a word pair. It has a row of the BloomIndex in each twelve of its high bits.
func wordPairOf(text []byte, left uint64, gapStart uint32, right lex.Word) uint64 {
	gap := uint64(text[gapStart]) | uint64(right.Start-gapStart)<<8
	hash := (left | rightOf(text, right)<<24 | gap<<48) * 0x9e3779b97f4a7c15
	return (hash ^ hash>>32) * 0x9e3779b97f4a7c15
}

func wordPairRow(wordPair uint64, probe int) uint32 {
	return uint32(wordPair>>(52-12*probe)) % bloomRows
}

// wordPairs is what the phrases of one leaf ask of the filter.
type wordPairs struct {
	rows []uint32
	// countsDigits says that a word pair relies on a phrase's NoMoreDigits.
	countsDigits bool
}

// wordPairsOf returns the word pairs that every string with all of the phrases has.
func wordPairsOf(phrases []query.Term) (j wordPairs) {
	// More would leave hardly fewer zones.
	const maxWordPairs = 4
	var wordPairs []uint64
	var s lex.Scanner
	for _, p := range phrases {
		if p.Digits > 0 && !isLetterOrDigit(p.Word[len(p.Word)-1]) { // The first digit is not known.
			p.Digits, p.NoMoreDigits = 0, false
		}
		s.Scan(p.Word + strings.Repeat("0", p.Digits))
		text, words := s.Folded, s.Words()
		for i := 1; i < len(words); i++ {
			left, right := words[i-1], words[i]
			size := left.End - left.Start
			knowsLeft := left.Start > 0 || size >= wordPairBytes || p.Starts
			knowsRight := int(right.End) < len(text) || p.Ends || settlesRight(text[right.Start:])
			if knowsLeft && (knowsRight || p.NoMoreDigits) {
				wordPairs = append(wordPairs, wordPairOf(text, leftOf(text, left.End, size), left.End, right))
				j.countsDigits = j.countsDigits || !knowsRight
			}
		}
	}
	slices.Sort(wordPairs)
	wordPairs = slices.Compact(wordPairs)
	for _, wordPair := range wordPairs[:min(len(wordPairs), maxWordPairs)] {
		for probe := range wordPairProbes {
			j.rows = append(j.rows, wordPairRow(wordPair, probe))
		}
	}
	return j
}

// settlesRight reports whether all the words that start so make the same right side.
func settlesRight(start []byte) bool {
	if start[0] > '9' {
		return len(start) >= wordPairBytes
	}
	return len(start) >= maxLeadingDigits || slices.Max(start) > '9'
}

// addWithWordPairs adds to set the strings that may have the word pairs.
func (c *Cursor) addWithWordPairs(set rowset.Set, j wordPairs) {
	bloom := &c.store.WordPairs
	for _, r := range bloom.thingsOf(c.file, bloom.zonesIn(c.file, j.rows...)) {
		if int(r.to) > c.store.Len {
			page.Fail(codec.Unreadable("the filter of word pairs"))
		}
		set.AddRange(int(r.from), int(r.to))
	}
	if j.countsDigits {
		c.AddTo(set, c.lookup(selectorsKey))
	}
}
