package oracle

import (
	"bytes"
	"slices"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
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
	s.addEscapedElements()

	for i, c := range s.folded {
		s.folded[i] = asciiLower[c]
	}
	s.words = appendWords(s.words[:0], s.folded)
	if s.rules == Current {
		s.addWordsAfterEscapes()
	}
}

// appendWords appends the anchor of each word that ends within folded text.
func appendWords(dst []anchor, folded []byte) []anchor {
	// No branch depends on the text: words end too irregularly to be predicted.
	n := len(dst)
	dst = slices.Grow(dst, len(folded))[:n+len(folded)]
	var word, inWord anchor
	for _, c := range folded {
		dst[n] = word
		n += int(inWord &^ asciiWord[c] & 1)
		inWord = asciiWord[c]
		word = (word<<8 | anchor(c)) & inWord
	}
	return dst[:n]
}

// addWordsAfterEscapes adds the word that starts after each written-out escape, and the next, for their pair.
func (s *subject) addWordsAfterEscapes() {
	for _, opener := range []byte(`%#\`) {
		for rest := s.folded; ; rest = rest[1:] {
			at := bytes.IndexByte(rest, opener)
			if at < 0 {
				break
			}
			rest = rest[at:]
			if length := escapeLength(rest); length > 0 {
				s.words = appendWords(s.words, firstTwoWords(rest[length:]))
			}
		}
	}
}

func firstTwoWords(text []byte) []byte {
	ended := 0
	for i := 1; i < len(text); i++ {
		ended += int(asciiWord[text[i-1]] &^ asciiWord[text[i]] & 1)
		if ended == 2 {
			return text[:i+1]
		}
	}
	return text
}

// add appends a value, leaving it to load to fold plain ASCII.
func (s *subject) add(value string) {
	s.folded = append(append(s.folded, s.rules.fold(value)...), 0)
	s.starts = append(s.starts, len(s.folded))
}

// anchorOf returns an anchor that every line matching the filter holds, if it knows one.
func anchorOf(filter []Clause, rules Rules) (anchor, bool) {
	for _, c := range slices.Backward(filter) {
		if c.Op != gen.Words && c.Op != gen.Exact {
			continue
		}
		words := appendWords(nil, append(rules.foldAll(c.Value), 0))
		if n := len(words); n > 1 {
			return pair(words[n-2], words[n-1]), true
		} else if n == 1 {
			return words[0], true
		}
	}
	return 0, false
}

const anchorBits = 21

// index finds the groups that a line might match.
type index struct {
	// present is a filter that spares most words a look-up in the map.
	present    [1 << anchorBits / 64]uint64
	anchored   map[anchor][]*group
	unanchored []*group
	rules      Rules
}

func (a anchor) bit() uint64 { return uint64(a) * 0x9e3779b97f4a7c15 >> (64 - anchorBits) }

func (x *index) mayHave(a anchor) bool { return x.present[a.bit()/64]>>(a.bit()%64)&1 != 0 }

func (x *index) add(filter []Clause, g *group) {
	a, ok := anchorOf(filter, x.rules)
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
		if s.Time < g.from || s.Time >= g.to || slices.Contains(dst, g) {
			continue
		}
		for i := range g.tests {
			if !g.tests[i].matches(s) {
				continue next
			}
		}
		dst = append(dst, g)
	}
	return dst
}
