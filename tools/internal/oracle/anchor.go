package oracle

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/line"
)

// anchor is the last 8 bytes of a folded run of ASCII letters and digits, or a
// hash of two such runs in a row. A line is tested only against the filters
// whose anchor it holds, so its cost hardly grows with the number of filters.
type anchor uint64

func pair(first, second anchor) anchor { return first*0xff51afd7ed558ccd + second }

// asciiLower folds a byte. asciiWord is all ones for an ASCII letter or digit.
var asciiLower, asciiWord = func() (lower [256]byte, word [256]anchor) {
	for c := range 256 {
		lower[c] = byte(c)
		if 'A' <= c && c <= 'Z' {
			lower[c] += 'a' - 'A'
		}
		if l := lower[c]; 'a' <= l && l <= 'z' || '0' <= l && l <= '9' {
			word[c] = ^anchor(0)
		}
	}
	return lower, word
}()

// load makes r the subject.
func (s *subject) load(r *line.Record) {
	s.Record, s.folded, s.starts = r, s.folded[:0], append(s.starts[:0], 0)
	for i := range r.Fields {
		s.add(r.Fields[i].Value)
	}
	s.add(r.Message)

	// No branch depends on the text: words end too irregularly to be predicted.
	folded := s.folded
	words := slices.Grow(s.words[:0], len(folded))[:len(folded)]
	var word, inWord anchor
	n := 0
	for i, c := range folded {
		c = asciiLower[c]
		folded[i] = c
		words[n] = word
		n += int(inWord &^ asciiWord[c] & 1)
		inWord = asciiWord[c]
		word = (word<<8 | anchor(c)) & inWord
	}
	s.words = words[:n]
}

// add appends a value, leaving it to load to fold plain ASCII.
func (s *subject) add(value string) {
	if utf8.RuneCountInString(value) != len(value) {
		value = strings.Map(fold, value)
	}
	s.folded = append(append(s.folded, value...), 0)
	s.starts = append(s.starts, len(s.folded))
}

// anchorOf returns an anchor that every line matching the filter holds, if it knows one.
func anchorOf(filter []Clause) (anchor, bool) {
	for _, c := range slices.Backward(filter) {
		if c.Op != Words && c.Op != Exact {
			continue
		}
		var s subject
		s.load(&line.Record{Message: c.Value})
		if n := len(s.words); n > 1 {
			return pair(s.words[n-2], s.words[n-1]), true
		} else if n == 1 {
			return s.words[0], true
		}
	}
	return 0, false
}

const anchorBits = 21

// index finds the groups that a line might match.
type index struct {
	present    [1 << anchorBits / 64]uint64 // spares most words the map
	anchored   map[anchor][]*group
	unanchored []*group
}

func (a anchor) bit() uint64 { return uint64(a) * 0x9e3779b97f4a7c15 >> (64 - anchorBits) }

func (x *index) mayHave(a anchor) bool { return x.present[a.bit()/64]>>(a.bit()%64)&1 != 0 }

func (x *index) add(filter []Clause, g *group) {
	a, ok := anchorOf(filter)
	if !ok {
		x.unanchored = append(x.unanchored, g)
		return
	}
	x.present[a.bit()/64] |= 1 << (a.bit() % 64)
	x.anchored[a] = append(x.anchored[a], g)
}

// appendMatches appends each group that s matches, once.
func (x *index) appendMatches(dst []*group, s *subject) []*group {
	previous := ^anchor(0) // no word
	for _, word := range s.words {
		if x.mayHave(word) {
			dst = appendMatching(dst, x.anchored[word], s)
		}
		if both := pair(previous, word); x.mayHave(both) {
			dst = appendMatching(dst, x.anchored[both], s)
		}
		previous = word
	}
	return appendMatching(dst, x.unanchored, s)
}

func appendMatching(dst, groups []*group, s *subject) []*group {
next:
	for _, g := range groups {
		for i := range g.tests {
			if !g.tests[i].matches(s) {
				continue next
			}
		}
		if !slices.Contains(dst, g) {
			dst = append(dst, g)
		}
	}
	return dst
}
