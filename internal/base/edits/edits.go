// Package edits describes one short protobuf message by how it differs from another.
//
// Messages that change alike get the same steps, whatever numbers they hold, so many scripts together compress to almost nothing.
// For that, steps count in words and not in bytes. A word ends with a byte below 128, as a varint does. Any bytes will do.
package edits

import (
	"encoding/binary"
)

// A step below 128 is a word of one byte, and stands for itself.
const (
	stepEnd  = 128 + iota
	stepWord // followed by the length of the next word in Script.Words
	stepCopy // followed by a signed distance from the end of the last copy, and a count
)

// reach is how many words to either side a copy is looked for.
const reach = 64

// Script makes one or more messages, in order.
type Script struct {
	Steps []byte
	// Words are the longer words that could not be copied. They are kept apart, since they seldom repeat.
	Words []byte
}

// usualWords is more than most messages have, so their offsets stay on the stack.
const usualWords = 192

// starts returns the offset of each word, and then the length of data, in room if they fit.
func starts(room *[usualWords]int, data []byte) []int {
	offsets := room[:1]
	for i, b := range data {
		if b < 128 || i == len(data)-1 {
			offsets = append(offsets, i+1)
		}
	}
	return offsets
}

// Between returns the script that makes next from old.
func Between(old, next []byte) (s Script) {
	from, to := starts(new([usualWords]int), old), starts(new([usualWords]int), next)
	alike := func(i, j int) (words int) {
		for i+1 < len(from) && j+1 < len(to) && string(old[from[i]:from[i+1]]) == string(next[to[j]:to[j+1]]) {
			i, j, words = i+1, j+1, words+1
		}
		return words
	}
	for at, j := 0, 0; j+1 < len(to); {
		best, words := 0, 0
		for i := max(0, at-reach); i < min(len(from)-1, at+reach); i++ {
			if old[from[i]] == next[to[j]] {
				if n := alike(i, j); n > words {
					best, words = i, n
				}
			}
		}
		word := next[to[j]:to[j+1]]
		switch {
		case to[j+words]-to[j] > 1:
			s.Steps = binary.AppendUvarint(binary.AppendVarint(append(s.Steps, stepCopy), int64(best-at)), uint64(words))
			at, j = best+words, j+words
		case word[0] < 128:
			s.Steps, j = append(s.Steps, word[0]), j+1
		default:
			s.Steps, s.Words, j = binary.AppendUvarint(append(s.Steps, stepWord), uint64(len(word))), append(s.Words, word...), j+1
		}
	}
	s.Steps = append(s.Steps, stepEnd)
	return s
}

// Add puts other after s.
func (s *Script) Add(other Script) {
	s.Steps, s.Words = append(s.Steps, other.Steps...), append(s.Words, other.Words...)
}

// Next takes the first message's steps off s, and makes that message from old. It fails if they
// do not fit, or would make more than limit bytes. Steps that were meant for another message may well fit.
func (s *Script) Next(old []byte, limit int) (next []byte, ok bool) {
	from, at := starts(new([usualWords]int), old), 0
	next = make([]byte, 0, len(old)+len(old)/2)
	for len(s.Steps) > 0 && len(next) <= limit {
		step := s.Steps[0]
		s.Steps = s.Steps[1:]
		switch {
		case step < 128:
			next = append(next, step)
		case step == stepEnd:
			return next, true
		case step == stepWord:
			size, n := binary.Uvarint(s.Steps)
			if n <= 0 || size > uint64(len(s.Words)) {
				return nil, false
			}
			next, s.Steps, s.Words = append(next, s.Words[:size]...), s.Steps[n:], s.Words[size:]
		case step == stepCopy:
			distance, n := binary.Varint(s.Steps)
			if n <= 0 || distance < int64(-at) || distance >= int64(len(from)-at) {
				return nil, false
			}
			at += int(distance)
			words, m := binary.Uvarint(s.Steps[n:])
			if m <= 0 || words >= uint64(len(from)-at) {
				return nil, false
			}
			next = append(next, old[from[at]:from[at+int(words)]]...)
			at, s.Steps = at+int(words), s.Steps[n+m:]
		default:
			return nil, false
		}
	}
	return nil, false
}
