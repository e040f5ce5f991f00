package pattern

import (
	"encoding/binary"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// Splitter puts values in their split form, in which a segment's builder holds them.
//
// That form is the number of the value's pattern, in four bytes, and then its variable words
// as lex.Scanner.Split gives them, in which a pair of numbers can still be seen:
//
//	value  payment failed for order 88-4123 after 30ms
//	split  <7>88-4123 30ms␣
//
// Two values are equal if their split forms are. A group yields that form without spelling its pattern, so a merge
// neither copies nor hashes the text that lines share. A value that can be in no group follows its number whole.
type Splitter struct {
	// Patterns numbers the patterns. Its Meter is told of the work.
	Patterns intern.Table

	scanner lex.Scanner
	// These are memory for one call of Split. places has the index of each value's pattern, which neighbours often share.
	places   []uint32
	text     []byte
	patterns []string
	numbers  []uint32
}

const (
	numberBytes = 4
	// MaxSplitGrowth is the most by which a split form is longer than its value.
	MaxSplitGrowth = numberBytes + 1

	// A longer pattern than maxPatternBytes is mostly a stack trace that is seen once.
	maxPatternBytes = 1024
	// A value that can be in no group keeps only sortedBytes of its pattern, to be sorted by.
	// They are followed by wholeMark, a byte that no plain value's pattern has.
	sortedBytes = 192
	wholeMark   = "\xff"
)

// MayGroup reports whether the values of one of a Splitter's patterns may be stored as a group.
func MayGroup(pattern string) bool { return !strings.HasSuffix(pattern, wholeMark) }

// NumberOf returns the number of a split value's pattern.
func NumberOf(split string) uint32 { return binary.LittleEndian.Uint32(intern.Bytes(split)) }

// Omitted returns how much longer each value of one of a Splitter's patterns is than its split form.
func Omitted(pattern string) int {
	if !MayGroup(pattern) {
		return -numberBytes
	}
	return len(pattern) - 2*Slots(pattern) - numberBytes
}

// Split adds the split forms of a few values to a list.
func (s *Splitter) Split(list *intern.List, values []string) {
	text, patterns, first := s.text[:0], s.patterns[:0], list.Len()
	s.places = intern.Grow(s.places[:0], len(values))[:len(values)]
	for i, v := range values {
		s.Patterns.Meter.Spend(32 + len(v)/3)
		plain, start, wordsStart := s.scanner.Scan(v), len(text), len(list.Text)+numberBytes
		list.Text = intern.Grow(list.Text, numberBytes+len(v)+lex.SplitRoom)[:wordsStart]
		slots := s.scanner.Split(v, &text, &list.Text)
		if !plain || slots > MaxSlots || len(text)-start > maxPatternBytes {
			text, list.Text = append(text[:min(len(text), start+sortedBytes)], wholeMark...), append(list.Text[:wordsStart], v...)
		}
		list.End()
		if pattern := intern.String(text[start:]); len(patterns) == 0 || pattern != patterns[len(patterns)-1] {
			patterns = append(patterns, pattern)
		}
		s.places[i] = uint32(len(patterns) - 1)
	}
	s.text, s.patterns, s.numbers = text, patterns, intern.Grow(s.numbers[:0], len(patterns))[:len(patterns)]
	s.Patterns.AddAll(patterns, s.numbers)
	for i, place := range s.places {
		binary.LittleEndian.PutUint32(list.Text[list.Start(first+i):], s.numbers[place])
	}
}

// separator returns the byte that follows a word in the split form, given the pattern after the word's slot.
func separator(rest string) byte {
	if len(rest) > 1 && rest[1] == slotMark {
		return rest[0]
	}
	return ' '
}

// Join returns the value of a split form. It may keep the value in room, which it overwrites.
func (s *Splitter) Join(split string, room *[]byte) string {
	pattern, words := s.Patterns.At(int(NumberOf(split))), split[numberBytes:]
	if !MayGroup(pattern) {
		return words
	}
	value := (*room)[:0]
	for words != "" {
		at := strings.IndexByte(pattern, slotMark)
		end := strings.IndexByte(words, separator(pattern[at+1:]))
		value = append(append(value, pattern[:at]...), words[:end]...)
		pattern, words = pattern[at+1:], words[end+1:]
	}
	value = append(value, pattern...)
	*room = value
	return intern.String(value)
}
