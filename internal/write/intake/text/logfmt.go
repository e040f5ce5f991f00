package text

import (
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/base/scan"
)

// readPairs adds the key=value pairs that text starts with, and returns what follows them.
func (r *Reader) readPairs(text string) (rest string, pairs int) {
	for ; text != "" && pairs < maxPairs; pairs++ {
		key, value, after, ok := scan.CutPair(text, r.arena)
		if !ok {
			break
		}
		r.add(key, value)
		text = skipBlank(after)
	}
	return text, pairs
}

// readLoosePairs adds the pairs in text, and passes over the words between them.
func (r *Reader) readLoosePairs(text string) {
	l, previous := &r.line, ""
	for words := 0; text != "" && words < maxPairs && len(l.Fields) < maxPairs; words++ {
		rest, pairs := r.readPairs(skipBlank(text))
		word := ""
		if _, after, quoted := cutQuoted(rest); quoted {
			text = after
		} else {
			word, text = cutWord(rest)
		}
		if pairs == 1 && isProse(previous) && isProse(word) {
			l.InProse = append(l.InProse, l.Fields[len(l.Fields)-1])
		}
		previous = word
	}
}

// isProse reports whether a word is in lower case, but for the sign that may end it.
func isProse(word string) bool {
	word = strings.TrimRight(word, ",.!?")
	return word != "" && !strings.ContainsFunc(word, func(r rune) bool { return !unicode.IsLower(r) })
}

// readLastPairs adds the pairs that end a line of prose, if there are at least two.
func (r *Reader) readLastPairs(text string) {
	known := len(r.line.Fields)
	for {
		equals := strings.IndexByte(text, '=')
		if equals < 0 {
			return
		}
		start := equals
		for start > 0 && scan.IsKeyByte(text[start-1]) {
			start--
		}
		if start == 0 || text[start-1] == ' ' || text[start-1] == '\t' {
			rest, pairs := r.readPairs(text[start:])
			if pairs >= 2 && rest == "" && !r.listsPairs(known) {
				return
			}
			r.line.Fields = r.line.Fields[:known]
			if pairs > 0 {
				text = rest
				continue
			}
		}
		// The rest of this word holds no key.
		_, text, _ = strings.Cut(text[equals:], " ")
	}
}

// listsPairs recognises "a=1, b=2", in which the comma is not part of the value.
// It removes the commas, and reports whether the pairs are a part of some larger
// text, such as "User(id=1, name=ann, age=7)".
func (r *Reader) listsPairs(from int) (enclosed bool) {
	pairs := r.line.Fields[from:]
	if !strings.HasSuffix(pairs[0].Value, ",") {
		return false
	}
	for i := range pairs {
		pairs[i].Value = strings.TrimSuffix(pairs[i].Value, ",")
	}
	last := pairs[len(pairs)-1].Value
	return last != "" && strings.IndexByte(")]}", last[len(last)-1]) >= 0
}
