package text

// spelling is a word's setting as the writer finds it: the text from and to there, and the flags of its wordKey.
type spelling struct {
	from, to uint32
	flags    keyFlags
}

func newSpelling(from, to uint32, flags keyFlags) spelling {
	return spelling{from, to, flags | keyFlags(to-from)<<keySizeShift}
}

func (s spelling) size() uint32 { return s.to - s.from }

// nextFlags has the flags for the first byte of the next word, and tails the end of a tail for the byte after its digits.
var nextFlags, tails = func() (next [256]keyFlags, tails [256]tail) {
	for i := range next {
		c := byte(i)
		next[c] = keyHasDigit*keyFlags(one(isDigit(c))) | keyFlags(thenLetter)<<keyTailShift*keyFlags(one(isLetter(c)))
		tails[c] = thenGap + notUnderscore*tail(one(c != '_'))
		if isLetter(c) {
			tails[c] = thenLetter
		}
	}
	return next, tails
}()

// describe sets the spellings of the first few words. flags is keyFolded or 0.
// Only a word that ends with a letter tells of the next word, since others mostly belong to numbers and IDs.
func (f *wordFinder) describe(spellings []spelling, flags keyFlags) {
	words, limit, n := f.words, uint32(len(f.text)), len(spellings)
	words.Reserve(1)
	words.Starts[words.Len], words.DigitEnds[words.Len] = limit, limit
	text := f.text[:limit+1]
	text[limit], flags = 0, flags|keyIsSetting
	starts, nexts, ends, digitEnds := words.Starts[:n], words.Starts[1:][:n], words.Ends[:n], words.DigitEnds[1:][:n]
	var gapStart uint32
	for i, end := range ends {
		next, digitsEnd, before := nexts[i], digitEnds[i], min(starts[i]-gapStart, maxGapBefore)
		gapStart = end
		then := keyFlags(tails[text[digitsEnd]])
		if digitsEnd == limit {
			then = keyFlags(thenEnd)
		}
		then += keyFlags(digitsEnd-next-1) * keyFlags(oneDigit)
		if digitsEnd-next >= maxLabelDigits {
			then = (maxLabelDigits - 1) * keyFlags(oneDigit)
		}
		about := nextFlags[text[next]] & -keyFlags(one(isLetter(text[end-1])))
		hasDigit := about / keyHasDigit & 1
		about |= then<<keyTailShift&-hasDigit | keyFlags(next-end)<<keyAfterShift | keyFlags(one(next == limit))*keyFlags(endsAtEnd)<<keyEndingShift
		to := next + uint32(hasDigit)
		if next-end > maxGapAfter {
			to, about = end+maxGapAfter, maxGapAfter<<keyAfterShift|keyFlags(isCut)<<keyEndingShift
		}
		spellings[i] = newSpelling(starts[i]-before, to, about|flags|keyFlags(before))
	}
	f.markFolded(spellings)
}

// markFolded marks the settings that tell of some changed text, or of a byte beside that.
func (f *wordFinder) markFolded(spellings []spelling) {
	first, digitEnds := 0, f.words.DigitEnds[1:]
	for _, c := range f.changed {
		for first < len(spellings) && digitEnds[first] < c.from {
			first++
		}
		for i := first; i < len(spellings) && spellings[i].from <= c.to; i++ {
			spellings[i].flags |= keyFolded
		}
	}
}
