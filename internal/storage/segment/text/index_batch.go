package text

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// batch is some values whose words have yet to be listed.
//
// Whether a word is an ID, a label or frequent cannot be predicted, and a branch on each costs more than
// the rest of its work. So the words go through one pass after another. Each pass sorts them into
// lists with no branch, and the next takes one of those lists.
type batch struct {
	// folded has the values, each after valueMark. source has them again as contexts are cut from them.
	folded, source []byte
	tokens         []token

	// The rest is memory for the passes. Each of words is the token of a key, and of that key's number.
	words, ids, labels, numbers, ends []uint32
	keys                              []wordKey
	sightings                         []sighting
	// The last frequentIDs of words are IDs.
	frequentIDs int
	// rare has places in words.
	rare            []uint32
	frequent, spare []phrase
}

// valueMark is a digit, so that a value's first word is not taken to follow a gap or a letter.
const valueMark = "000"

// batchTokens keeps the passes within the processor's nearest caches.
const batchTokens = 512

// token is a word of a batch.
type token struct {
	start, end uint32
	// limit is the end of its value. The words that follow it there are the tokens from next on that start before that.
	limit, next uint32
	// number is that of the string.
	number uint32
	class  lex.Class
	flags  uint8
}

// unlisted is a class for a run of ASCII letters and digits that is only the neighbour of others.
const unlisted lex.Class = 1 << 7

// wordPart is a word that is the end, or all, of one of a value's runs of ASCII letters and digits.
type wordPart struct {
	lex.Word
	of uint32
}

// add takes a folded value, its runs and any further words. shown is the value in its own letter case, or else empty.
func (b *batch) add(folded []byte, shown string, runs []lex.Word, parts []wordPart, number uint32) {
	base, flags := uint32(len(b.folded)+len(valueMark)), uint8(0)
	b.folded, b.source = append(append(b.folded, valueMark...), folded...), append(append(b.source, valueMark...), shown...)
	if shown == "" {
		b.source, flags = append(b.source, folded...), foldedFlag
	}
	limit, first := uint32(len(b.folded)), uint32(len(b.tokens)+len(parts))
	for _, p := range parts {
		b.tokens = append(b.tokens, token{base + p.Start, base + p.End, limit, first + p.of + 1, number, p.Class, flags})
	}
	b.tokens = resized(b.tokens, int(first)+len(runs))
	tokens := b.tokens[first:][:len(runs)]
	for i, w := range runs {
		t := &tokens[i]
		t.start, t.end, t.limit, t.next, t.number, t.class, t.flags = base+w.Start, base+w.End, limit, first+uint32(i)+1, number, w.Class, flags
	}
}

func resized[T any](list []T, n int) []T { return slices.Grow(list, max(0, n-len(list)))[:n] }

// one compiles to no branch.
func one(set bool) uint32 {
	if set {
		return 1
	}
	return 0
}

// sortTokens fills words, ids and labels. It pads the texts and the tokens for the passes that follow.
func (b *batch) sortTokens() {
	n, end := len(b.tokens), uint32(len(b.folded))
	b.folded, b.source = resized(b.folded, int(end)+lex.Padding), resized(b.source, int(end)+lex.Padding)
	for range maxPhraseWords {
		b.tokens = append(b.tokens, token{start: end, end: end})
	}
	words, ids, labels, folded := resized(b.words, n), resized(b.ids, n), resized(b.labels, n), b.folded
	var wordCount, idCount, labelCount uint32
	for i := range n {
		t := &b.tokens[i]
		id, listed := oneIfID(t.end-t.start, t.class&lex.Digit != 0), one(t.class&unlisted == 0)
		words[wordCount], ids[idCount], labels[labelCount] = uint32(i), uint32(i), uint32(i)
		next := b.tokens[t.next].start
		wordCount, idCount = wordCount+listed&^id, idCount+listed&id
		labelCount += one(next < t.limit) & oneIfLabel(folded[t.end-2], folded[t.end-1], folded[next])
	}
	b.words, b.ids, b.labels, b.frequentIDs = words[:wordCount], ids[:idCount], labels[:labelCount], 0
}

// setKeys sets keys and numbers to those of the words, and then of the labels. It counts the words and their phrases.
func (b *batch) setKeys(f *frequencies) {
	n := len(b.words)
	b.keys, b.numbers = resized(b.keys, n+len(b.labels)), resized(b.numbers, n+len(b.labels))
	b.sortByFrequency(f)
	for _, at := range b.rare {
		t := &b.tokens[b.words[at]]
		b.keys[at].load(b.folded, t.start, t.end-t.start)
	}
	// A frequent word gets the longest frequent phrase that it starts, if its first two words are one.
	paired, unpaired := b.tryPhrases(f, 2, b.frequent, b.spare)
	for i := range unpaired {
		b.setShortContext(&unpaired[i])
	}
	settled := unpaired
	for _, words := range [...]uint32{asManyAsFit, maxPhraseWords, 3} {
		settled, paired = b.tryPhrases(f, words, paired, settled)
		b.setPhrases(settled)
	}
	b.setPhrases(paired)
	b.frequent, b.spare = paired, settled
	for i, at := range b.labels {
		b.setLabel(&b.keys[n+i], &b.tokens[at])
		b.numbers[n+i] = b.tokens[at].number
	}
}

// phrase is a frequent word, while its context is being chosen.
type phrase struct {
	token, key uint32
	// from is where its context starts, and to is the end of the longest frequent phrase so far.
	from, to uint32
}

func (b *batch) sightingOf(t *token) sighting {
	window, mask := (*[16]byte)(b.folded[t.start:]), &keyMasks[(t.end-t.start)%32]
	return sightingOf(fixedHash(binary.LittleEndian.Uint64(window[:])&mask[0], binary.LittleEndian.Uint64(window[8:])&mask[1], 0, 0), t.number)
}

// takeFrequentIDs counts the IDs, and moves those that are frequent to the end of words.
func (b *batch) takeFrequentIDs(f *frequencies) {
	b.sightings = resized(b.sightings, len(b.ids))
	for i, at := range b.ids {
		b.sightings[i] = b.sightingOf(&b.tokens[at])
	}
	rare := b.ids[:0]
	for i, at := range b.ids {
		if t := &b.tokens[at]; f.ids.oneIfFrequent(b.sightings[i]) == 1 && t.end-t.start <= maxWordBytes {
			b.words, b.frequentIDs = append(b.words, at), b.frequentIDs+1
		} else {
			rare = append(rare, at)
		}
	}
	f.ids.count(b.sightings)
	b.ids = rare
}

// sortByFrequency fills rare, frequent and the words' numbers.
func (b *batch) sortByFrequency(f *frequencies) {
	rare, frequent := resized(b.rare, len(b.words)), resized(b.frequent, len(b.words))
	b.sightings = resized(b.sightings, len(b.words))
	for i, at := range b.words {
		t := &b.tokens[at]
		b.sightings[i], b.numbers[i] = b.sightingOf(t), t.number
	}
	var count uint32
	firstID := len(b.words) - b.frequentIDs
	for i, s := range b.sightings {
		rare[uint32(i)-count], frequent[count].key = uint32(i), uint32(i)
		count += f.words.oneIfFrequent(s) | one(i >= firstID)
	}
	f.words.count(b.sightings[:firstID])
	b.rare, b.frequent = rare[:len(b.words)-int(count)], frequent[:count]
	for i := range b.frequent {
		p := &b.frequent[i]
		p.token = b.words[p.key]
		p.from = b.startOfContext(b.tokens[p.token].start)
	}
}

// A phrase has up to maxPhraseWords, or else asManyAsFit in a key.
const maxPhraseWords, asManyAsFit = 4, 0

// tryPhrases counts so many words from the start of each of some phrases, with the gap after them. It returns the
// phrases for which that is frequent, in the memory of some, and the others, in that of room.
func (b *batch) tryPhrases(f *frequencies, words uint32, some, room []phrase) (frequent, others []phrase) {
	b.ends = resized(b.ends, len(some))
	sightings, ends, tokens, source := b.sightings[:len(some)], b.ends, b.tokens, b.source
	for i := range some {
		from, t := some[i].from, &tokens[some[i].token]
		to := least(t.limit, from+maxKeyText)
		if words != asManyAsFit {
			to = least(to, tokens[t.next+words-1].start)
		}
		window, mask, order := (*[lex.Padding]byte)(source[from:]), &keyMasks[(to-from)%32], binary.LittleEndian
		hash := fixedHash(order.Uint64(window[:])&mask[0], order.Uint64(window[8:])&mask[1], order.Uint64(window[16:])&mask[2], order.Uint64(window[24:])&mask[3])
		sightings[i], ends[i] = sightingOf(hash, t.number), to
	}
	others = resized(room, len(some))
	var count uint32
	for i := range some {
		others[uint32(i)-count] = some[i]
		some[count] = some[i]
		some[count].to = ends[i]
		count += f.phrases.oneIfFrequent(sightings[i])
	}
	f.phrases.count(sightings)
	return some[:count], others[:len(some)-int(count)]
}

// setPhrases makes each of some phrases the context of its first word.
func (b *batch) setPhrases(phrases []phrase) {
	for _, p := range phrases {
		t, k := &b.tokens[p.token], &b.keys[p.key]
		k.load(b.source, p.from, p.to-p.from)
		k.markContext(t.start-p.from|uint32(t.flags), tail(one(p.to == t.limit))*thenEnd)
	}
}

// least is min with no branch, which the compiler would use for a number that a load waits for.
func least(a, b uint32) uint32 { return b + (a-b)&-one(a < b) }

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

// setShortContext sets the key of the context that has the gap after a word, and the first byte of the next, or all of a short one.
func (b *batch) setShortContext(p *phrase) {
	t, k := &b.tokens[p.token], &b.keys[p.key]
	next := &b.tokens[t.next]
	from, to, then := p.from, next.start+1, thenAnything
	switch {
	case to > t.limit:
		to, then = t.limit, thenEnd
	case isDigit(b.folded[next.start]):
		then = b.tailOfNumber(next)
	case next.end-next.start <= maxSpelledLetters && next.class&lex.Digit == 0 && next.end < t.limit:
		to, then = next.end, thenGap
	}
	if most := min(t.end+maxGapBytes+1, from+maxKeyText); to > most {
		to, then = most, thenAnything
	}
	k.load(b.source, from, to-from)
	k.markContext(t.start-from|uint32(t.flags), then)
}

// tailOfNumber returns what follows the first byte of a word, which is a digit.
func (b *batch) tailOfNumber(t *token) tail {
	digits, then := b.leadingDigits(t), thenGap
	switch {
	case digits == maxLabelDigits:
		then = thenAnything
	case t.start+digits < t.end:
		then = thenLetter
	case t.end == t.limit:
		then = thenEnd
	}
	return tail(digits-1)*oneDigit + then
}

// leadingDigits counts the digits that a word starts with, up to maxLabelDigits.
func (b *batch) leadingDigits(t *token) uint32 {
	// This bit is set in a letter, and clear in a digit.
	const letterBits = 0x4040404040404040
	head := b.folded[t.start:][:maxLabelDigits]
	digits := bits.TrailingZeros64(binary.LittleEndian.Uint64(head)&letterBits) / 8
	digits += digits / 8 * (bits.TrailingZeros64(binary.LittleEndian.Uint64(head[8:])&letterBits) / 8)
	return min(uint32(digits), t.end-t.start)
}
