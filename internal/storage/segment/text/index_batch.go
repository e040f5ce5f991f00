package text

import (
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// batch is some values whose words have yet to be listed.
//
// Whether a word is an ID, a label or frequent cannot be predicted, and choosing its key takes up to five hashes.
// So where the processor can, it chooses the keys of eight words at once, with no branch.
type batch struct {
	// folded has the values, each after valueMark. source has them again as contexts are cut from them.
	folded, source []byte
	// tokens has the words. The tag of each is a valueTag.
	tokens lex.Columns
	parts  []partToken

	choices
}

// choices is what a batch's tokens are to be listed under.
type choices struct {
	// keys are for the wordIndex, and numbers has the string of each.
	keys    []wordKey
	numbers []uint32
	// ids has the tokens for the idIndex, and labels those that are labels.
	ids, labels []uint32
	// sightings has the counters that are to go up.
	sightings []uint32
}

// valueMark is a digit, so that a value's first word is not taken to follow a gap or a letter.
const valueMark = "000"

const (
	// batchTokens keeps a batch within the processor's nearest caches.
	batchTokens = 512
	// tokensAtOnce is how many fit a vector.
	tokensAtOnce = 8
)

// valueTag describes a value of a batch: | its string's number (32 bits) | its end (29) | foldedFlag or 0 (3) |.
type valueTag uint64

const tagFlagBits = 3

func (t valueTag) number() uint32 { return uint32(t >> 32) }
func (t valueTag) limit() uint32  { return uint32(t) >> tagFlagBits }
func (t valueTag) flags() uint32  { return uint32(t) & foldedFlag }

// unlisted is a class for a run of ASCII letters and digits that is only the neighbour of others.
const unlisted = 1 << 7

// wordPart is a word that is the end, or all, of one of a value's runs of ASCII letters and digits.
type wordPart struct {
	lex.Word
	of uint32
}

// partToken is the token of a wordPart, and the token that follows it in its value. Any other token's neighbour is the next in the list.
type partToken struct{ token, next int }

// add takes the value that was just scanned, and any further words. shown is the value in its own letter case, or else empty.
// It returns the classes of the value's runs.
func (b *batch) add(s *lex.Scanner, shown string, parts []wordPart, number uint32) (classes []uint32) {
	base, tag := uint32(len(b.folded)+len(valueMark)), uint64(number)<<32
	b.folded, b.source = append(append(b.folded, valueMark...), s.Folded...), append(append(b.source, valueMark...), shown...)
	if shown == "" {
		b.source, tag = append(b.source, s.Folded...), tag|foldedFlag
	}
	tag |= uint64(len(b.folded)) << tagFlagBits
	first := b.tokens.Len + len(parts)
	for _, p := range parts {
		b.parts = append(b.parts, partToken{b.tokens.Len, first + int(p.of) + 1})
		b.tokens.Append(lex.Word{Start: base + p.Start, End: base + p.End, Class: p.Class}, tag)
	}
	s.AppendWords(&b.tokens, base, tag)
	return b.tokens.Classes[first:b.tokens.Len]
}

func (b *batch) reset() {
	b.folded, b.source, b.parts, b.tokens.Len = b.folded[:0], b.source[:0], b.parts[:0], 0
}

func resized[T any](list []T, n int) []T { return slices.Grow(list, max(0, n-len(list)))[:n] }

// one compiles to no branch.
func one(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}

// choose fills the choices. A frequent ID of up to maxIDBytes is taken as any other frequent word. No value may be added afterwards.
func (b *batch) choose(f *frequencies, maxIDBytes uint32, byVectors bool) {
	n := b.tokens.Len
	b.makeRoom()
	chooseRuns := func(from, to int) {
		if byVectors && from < to {
			t := &b.tokens
			chooseByVectors(&b.choices, f, &b.source[0], &t.Starts[0], &t.Ends[0], &t.DigitEnds[0], &t.Classes[0], &t.Tags[0], from, to, int(maxIDBytes))
			return
		}
		for token := from; token < to; token++ {
			b.chooseFor(token, token+1, f, maxIDBytes)
		}
	}
	from := 0
	for _, p := range b.parts {
		chooseRuns(from, p.token)
		b.chooseFor(p.token, p.next, f, maxIDBytes)
		from = p.token + 1
	}
	chooseRuns(from, n)
	words := len(b.keys)
	b.keys = b.keys[:words+len(b.labels)]
	for i, token := range b.labels {
		b.setLabel(&b.keys[words+i], token)
		b.numbers = append(b.numbers, valueTag(b.tokens.Tags[token]).number())
	}
}

// makeRoom pads the texts and the tokens, and empties the choices. Whole vectors can then be read and written.
func (b *batch) makeRoom() {
	n, end := b.tokens.Len+tokensAtOnce, uint32(len(b.folded))
	b.folded, b.source = resized(b.folded, int(end)+lex.Padding), resized(b.source, int(end)+lex.Padding)
	for range maxPhraseWords + tokensAtOnce {
		b.tokens.Append(lex.Word{Start: end, End: end}, 0)
	}
	const mostKeys, mostSightings = 2, 5 // of one token
	b.keys, b.numbers = slices.Grow(b.keys[:0], mostKeys*n), slices.Grow(b.numbers[:0], mostKeys*n)
	b.ids, b.labels, b.sightings = slices.Grow(b.ids[:0], n), slices.Grow(b.labels[:0], n), slices.Grow(b.sightings[:0], mostSightings*n)
}

// chooseFor adds one token to the choices, given the token that follows it.
func (b *batch) chooseFor(token, next int, f *frequencies, maxIDBytes uint32) {
	t := &b.tokens
	start, size, class, tag := t.Starts[token], t.Ends[token]-t.Starts[token], lex.Class(t.Classes[token]), valueTag(t.Tags[token])
	if one(class&lex.EndsInLetters != 0)&one(t.Starts[next] < tag.limit())&one(b.leadingDigits(next) > 0) == 1 {
		b.labels = append(b.labels, uint32(token))
	}
	if class&unlisted != 0 {
		return
	}
	k := &b.keys[:len(b.keys)+1][len(b.keys)]
	k.load(b.folded, start, min(size, maxWordBytes))
	id := oneIfID(size, class&lex.Digit != 0)
	frequent := b.sight(f, wordCounters+id*idCounters, fixedHash(k[0], k[1], 0, 0), tag)
	if id == 1 && (!frequent || size > maxIDBytes) {
		b.ids = append(b.ids, uint32(token))
		return
	}
	b.keys, b.numbers = b.keys[:len(b.keys)+1], append(b.numbers, tag.number())
	if !frequent {
		return
	}
	from := b.startOfContext(start)
	to, then, ok := b.endOfPhrase(f, from, next, tag)
	if !ok {
		to, then = b.endOfShortContext(next, tag.limit())
		if most := min(start+size+maxGapBytes+1, from+maxKeyText); to > most {
			to, then = most, thenAnything
		}
	}
	k.load(b.source, from, to-from)
	k.markContext(start-from|tag.flags(), then)
}

// sight notes an occurrence of a word or a phrase, and reports whether that was frequent before this batch.
func (b *batch) sight(f *frequencies, counters uint32, hash uint64, tag valueTag) (frequent bool) {
	counter := counters + uint32(hash>>(64-frequencyBits))
	if tag.number()%sampledStrings == 0 {
		b.sightings = append(b.sightings, counter)
	}
	return f[counter] == often
}

// startOfContext takes the start of a word. Its context has up to maxBeforeBytes of the gap before that, and nothing before a space.
func (b *batch) startOfContext(start uint32) uint32 {
	two := (*[maxBeforeBytes]byte)(b.folded[start-maxBeforeBytes:])
	near := uint32(gapBytes[two[1]])
	return start - near - near&uint32(gapBytes[two[0]])&one(two[1] != ' ')
}

// gapBytes has 1 for each byte that is no ASCII letter or digit.
var gapBytes = func() (gaps [256]uint8) {
	for c := range gaps {
		gaps[c] = uint8(one(!isLetterOrDigit(byte(c))))
	}
	return gaps
}()

// A phrase has up to maxPhraseWords, or else as many as fit in a key.
const maxPhraseWords = 4

// endOfPhrase finds the longest frequent phrase that a word starts, if its first two words are one. A phrase has the gap after its last word.
func (b *batch) endOfPhrase(f *frequencies, from uint32, next int, tag valueTag) (to uint32, then tail, ok bool) {
	starts, most := b.tokens.Starts[next:][:maxPhraseWords], min(tag.limit(), from+maxKeyText)
	var text wordKey
	text.load(b.source, from, maxKeyText)
	isFrequent := func(to uint32) bool {
		mask := &keyMasks[(to-from)%32]
		return b.sight(f, phraseCounters, fixedHash(text[0]&mask[0], text[1]&mask[1], text[2]&mask[2], text[3]&mask[3]), tag)
	}
	to = min(most, starts[1])
	if !isFrequent(to) {
		return 0, 0, false
	}
	for _, longer := range [...]uint32{most, min(most, starts[3]), min(most, starts[2])} {
		if isFrequent(longer) {
			to = longer
			break
		}
	}
	return to, tail(one(to == tag.limit())) * thenEnd, true
}

// endOfShortContext ends a context after the first byte of the next word, or after all of a short one.
func (b *batch) endOfShortContext(next int, limit uint32) (to uint32, then tail) {
	start, end, digits := b.tokens.Starts[next], b.tokens.Ends[next], b.leadingDigits(next)
	switch {
	case start >= limit:
		return limit, thenEnd
	case end-start <= maxSpelledLetters && lex.Class(b.tokens.Classes[next])&lex.Digit == 0 && end < limit:
		return end, thenGap
	case digits == 0:
		return start + 1, thenAnything
	case digits == maxLabelDigits:
		then = thenAnything
	case start+digits < end:
		then = thenLetter
	case end == limit:
		then = thenEnd
	default:
		then = thenGap
	}
	return start + 1, tail(digits-1)*oneDigit + then
}

// leadingDigits counts the digits that a token starts with, up to maxLabelDigits.
func (b *batch) leadingDigits(token int) uint32 {
	return min(b.tokens.DigitEnds[token]-b.tokens.Starts[token], maxLabelDigits)
}
