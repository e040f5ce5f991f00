package idfilter

import (
	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// A word has a key if it is a number of minNumberBytes, or has a digit and minWordBytes.
// Two numbers that are joined by "-", "_" or "/" have one if together they have minPairDigits.
const (
	minNumberBytes = 6
	minWordBytes   = 10
	minPairDigits  = 5
)

func isID(size, digits int) bool {
	return digits == size && size >= minNumberBytes || digits > 0 && size >= minWordBytes
}

func countDigits(word string) (digits int) {
	for i := range len(word) {
		if word[i]-'0' <= 9 {
			digits++
		}
	}
	return digits
}

// plainKeys yields the keys of a plain value, from its folded text and its variable
// words.
func plainKeys(folded []byte, variables []lex.Word, yield func(key uint64, isPair bool)) {
	var number lex.Word // the last word that was one
	for _, w := range variables {
		word := folded[w.Start:w.End]
		if w.Class != lex.Digit {
			if w.Class&lex.Digit != 0 && len(word) >= minWordBytes {
				yield(xxh3.Hash(word), false)
			}
			continue
		}
		if len(word) >= minNumberBytes {
			yield(xxh3.Hash(word), false)
		}
		if number.End > 0 && w.Start == number.End+1 && isJoiner(folded[number.End]) && w.End-number.Start > minPairDigits {
			yield(xxh3.Hash(folded[number.Start:w.End]), true)
		}
		number = w
	}
}

func isJoiner(c byte) bool { return c == '-' || c == '_' || c == '/' }
