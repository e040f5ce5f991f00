//go:build !purego

package lex

import (
	"bytes"

	"golang.org/x/sys/cpu"
)

var hasWideVectors = cpu.X86.HasAVX512BW && cpu.X86.HasBMI2

// fill is fillByCopying. Where it can, it reads v where that lies: a load that follows the stores of a copy has to wait for them.
func (s *Scanner) fill(v string) {
	if !hasWideVectors {
		s.fillByCopying(v)
		return
	}
	folded := s.Folded[:(len(s.chunks)+1)*chunkBytes]
	scanByWideVectors(&s.chunks[0], &folded[0], v, &vectors[0])
}

// scanByWideVectors writes a chunk, and 64 folded bytes, for each 64 bytes of the text and a zero after it. It then writes 64 zeros.
//
//go:noescape
func scanByWideVectors(chunks *chunk, folded *byte, text string, vectors *byte)

// classify fills in the chunks of the text, and folds the text.
func classify(chunks []chunk, text []byte) {
	if !cpu.X86.HasAVX2 {
		classifyByWords(chunks, text)
		return
	}
	classifyByVectors(&chunks[0], &text[0], len(chunks), &vectors[0])
}

// vectors has each byte that classifyByVectors compares with, 32 times over.
var vectors = func() (all []byte) {
	for _, c := range [...]byte{'0' - 1, '9', 'a' - 1, 'f', 'z', 0x20, 0x1b, '%', '#', '\\'} {
		all = append(all, bytes.Repeat([]byte{c}, 32)...)
	}
	return all
}()

//go:noescape
func classifyByVectors(chunks *chunk, text *byte, count int, vectors *byte)

// skipEven returns an index from at on, before which no byte is odd.
func skipEven(text string, at int) int {
	const vectorBytes = 16
	if len(text) < vectorBytes || at >= len(text) {
		return at
	}
	return indexOddByVectors(text, at, &vectors[0])
}

// indexOddByVectors is IndexOdd for an index within a text of at least 16 bytes.
//
//go:noescape
func indexOddByVectors(text string, at int, vectors *byte) int
