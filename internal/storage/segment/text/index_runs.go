package text

import (
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// runWriter finds the runs of strings that have one word, in one setting and at one place. It compares each word
// with the one that the string before has there. Most are the same, and those take no more work.
type runWriter struct {
	// open has the run at each place. Its key is zero if there is none.
	open []openRun
	// number is the string that is being indexed, and place is that of its next word.
	number, place uint32
	// keys and ended are runs that wait to go to the wordIndex.
	keys  []wordKey
	ended []placedRun
	// sightings tells the words that may be IDs, and yet keep coming.
	sightings *[1 << sightingBits]uint16

	// The rest is memory for placeWords.
	spellings spellings
	changed   []uint32
}

type openRun struct {
	key  wordKey
	from uint32
}

const (
	// A word with a digit may be an ID from minVariableBytes on. It gets places once it has been seen oftenSeen times.
	minVariableBytes, oftenSeen = 4, 3
	sightingBits                = 15
	// Past maxSettings, words are listed with no place. That bounds the memory. The lists of fewSettings fit the processor's cache.
	maxSettings, fewSettings = 1 << 20, 1 << 15
)

// isOften notes a word, and reports whether it has been seen often before. A word wears down another's count
// before it takes that one's place. The hash has no seed, so that the same strings always make the same file.
func (r *runWriter) isOften(word *wordKey) bool {
	const countBits, most = 4, 1<<4 - 1
	hash := word[0]*factor0 + word[1]*factor1 + word[2]*factor2 + word[3]*factor3
	seen, tag := &r.sightings[hash>>(64-sightingBits)], uint16(hash>>32)<<countBits
	count := *seen & most
	switch {
	case *seen-count == tag:
		*seen += uint16(one(count < most))
		return count >= oftenSeen
	case count > 1:
		*seen--
	default:
		*seen = tag + 1
	}
	return false
}

// end ends the run at a place, before some string.
func (r *runWriter) end(place, to uint32) {
	if o := &r.open[place]; o.key[3] != 0 {
		r.keys, r.ended = append(r.keys, o.key), append(r.ended, newPlacedRun(o.from, to, place))
		o.key[3] = 0
	}
}

// endFrom ends the runs from a place on.
func (r *runWriter) endFrom(place, to uint32) {
	place = min(place, uint32(len(r.open)))
	for at := place; int(at) < len(r.open); at++ {
		r.end(at, to)
	}
	r.open = r.open[:place]
}

// moveTo takes the number of the string whose words come next. It may be the present one.
func (r *runWriter) moveTo(number uint32) {
	if number == r.number {
		return
	}
	r.endFrom(r.place, r.number)
	if number > r.number+1 || number%(1<<runLengthBits) == 0 {
		r.endFrom(0, r.number+1)
	}
	r.number, r.place = number, 0
}

// addWords lists a string under the words of one of its texts. flags is keyFolded or 0.
func (x *indexWriter) addWords(f *wordFinder, number uint32, flags keyFlags) {
	r, n := &x.runs, f.words.Len
	r.moveTo(number)
	placed := 0
	if x.places && x.words.settings < x.mostSettings {
		placed = min(n, maxPlaces-int(r.place))
		for len(r.open) < int(r.place)+placed {
			r.open = append(r.open, openRun{})
		}
	}
	x.placeWords(f, placed, flags)
	r.place += uint32(placed)
	for i := placed; i < n; i++ {
		start, end := f.words.Starts[i], f.words.Ends[i]
		x.addPlain(f.folded()[start:end], lex.Class(f.words.Classes[i]), number)
		if f.hasEscapes && start > 0 && lex.StartsEscape(f.text[start-1]) {
			if inner := f.startAfterEscape(start, end); inner > 0 {
				x.filter.AddWord(f.folded()[inner:end])
				x.addWord(f.folded()[inner:end], number)
			}
		}
	}
	if len(r.keys) >= batchKeys {
		x.flush()
	}
}

// placeWords is addWords for the first n. It first finds those that differ from the string before, with next to no branch.
func (x *indexWriter) placeWords(f *wordFinder, n int, flags keyFlags) {
	r, text, words := &x.runs, f.text, f.words
	s, open := &r.spellings, r.open[r.place:][:n]
	f.describe(s, n, flags, hasVectors)
	r.changed = resized(r.changed, n+1)
	for _, i := range r.changed[:s.findChanged(r.changed, open, text, hasVectors)] {
		o, place, start, end, class := &open[i], r.place+i, words.Starts[i], words.Ends[i], lex.Class(words.Classes[i])
		if x.isRare(f, start, end, class) {
			r.end(place, r.number)
			x.addPlain(f.folded()[start:end], class, r.number)
			continue
		}
		spelled := text[s.from[i]:s.to[i]]
		if len(spelled) > maxKeyText && x.words.hasLong(&o.key, spelled, s.flags[i]) {
			continue
		}
		r.end(place, r.number)
		x.words.setKey(&o.key, spelled, s.flags[i])
		o.from = r.number
	}
	for i := 0; i < n && f.hasEscapes; i++ {
		if start := words.Starts[i]; start > 0 && lex.StartsEscape(text[start-1]) {
			x.placeAfterEscape(f, i)
		}
	}
}

// isRare reports whether a word is to be listed with no place.
func (x *indexWriter) isRare(f *wordFinder, start, end uint32, class lex.Class) bool {
	size := end - start
	if one(size > maxWordBytes)|one(size >= minVariableBytes)&one(class&lex.Digit != 0) == 0 {
		return false
	}
	var word wordKey
	word.load(f.text, start, min(size, maxKeyText))
	return !x.runs.isOften(&word) || size > maxKeyBytes
}

// placeAfterEscape lists the word that may start within word i. It has that one's place, and makes no run with other strings.
func (x *indexWriter) placeAfterEscape(f *wordFinder, i int) {
	r, end := &x.runs, f.words.Ends[i]
	start := f.startAfterEscape(f.words.Starts[i], end)
	if start == 0 {
		return
	}
	word := f.folded()[start:end]
	x.filter.AddWord(word)
	if x.isRare(f, start, end, lex.Digit*lex.Class(one(hasDigit(intern.String(word))))) {
		x.addWord(word, r.number)
		return
	}
	var key wordKey
	spelled := f.text[start:r.spellings.to[i]]
	x.words.setKey(&key, spelled, sized(r.spellings.flags[i]&^maxGapBefore|keyAfterEscape, uint32(len(spelled))))
	r.keys, r.ended = append(r.keys, key), append(r.ended, newPlacedRun(r.number, r.number+1, r.place+uint32(i)))
}
