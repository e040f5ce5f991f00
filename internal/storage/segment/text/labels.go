package text

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
)

// A label is the end of a word that a number follows. An expression such as /took=5\d\d\D/ does not know where
// its first word starts, and thousands of numbers fit its second. The key of its label finds it in one look-up:
//
//	took=512ms    labelMark, "=", 1, "k", "o", "o", "5", 3
//
// That is the gap's first byte and its size, the last three letters backward, the first digit and how many digits lead.
// A word that does not end with two letters is no label. If the third is no letter, 0 stands for it.

const (
	// maxLabelDigits is the most digits that a label's key counts.
	maxLabelDigits = 16
	// endsValue is added to that count if nothing follows the digits.
	endsValue     = 32
	labelKeyBytes = 8
)

// addLabels lists a string under the labels of one of its texts.
func (x *indexWriter) addLabels(f *wordFinder, number uint32) {
	runs, folded := &f.runs, f.folded()
	for i := 1; i < runs.Len; i++ {
		next, digitsEnd := runs.Starts[i], runs.DigitEnds[i]
		if one(next < digitsEnd)&one(lex.Class(runs.Classes[i-1])&lex.EndsInLetters != 0) == 0 {
			continue
		}
		end, third := runs.Ends[i-1], byte(0)
		if end > 2 && isLetter(folded[end-3]) {
			third = folded[end-3]
		}
		digits := min(digitsEnd-next, maxLabelDigits)
		digits += endsValue * one(int(next+digits) == len(folded))
		k := x.addKey(number)
		k[0] = uint64(labelMark[0]) | uint64(folded[end])<<8 | uint64(byte(next-end))<<16 | uint64(folded[end-1])<<24 |
			uint64(folded[end-2])<<32 | uint64(third)<<40 | uint64(folded[next])<<48 | uint64(digits)<<56
		k[3] = labelKeyBytes << (keyFlagsShift + keySizeShift)
	}
}

// oneIfLabel tells whether a word is a label, from its last two bytes and the first of the next word.
func oneIfLabel(secondLast, last, next byte) uint32 {
	return one(isLetter(secondLast)) & one(isLetter(last)) & one(isDigit(next))
}

// wantedLabel is what a phrase knows of the key of one of its labels.
type wantedLabel struct {
	// start is as much of the key as is known: up to the second letter, the third, or the first digit.
	start       string
	allowsFirst func(digit byte) bool
	digits      int
	// noMoreDigits and goesOn are as a query.Term's.
	noMoreDigits, goesOn bool
}

// labelsOf returns the first few labels of some phrases.
func labelsOf(phrases []query.Term) (labels []wantedLabel) {
	const maxLabels = 2
	for _, p := range phrases {
		text, end := p.Word+strings.Repeat("0", p.Digits), 0
		for at := 0; at < len(text) && len(labels) < maxLabels; at++ {
			if !isLetterOrDigit(text[at]) {
				continue
			}
			if 2 <= end && end < at && oneIfLabel(text[end-2], text[end-1], text[at]) == 1 {
				labels = append(labels, newWantedLabel(p, text, end, at))
			}
			end = at + 1
		}
	}
	return labels
}

// newWantedLabel takes the end of a label and the start of its number. The text is the phrase's, and a 0 for each digit that follows it.
func newWantedLabel(p query.Term, text string, end, next int) (l wantedLabel) {
	start := append([]byte(labelMark), text[end], byte(next-end), text[end-1], text[end-2])
	switch {
	case end > 2 && isLetter(text[end-3]):
		start = append(start, text[end-3])
	case end > 2:
		start = append(start, 0)
	}
	l.allowsFirst = p.AllowsNext
	if next < len(p.Word) {
		l.allowsFirst = func(digit byte) bool { return digit == text[next] }
		if end > 2 {
			start = append(start, text[next])
		}
	}
	rest := strings.TrimLeft(text[next:], "0123456789")
	l.start, l.digits, l.noMoreDigits = string(start), min(len(text)-next-len(rest), maxLabelDigits), rest != "" || p.Ends || p.NoMoreDigits
	l.goesOn = rest != "" || p.GoesOn
	return l
}

// labelTells reports whether a term is just the first digit of the number of a search's only label, and so adds nothing to that.
func (s *Search) labelTells(t *wantedTerm) bool {
	return len(s.labels) == 1 && len(s.terms) == 2 && len(t.Word) == 1 && isDigit(t.Word[0]) && !t.Ends && len(t.before) > 2
}

// labelSource returns the way to the strings that may have a label.
func (c *Cursor) labelSource(l wantedLabel) source {
	var lists []Postings
	var bytes int
	c.walk(l.start, nil, func(key string, p Postings) bool {
		if len(key) != labelKeyBytes || !strings.HasPrefix(key, l.start) {
			return false
		}
		first, digits, ends := key[labelKeyBytes-2], int(key[labelKeyBytes-1]%endsValue), key[labelKeyBytes-1] >= endsValue
		if l.allowsFirst(first) && (digits == l.digits || digits > l.digits && !l.noMoreDigits) && (!ends || !l.goesOn) {
			lists, bytes = append(lists, p), bytes+p.size
		}
		return true
	})
	if l.noMoreDigits {
		lists = append(lists, c.lookup(selectorsKey))
	}
	return source{cost: cost(bytes) * costOfPostingByte, addTo: func(found Candidates) {
		for _, p := range lists {
			c.AddTo(found.Set, p)
		}
	}}
}
