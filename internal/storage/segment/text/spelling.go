package text

import (
	"encoding/binary"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// spellings has the settings of some words as the writer finds them: where the text of each lies, and the flags of its wordKey.
// Those count up to maxSpelledSize bytes. The lists have room for a vector after the last.
type spellings struct {
	from, to []uint32
	flags    []keyFlags
}

const (
	maxSpelledSize = 255
	vectorWords    = 16
	// beyondASCII is a class for a word that may have other characters, of which the word before then tells nothing.
	beyondASCII lex.Class = 1 << 7

	// The flags that depend on what follows a word.
	flagsOfCut       = maxGapAfter<<keyAfterShift | keyFlags(isCut)<<keyEndingShift
	flagsOfEnd       = keyFlags(endsAtEnd) << keyEndingShift
	flagsOfLetter    = keyFlags(thenLetter) << keyTailShift
	flagsOfMostDigit = (maxLabelDigits - 1) * keyFlags(oneDigit) << keyTailShift
)

func sized(flags keyFlags, size uint32) keyFlags {
	return flags%(1<<keySizeShift) | keyFlags(min(size, maxSpelledSize))<<keySizeShift
}

// describe sets the spellings of the first n words. flags is keyFolded or 0.
func (f *wordFinder) describe(s *spellings, n int, flags keyFlags, byVectors bool) {
	words, limit := f.words, uint32(len(f.text))
	s.from, s.to, s.flags = resized(s.from, n+vectorWords), resized(s.to, n+vectorWords), resized(s.flags, n+vectorWords)
	words.Reserve(1 + vectorWords)
	words.Starts[words.Len], words.DigitEnds[words.Len], words.Classes[words.Len] = limit, limit, uint32(beyondASCII)
	if byVectors && n > 0 {
		describeByVectors(s, &words.Starts[0], &words.Ends[0], &words.DigitEnds[0], &words.Classes[0], n, limit, flags|keyIsSetting)
	} else {
		s.describeByWords(words, n, limit, flags|keyIsSetting)
	}
	// Mark the settings that tell of some changed text, or of a byte beside that.
	first := 0
	for _, c := range f.changed {
		for first < n && words.DigitEnds[first+1] < c.from {
			first++
		}
		for i := first; i < n && s.from[i] <= c.to; i++ {
			s.flags[i] |= keyFolded
		}
	}
}

// describeByWords lets only a word that ends with letters tell of the next one, since others mostly belong to numbers and IDs.
func (s *spellings) describeByWords(words *lex.Columns, n int, limit uint32, flags keyFlags) {
	var gapStart uint32
	for i, end := range words.Ends[:n] {
		start, next, digitsEnd, nextClass := words.Starts[i], words.Starts[i+1], words.DigitEnds[i+1], lex.Class(words.Classes[i+1])
		before, to, about := min(start-gapStart, maxGapBefore), next, keyFlags(next-end)<<keyAfterShift
		switch {
		case next-end > maxGapAfter:
			to, about = end+maxGapAfter, flagsOfCut
		case next == limit:
			about |= flagsOfEnd
		case lex.Class(words.Classes[i])&lex.EndsInLetters == 0 || nextClass&beyondASCII != 0:
		case digitsEnd == next:
			about |= flagsOfLetter
		case digitsEnd-next >= maxLabelDigits:
			to, about = next+1, about|keyHasDigit|flagsOfMostDigit
		default:
			then := thenGap + notUnderscore*tail(one(nextClass&lex.Joined == 0))
			if digitsEnd == limit {
				then = thenEnd
			} else if digitsEnd < words.Ends[i+1] {
				then = thenLetter
			}
			to, about = next+1, about|keyHasDigit|keyFlags(tail(digitsEnd-next-1)*oneDigit+then)<<keyTailShift
		}
		s.from[i], s.to[i], s.flags[i], gapStart = start-before, to, sized(about|flags|keyFlags(before), to-start+before), end
	}
}

// findChanged lists the spellings whose keys are not those of the open runs, or are long. It returns how many they are.
func (s *spellings) findChanged(changed []uint32, open []openRun, text []byte, byVectors bool) (count int) {
	if byVectors && len(open) > 0 {
		return findChangedByVectors(s, &changed[0], open, &text[0])
	}
	for i := range open {
		from, flags, old := s.from[i], s.flags[i], &open[i].key
		window, mask := (*[lex.Padding]byte)(text[from:from+lex.Padding]), &keyMasks[min(flags>>keySizeShift, maxKeyText)]
		first := binary.LittleEndian.Uint64(window[:])&mask[0] ^ old[0] | (binary.LittleEndian.Uint64(window[8:])&mask[1] ^ old[1])
		rest := binary.LittleEndian.Uint64(window[16:])&mask[2] ^ old[2] | (binary.LittleEndian.Uint64(window[24:])&mask[3] ^ uint64(flags)<<keyFlagsShift ^ old[3])
		changed[count] = uint32(i)
		count += int(one(first|rest != 0))
	}
	return count
}
