package oracle

import (
	"bytes"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
)

// test is a Clause made ready to run.
type test struct {
	Clause
	rules Rules
	// needles are folded texts that every matching value holds.
	needles [][]byte
	// tokens is the text as ClickHouse compares it.
	tokens  []byte
	pattern *regexp.Regexp
	number  float64
}

func newTest(c Clause, rules Rules) (t test, err error) {
	t.Clause, t.rules = c, rules
	switch {
	case c.Op == gen.Words && c.Field != "" && rules.ofAPeer():
		t.Op = gen.Exact
	case c.Op == gen.Words && rules == ClickHouse:
		t.tokens = spacedTokens(nil, rules.foldAll(c.Value))
		t.needles = bytes.Fields(t.tokens)
	case c.Op == gen.Words, c.Op == gen.Substring:
		t.needles = [][]byte{rules.foldAll(c.Value)}
	case c.Op == gen.Pattern:
		t.pattern, err = regexp.Compile(c.Value)
		t.needles = literals(c.Value, rules)
	case c.Op == gen.AtLeast:
		t.number, err = strconv.ParseFloat(c.Value, 64)
	}
	if err != nil {
		return t, fmt.Errorf("clause %v: %w", c, err)
	}
	return t, nil
}

func literals(pattern string, rules Rules) (folded [][]byte) {
	re, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil || re.Op != syntax.OpConcat {
		return nil
	}
	for _, part := range re.Sub {
		if part.Op == syntax.OpLiteral {
			folded = append(folded, rules.foldAll(string(part.Rune)))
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

// subject is the line under test. Its values are the fields', then the message, then escaped.
type subject struct {
	*line.Record
	rules Rules
	// pairs says that the store makes fields of those that end the message.
	pairs bool
	// escaped has the elements of arrays that read differently from the array's own text.
	escaped []string
	folded  []byte // each value, followed by a 0
	starts  []int  // of each value in folded, and then its length
	words   []anchor
	scratch []byte
}

func (s *subject) foldedValue(i int) []byte { return s.folded[s.starts[i] : s.starts[i+1]-1] }

func (t *test) matches(s *subject) bool {
	if t.Field != "" {
		for i := range s.Fields {
			if s.Fields[i].Name == t.Field {
				return t.matchesValue(s, s.Fields[i].Value, s.foldedValue(i))
			}
		}
		values := slices.Concat(s.pairValues(t.Field), s.memberValues(t.Field))
		return slices.ContainsFunc(values, func(value string) bool { return t.matchesValue(s, value, t.rules.foldAll(value)) })
	}
	if !t.needlesIn(s.folded) {
		return false
	}
	if t.matchesValue(s, s.Message, s.foldedValue(len(s.Fields))) {
		return true
	}
	if t.rules.ofAPeer() {
		return false
	}
	for i := range s.Fields {
		if t.matchesValue(s, s.Fields[i].Value, s.foldedValue(i)) {
			return true
		}
	}
	for i, element := range s.escaped {
		if t.matchesValue(s, element, s.foldedValue(len(s.Fields)+1+i)) {
			return true
		}
	}
	return false
}

func (t *test) matchesValue(s *subject, value string, folded []byte) bool {
	switch {
	case t.Op == gen.Exact:
		return value == t.Value
	case t.Op == gen.Pattern:
		return t.needlesIn(folded) && t.pattern.MatchString(t.rules.shown(value))
	case t.Op == gen.AtLeast:
		n, err := strconv.ParseFloat(value, 64)
		return err == nil && n >= t.number
	case t.rules == VictoriaLogs:
		return strings.Contains(value, t.Value) && t.rules.contains([]byte(value), []byte(t.Value), t.Op == gen.Words)
	case t.tokens != nil:
		s.scratch = spacedTokens(s.scratch[:0], folded)
		return bytes.Contains(s.scratch, t.tokens)
	}
	return t.rules.contains(folded, t.needles[0], t.Op == gen.Words)
}
