package idfilter

import "github.com/shardlight/shardlight/internal/storage/segment/lex"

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

// spans says where a text has the words, and the pairs of numbers, that have keys.
type spans struct{ starts, ends []uint32 }

// find lists the spans among some words, in no order, and returns how many there are.
func (s *spans) find(words *lex.Columns, byVectors bool) (count int) {
	const vectorItems = 16
	if room := 2*words.Len + vectorItems; room > len(s.starts) {
		s.starts, s.ends = make([]uint32, 2*room), make([]uint32, 2*room)
	}
	if !byVectors || words.Len == 0 {
		return s.findByWords(words)
	}
	words.Reserve(vectorItems)
	return findByVectors(s, &words.Starts[0], &words.Ends[0], &words.Classes[0], words.Len)
}

func (s *spans) findByWords(words *lex.Columns) (count int) {
	var before lex.Word
	for i := range words.Len {
		w := lex.Word{Start: words.Starts[i], End: words.Ends[i], Class: lex.Class(words.Classes[i])}
		size, isNumber := w.End-w.Start, w.Class&lex.Characters == lex.Digit
		if size >= minNumberBytes && (isNumber || w.Class&lex.Digit != 0 && size >= minWordBytes) {
			s.starts[count], s.ends[count] = w.Start, w.End
			count++
		}
		if isNumber && before.Class&(lex.Characters|lex.Joined) == lex.Digit|lex.Joined && w.Start == before.End+1 && w.End-before.Start > minPairDigits {
			s.starts[count], s.ends[count] = before.Start, w.End
			count++
		}
		before = w
	}
	return count
}
