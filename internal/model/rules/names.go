package rules

import (
	"slices"
	"strings"
	"unicode"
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
	firstWord := s.Start + strings.IndexFunc(text[s.Start:s.End], func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
	for start := s.Start; start < s.End; {
		name := endsToken.firstToken(text[start:min(s.End+1, len(text))])
		rest, isPair := strings.CutPrefix(text[start+len(name):], "=")
		isPadded := rest == "" || strings.IndexByte(blanks+"=", rest[0]) >= 0
		isRead := isPair && strings.HasPrefix(rest, values[name])
		if isRead && (isPadded || firstWord < start) && !m.spells(name) && !c.describesSender(name) && !slices.Contains(copiedFields, name) {
			if c.names == nil {
				c.names = map[string][]span{}
			}
			c.names[name] = []span{{End: len(name)}}
		}
		start += len(name)
	}
}

// spells reports whether each run of letters in a name is in the mask's expression.
func (m *mask) spells(name string) bool {
	words := strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return !unicode.IsLetter(r) })
	return len(words) > 0 && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(m.lowered, word) })
}
