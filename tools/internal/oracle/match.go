package oracle

import (
	"bytes"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/line"
)

// test is a Clause made ready to run.
type test struct {
	Clause
	// needles are folded texts that every matching value holds.
	needles [][]byte
	pattern *regexp.Regexp
	number  float64
}

func newTest(c Clause) (t test, err error) {
	t.Clause = c
	switch c.Op {
	case Words, Substring:
		t.needles = [][]byte{[]byte(strings.Map(fold, c.Value))}
	case Pattern:
		t.pattern, err = regexp.Compile(c.Value)
		t.needles = literals(c.Value)
	case AtLeast:
		t.number, err = strconv.ParseFloat(c.Value, 64)
	}
	if err != nil {
		return t, fmt.Errorf("clause %v: %w", c, err)
	}
	return t, nil
}

func literals(pattern string) (folded [][]byte) {
	re, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil || re.Op != syntax.OpConcat {
		return nil
	}
	for _, part := range re.Sub {
		if part.Op == syntax.OpLiteral {
			folded = append(folded, []byte(strings.Map(fold, string(part.Rune))))
		}
	}
	return folded
}

func (t *test) needlesIn(folded []byte) bool {
	for _, needle := range t.needles {
		if !bytes.Contains(folded, needle) {
			return false
		}
	}
	return true
}

func fold(r rune) rune { return unicode.ToLower(unicode.ToUpper(r)) }

// subject is the line under test. Its values are the fields', then the message.
type subject struct {
	*line.Record
	folded []byte // each value, followed by a 0
	starts []int  // of each value in folded, and then its length
	words  []anchor
}

func (s *subject) foldedValue(i int) []byte { return s.folded[s.starts[i] : s.starts[i+1]-1] }

func (t *test) matches(s *subject) bool {
	if t.Field != "" {
		for i := range s.Fields {
			if s.Fields[i].Name == t.Field {
				return t.matchesValue(s.Fields[i].Value, s.foldedValue(i))
			}
		}
		return false
	}
	if !t.needlesIn(s.folded) {
		return false
	}
	if t.matchesValue(s.Message, s.foldedValue(len(s.Fields))) {
		return true
	}
	for i := range s.Fields {
		if t.matchesValue(s.Fields[i].Value, s.foldedValue(i)) {
			return true
		}
	}
	return false
}

func (t *test) matchesValue(value string, folded []byte) bool {
	switch t.Op {
	case Words:
		return containsWords(folded, t.needles[0])
	case Exact:
		return value == t.Value
	case Substring:
		return t.needlesIn(folded)
	case Pattern:
		return t.needlesIn(folded) && t.pattern.MatchString(value)
	default:
		n, err := strconv.ParseFloat(value, 64)
		return err == nil && n >= t.number
	}
}

func containsWords(text, words []byte) bool {
	for from := 0; ; {
		i := bytes.Index(text[from:], words)
		if i < 0 {
			return false
		}
		from += i
		if !insideWord(text, from) && !insideWord(text, from+len(words)) {
			return true
		}
		from++
	}
}

func insideWord(text []byte, at int) bool {
	if at == 0 || at == len(text) {
		return false
	}
	before, _ := utf8.DecodeLastRune(text[:at])
	after, _ := utf8.DecodeRune(text[at:])
	return joins(before) && joins(after)
}

// joins says whether r makes one word with a neighbour that does too.
func joins(r rune) bool {
	if r < utf8.RuneSelf {
		return asciiWord[r] != 0
	}
	return unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit) &&
		!unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai)
}
