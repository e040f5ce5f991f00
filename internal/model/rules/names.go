package rules

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// spreadToNames covers the names of the pairs that ingest may have read from inside a secret, such as base64 with its padding.
// It spares a name that the mask spells out or starts with, as in password=\S+, and one that may decide a line's fate.
func (c *cover) spreadToNames(m *mask, views *view) {
	values := map[string]string{}
	for _, v := range slices.Backward(c.values) {
		values[v.name] = v.text
	}
	for view := views; view != nil; view = view.from {
		for _, s := range view.fromText(c.message) {
			c.coverNamesIn(m, view.text, s, values)
		}
	}
}

func (c *cover) coverNamesIn(m *mask, text string, s span, values map[string]string) {
	firstWord := s.Start + firstWordIn(text[s.Start:s.End])
	for start := s.Start; start < s.End; {
		name := endsToken.firstToken(text[start:min(s.End+unpack.MaxNameBytes, len(text))])
		rest, isPair := strings.CutPrefix(text[start+len(name):], "=")
		isPadded := start+len(name) <= s.End && (rest == "" || strings.IndexByte(blanks+"=", rest[0]) >= 0)
		isRead := isPair && strings.HasPrefix(rest, values[name])
		if isRead && (isPadded || firstWord < start) && !m.spells(name) && !c.describesSender(name) && !c.isSelector(name) && !slices.Contains(copiedFields, name) {
			c.coverName(name, min(len(name), s.End-start))
		}
		start += len(name)
	}
}

// coverPaddedNames is for a record with no text of its own, where "Bearer YWJj==" has become a value and the name of the next field.
func (c *cover) coverPaddedNames(m *mask, r *line.Record) {
	for i, f := range r.Fields {
		if !mayBeToken(f) || m.spells(f.Name) || c.describesSender(f.Name) || c.isSelector(f.Name) {
			continue
		}
		before := []string{r.Message}
		if i > 0 {
			before = append(before, r.Fields[i-1].Name+"="+r.Fields[i-1].Value)
		}
		for _, text := range before {
			const nearBytes = 256
			text = text[max(0, len(text)-nearBytes):] + " "
			if slices.ContainsFunc(m.matches(text+f.Name+"="+f.Value), func(s span) bool { return s.Start < len(text)-1 && s.End >= len(text)+len(f.Name) }) && m.matches(text) == nil {
				c.coverName(f.Name, len(f.Name))
			}
		}
	}
}

// firstWordIn returns the offset of a text's first letter or digit, or -1.
func firstWordIn(text string) int {
	return strings.IndexFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
}

// coverName covers the first bytes of a name, and of that of its second value.
func (c *cover) coverName(name string, bytes int) {
	c.coverInName(name, span{End: bytes})
	c.coverInName(name+line.SecondSuffix, span{End: bytes})
}

func (c *cover) coverInName(name string, s span) {
	if c.names == nil {
		c.names = map[string][]span{}
	}
	c.names[name] = joined(append(c.names[name], s))
}

// mayBeToken reports whether a field may have been read from base64 with its padding. Empty fields are common, so such a name must look random.
func mayBeToken(f line.Field) bool {
	const leastBytes = 11
	return (f.Value == "=" || f.Value == "" && len(f.Name) >= leastBytes) && !ordinaryName.MatchString(f.Name)
}

// ordinaryName has letters of one case, or else is made of words, as xForwardedFor and X-B3-TraceId are.
var ordinaryName = regexp.MustCompile(`^(?:[^a-z]*|[^A-Z]*|(?:[a-z]|[A-Z]*)(?:[A-Z]?[a-z]{2,}\d*|[A-Z]*\d*[-_.])+(?:[A-Z][a-z]|[A-Z]*)\d*)$`)

// spells reports whether each run of letters in a name is in the mask's expression.
func (m *mask) spells(name string) bool {
	words := strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) })
	return len(words) > 0 && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(m.lowered, word) })
}
