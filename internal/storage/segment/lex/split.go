package lex

import (
	"math/bits"
	"slices"
)

// SlotMark stands for a variable word in a pattern.
const SlotMark = 0x80

// SplitRoom is how much room Split needs in each list, beyond the length of the value, if it is not to allocate.
const SplitRoom = chunkBytes

// Split parts v, which was scanned last, into its pattern and its variable words, and returns how many those are. A space follows
// each word, unless just one byte parts it from the next. Then that byte does.
func (s *Scanner) Split(v string, pattern, words *[]byte) (count int) {
	*pattern, *words = slices.Grow(*pattern, len(v)+SplitRoom), slices.Grow(*words, len(v)+SplitRoom)
	if hasCompress {
		return s.splitByMasks(v, pattern, words)
	}
	return s.splitByWords(v, pattern, words)
}

func (s *Scanner) splitByWords(v string, pattern, words *[]byte) (count int) {
	var copied uint32
	variables := s.Variables()
	for i, w := range variables {
		after := byte(' ')
		if i+1 < len(variables) && variables[i+1].Start == w.End+1 {
			after = v[w.End]
		}
		*pattern = append(append(*pattern, v[copied:w.Start]...), SlotMark)
		*words = append(append(*words, v[w.Start:w.End]...), after)
		copied = w.End
	}
	*pattern = append(*pattern, v[copied:]...)
	return len(variables)
}

// parting has a bit for each byte of a chunk. Those of toPattern and toWords go there, and those of slots and spaces are replaced on the way.
type parting struct{ toPattern, slots, toWords, spaces uint64 }

// splitByMasks has no branch for each word.
func (s *Scanner) splitByMasks(v string, pattern, words *[]byte) (count int) {
	if len(s.partings) < len(s.chunks) {
		s.partings = make([]parting, cap(s.chunks))
	}
	partings := s.partings[:len(s.chunks)]
	var digits, others endsWith
	var before uint64
	for i := range partings {
		c := &s.chunks[i]
		word := c.word()
		partings[i].spaces = variableEnds(word, before, digits.next(word, c.digit), others.next(word, c.otherLetter))
		before = word
	}
	// Each word is filled in backwards from its end, so this goes from the last chunk to the first.
	inText := uint64(1)<<(len(v)%chunkBytes&63) - 1
	var nextEnds, nextVariable uint64
	for i := len(partings) - 1; i >= 0; i-- {
		ends, word := partings[i].spaces, s.chunks[i].word()
		lasts := ends>>1 | nextEnds<<63
		variable := fillDown(lasts|nextVariable<<63&word, word)
		partings[i] = parting{inText&^variable | lasts, lasts, variable | ends, ends &^ (variable>>1 | nextVariable<<63)}
		count += bits.OnesCount64(ends)
		inText, nextEnds, nextVariable = ^uint64(0), ends, variable
	}
	p, w := *pattern, *words
	patternBytes, wordBytes := compress(partings, v, &p[:len(p)+1][len(p)], &w[:len(w)+1][len(w)])
	*pattern = (*pattern)[:len(p)+patternBytes]
	*words = (*words)[:len(w)+wordBytes]
	return count
}

// fillDown extends each of the seeds through the bits of runs that lie just below it.
func fillDown(seeds, runs uint64) uint64 {
	seeds, runs = seeds|seeds>>1&runs, runs&(runs>>1)
	seeds, runs = seeds|seeds>>2&runs, runs&(runs>>2)
	seeds, runs = seeds|seeds>>4&runs, runs&(runs>>4)
	seeds, runs = seeds|seeds>>8&runs, runs&(runs>>8)
	seeds, runs = seeds|seeds>>16&runs, runs&(runs>>16)
	return seeds | seeds>>32&runs
}
