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
}

type openRun struct {
	key  wordKey
	from uint32
}

const (
	// A word with a digit may be an ID from minVariableBytes on. It gets places once it has been seen oftenSeen times.
	minVariableBytes, oftenSeen = 4, 3
	sightingBits                = 17
	// Past maxSettings, words are listed with no place. That bounds the memory.
	maxSettings = 1 << 20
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
		r.keys, r.ended = append(r.keys, o.key), append(r.ended, placedRun{run{o.from, to}, place})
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
	if number > r.number+1 {
		r.endFrom(0, r.number+1)
	}
	r.number, r.place = number, 0
}

// addWords lists a string under the words of one of its texts. flags is keyFolded or 0.
func (x *indexWriter) addWords(f *wordFinder, number uint32, flags keyFlags, plain bool) {
	r, n := &x.runs, f.words.Len
	r.moveTo(number)
	placed := 0
	if x.places && x.words.settings < maxSettings {
		placed = min(n, maxPlaces-int(r.place))
		for len(r.open) < int(r.place)+placed {
			r.open = append(r.open, openRun{})
		}
	}
	x.placeWords(f, placed, flags, plain)
	r.place += uint32(placed)
	for i := placed; i < n; i++ {
		start, end := f.words.Starts[i], f.words.Ends[i]
		x.addPlain(f.folded()[start:end], lex.Class(f.words.Classes[i]), number)
		if !plain && start > 0 && lex.StartsEscape(f.text[start-1]) {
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

// placeWords is addWords for the first n.
func (x *indexWriter) placeWords(f *wordFinder, n int, flags keyFlags, plain bool) {
	r, text, words, changed := &x.runs, f.text, f.words, f.changed
	open, starts, ends, limit := r.open[r.place:][:n], words.Starts[:words.Len], words.Ends[:n], uint32(len(text))
	var gapStart uint32
	for i, end := range ends {
		start, next := starts[i], limit
		if i+1 < len(starts) {
			next = starts[i+1]
		}
		before := min(start-gapStart, maxGapBefore)
		gapStart = end
		// The key has the text up to to, and tells of that up to told.
		to, told, about := next, next, flags|keyIsSetting|keyFlags(next-end)<<keyAfterShift
		switch {
		case next-end > maxGapAfter:
			to, about = end+maxGapAfter, flags|keyIsSetting|maxGapAfter<<keyAfterShift|keyFlags(isCut)<<keyEndingShift
		case next == limit:
			about |= keyFlags(endsAtEnd) << keyEndingShift
		case !isLetter(text[end-1]):
		case isDigit(text[next]):
			to, told = next+1, words.DigitEnds[i+1]
			about |= keyHasDigit | keyFlags(tailOf(text, next, told))<<keyTailShift
		case isLetter(text[next]):
			about |= keyFlags(thenLetter) << keyTailShift
		}
		if len(changed) > 0 {
			for len(changed) > 0 && changed[0].to < start-before {
				changed = changed[1:]
			}
			if len(changed) > 0 && changed[0].from <= told {
				about |= keyFolded
			}
		}
		if !plain && before > 0 && lex.StartsEscape(text[start-1]) {
			x.placeAfterEscape(f, i, to, about)
		}
		var key wordKey
		size, o := to-(start-before), &open[i]
		if size <= maxKeyText {
			key.load(text, start-before, size)
			key[3] |= uint64(about|keyFlags(before)) << keyFlagsShift
			if key.equals(&o.key) {
				continue
			}
		}
		class := lex.Class(words.Classes[i])
		if x.isRare(f, start, end, class) {
			r.end(r.place+uint32(i), r.number)
			x.addPlain(f.folded()[start:end], class, r.number)
			continue
		}
		if size > maxKeyText {
			key = x.words.longKey(text[start-before:to], about|keyFlags(before))
			if key.equals(&o.key) {
				continue
			}
		}
		r.end(r.place+uint32(i), r.number)
		o.key, o.from = key, r.number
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

// tailOf returns the tail that follows the first of some digits.
func tailOf(text []byte, from, to uint32) tail {
	if to-from >= maxLabelDigits {
		return (maxLabelDigits - 1) * oneDigit
	}
	then := thenGap + notUnderscore
	switch {
	case int(to) == len(text):
		then = thenEnd
	case isLetter(text[to]):
		then = thenLetter
	case text[to] == '_':
		then = thenGap
	}
	return tail(to-from-1)*oneDigit + then
}

// placeAfterEscape lists the word that may start within word i. It has that one's place, and makes no run with other strings.
func (x *indexWriter) placeAfterEscape(f *wordFinder, i int, to uint32, about keyFlags) {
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
	about |= keyAfterEscape
	if to-start > maxKeyText {
		key = x.words.longKey(f.text[start:to], about)
	} else {
		key.load(f.text, start, to-start)
		key[3] |= uint64(about) << keyFlagsShift
	}
	r.keys, r.ended = append(r.keys, key), append(r.ended, placedRun{run{r.number, r.number + 1}, r.place + uint32(i)})
}
