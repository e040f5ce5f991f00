package text

import (
	"encoding/binary"
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// A word's context is a little of the text around one of its occurrences. The postings of a frequent word are
// divided by context, so that a search for a phrase or an expression can take or leave whole lists, and read no string.
// What a context has depends on what the writer has seen often so far:
//
//	seen often       text                context of the first word
//	nothing          took 512ms          none
//	the word         took 512ms          "took 5", two more digits, then a letter
//	                 ('Lyon', 'Oslo')    "('Lyon', 'O"
//	the two words    not the one         "not the "
//	several words    HTTP/1.1" 200       "HTTP/1.1" "
//
// Whatever a context says is true, so a reader relies on none of these choices.

// context is a context as it is stored: a head, the text, and a tail.
// The head has how many bytes of the text come before the word, and perhaps foldedFlag.
type context []byte

const (
	maxBeforeBytes = 2
	// foldedFlag says that the text is cut from the folded value. Without it, the value as it is shown is all ASCII, and has exactly this text.
	foldedFlag = 4
)

func (c context) before() int    { return int(c[0] &^ foldedFlag) }
func (c context) isFolded() bool { return c[0]&foldedFlag != 0 }
func (c context) text() []byte   { return c[1 : len(c)-1] }
func (c context) tail() tail     { return tail(c[len(c)-1]) }

// tail says what follows a context's text: four times a number of digits, plus what comes after those.
type tail uint8

// What comes after a tail's digits. A letter is an ASCII one, and a gap is any byte but such a letter or a digit.
const (
	thenAnything tail = iota
	thenEnd
	thenLetter
	thenGap

	oneDigit
)

func (t tail) digits() int { return int(t / oneDigit) }
func (t tail) then() tail  { return t % oneDigit }

// frequencies estimates how often each word, and each few words in a row, have been seen. Those whose hashes
// collide share a count. The hashes have no seed, so that the same strings always make the same file.
type frequencies struct {
	words, phrases [1 << frequencyBits]uint8
}

const (
	frequencyBits = 16
	// Only one string in sampledStrings is counted, so often is about 500 times. Fewer strings cost little to read.
	often, sampledStrings = 64, 8
	// A longer gap is cut.
	maxGapBytes = 5
)

// placeOfWord returns where in frequencies.words a word of a padded text is counted.
func placeOfWord(text []byte, start, end uint32) uint32 {
	window, mask := (*[16]byte)(text[start:][:16]), &keyMasks[min(end-start, 16)]
	k := wordKey{binary.LittleEndian.Uint64(window[:]) & mask[0], binary.LittleEndian.Uint64(window[8:]) & mask[1]}
	return uint32(k.fixedHash() >> (64 - frequencyBits))
}

// scanned is a value whose words are being indexed. Both texts have lex.Padding.
type scanned struct {
	folded []byte
	words  []lex.Word
	// Contexts are cut from source, and have flags in their heads.
	source []byte
	flags  uint32
	// sampled is 1 if this string's words are counted, and otherwise 0.
	sampled uint8
}

// setKey counts one occurrence, and sets the key to list it under. It starts at or within v.words[i], and ends with that.
func (f *frequencies) setKey(k *wordKey, v *scanned, i int, start uint32) {
	word := v.words[i]
	count := &f.words[placeOfWord(v.folded, start, word.End)]
	if *count < often {
		*count += v.sampled
		k.load(v.folded, start, word.End-start)
		return
	}
	var before uint32
	if start == word.Start && start > 0 {
		before = min(start, maxBeforeBytes)
		if v.folded[start-1] == ' ' || i > 0 && v.words[i-1].End == start-1 {
			before = 1
		}
	}
	from := start - before
	to, t := f.loadPhrase(k, v, i, from), thenAnything
	switch int(to) {
	case 0:
		to, t = v.pastGap(i)
		if limit := min(word.End+maxGapBytes+1, from+maxKeyText); to > limit {
			to, t = limit, thenAnything
		}
		k.load(v.source, from, to-from)
	case len(v.folded):
		t = thenEnd
	}
	k.markContext(before|v.flags, t)
}

// phraseWords are the lengths of phrase that are tried, once its first two words are frequent. The first is as many as fit.
var phraseWords = [...]int{maxKeyText, 4, 3, 2}

// loadPhrase loads the longest frequent phrase that starts with v.words[i], and the gap after it. It returns the end of that, or 0 if there is none.
func (f *frequencies) loadPhrase(k *wordKey, v *scanned, i int, from uint32) (to uint32) {
	if i+1 == len(v.words) || f.countPhrase(k, v, i+2, from) == 0 {
		return 0
	}
	for n := 0; to == 0; n++ {
		to = f.countPhrase(k, v, i+phraseWords[n], from)
	}
	return to
}

// countPhrase loads the text up to a word, and counts it. It returns the text's end if that is frequent, and otherwise 0.
func (f *frequencies) countPhrase(k *wordKey, v *scanned, word int, from uint32) uint32 {
	to := uint32(len(v.folded))
	if word < len(v.words) {
		to = v.words[word].Start
	}
	to = min(to, from+maxKeyText)
	k.load(v.source, from, to-from)
	count := &f.phrases[k.fixedHash()>>(64-frequencyBits)]
	if *count >= often {
		return to
	}
	*count += v.sampled
	return 0
}

// pastGap returns the end and the tail of a context that has the gap after v.words[i], and the first byte of the next word.
func (v *scanned) pastGap(i int) (to uint32, _ tail) {
	if i+1 == len(v.words) {
		return uint32(len(v.folded)), thenEnd
	}
	next := v.words[i+1]
	if !isDigit(v.folded[next.Start]) {
		return next.Start + 1, thenAnything
	}
	digits, then := v.leadingDigits(next), thenGap
	switch {
	case digits == maxLabelDigits:
		then = thenAnything
	case next.Start+digits < next.End:
		then = thenLetter
	case int(next.End) == len(v.folded):
		then = thenEnd
	}
	return next.Start + 1, tail(digits-1)*oneDigit + then
}

// leadingDigits counts the digits that a word starts with, up to maxLabelDigits.
func (v *scanned) leadingDigits(word lex.Word) uint32 {
	// This bit is set in a letter, and clear in a digit.
	const letterBits = 0x4040404040404040
	head := v.folded[word.Start:][:maxLabelDigits]
	digits := bits.TrailingZeros64(binary.LittleEndian.Uint64(head)&letterBits) / 8
	if digits == 8 {
		digits += bits.TrailingZeros64(binary.LittleEndian.Uint64(head[8:])&letterBits) / 8
	}
	return min(uint32(digits), word.End-word.Start)
}
