//go:build !amd64 || purego

package lex

import "encoding/binary"

func classify(chunks []chunk, text []byte) { classifyByWords(chunks, text) }

// skipEven returns an index from at on, before which no byte is odd.
func skipEven(text string, at int) int {
	for at+8 <= len(text) && oddIn(binary.LittleEndian.Uint64([]byte(text[at:at+8]))) == 0 {
		at += 8
	}
	return at
}

func (s *Scanner) fill(v string) { s.fillByCopying(v) }
