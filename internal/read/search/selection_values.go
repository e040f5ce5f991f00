package search

import (
	"strings"
	"unicode"

	"github.com/shardlight/shardlight/internal/model/query"
)

// hintAtValues says why a list may have missed lines. Among values that match, a few that do not would go unnoticed.
// A hint names no value, since each may be a secret.
func (s *Selection) hintAtValues(lines int64) {
	if lines == 0 {
		s.hint("No line has one of those values in the field %s. A value must match whole, and in its letter case. Quotes and commas are a part of it.", query.Quote(s.request.Field))
	}
	quoted, invisible := 0, 0
	for _, value := range s.request.Values {
		if len(value) > 1 && value[0] == '"' && value[len(value)-1] == '"' {
			quoted++
		}
		if strings.TrimFunc(value, func(r rune) bool { return unicode.In(r, unicode.Cf, unicode.White_Space) }) != value {
			invisible++
		}
	}
	if quoted > 0 {
		s.hint("Values in quotes: %d. Each matches only a field that has those quotes too. If a spreadsheet added them, take them off and run the delete again.", quoted)
	}
	if invisible > 0 {
		s.hint("Values that begin or end with an invisible character: %d. Each matches only a field that has it too. If it came from copying, take it off and run the delete again.", invisible)
	}
}
