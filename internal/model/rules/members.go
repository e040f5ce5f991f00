package rules

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/unpack"
)

// Ingest may not list the members of an object in a message of longBytes or more: they would not fit beside it, or
// the message is only a piece of its line. So a mask that names a field looks for those members in the text.
const longBytes = 64 << 10

// spansOfMembers returns what the mask covers of a long message's values because of their keys. No member crosses the end of its head.
func (m *mask) spansOfMembers(message string, headBytes int) (all []span) {
	if len(message) < longBytes {
		return nil
	}
	for _, stretch := range []span{{End: headBytes}, {Start: headBytes, End: len(message)}} {
		text := message[stretch.Start:stretch.End]
		if !m.mayName(text) {
			continue
		}
		for view := viewsOf(text); view != nil; view = view.from {
			var spans []span
			eachMember(view.text, m.mayName, func(v value) { spans = append(spans, v.inField(m.spansAsPair(&v))...) })
			for _, s := range view.toText(spans) {
				all = append(all, span{Start: stretch.Start + s.Start, End: stretch.Start + s.End})
			}
		}
	}
	return all
}

// eachMember visits the scalars, alone or in an array, that follow the wanted keys of JSON. The text may begin and end anywhere.
func eachMember(text string, isWanted func(key string) bool, visit func(value)) {
	for at := 0; at < len(text); {
		end := nextQuote(text, at)
		key := text[at:end]
		at = min(end+1, len(text))
		rest, isKey := strings.CutPrefix(strings.TrimLeft(text[at:], blanks), ":")
		if isKey && len(key) <= unpack.MaxNameBytes && isWanted(key) {
			at = eachScalarAt(text, len(text)-len(rest), func(start, end int) {
				visit(value{name: key, text: text[start:end], spelled: text[start:end], start: start})
			})
		}
	}
}

// eachScalarAt reads one scalar, or an array up to its end or its first object, and returns where it stopped.
func eachScalarAt(text string, at int, visit func(start, end int)) int {
	for depth := 0; at < len(text); {
		token := endsToken.firstToken(text[at:])
		switch {
		case token == `"`:
			end := nextQuote(text, at+1)
			visit(at+1, end)
			at = min(end+1, len(text))
		case token == "[":
			depth, at = depth+1, at+1
		case token == "]" && depth > 0:
			depth, at = depth-1, at+1
		case token == "," && depth > 0, strings.Contains(blanks, token):
			at++
			continue
		case endsToken[token[0]]:
			return at
		default:
			if token != "null" {
				visit(at, at+len(token))
			}
			at += len(token)
		}
		if depth == 0 {
			break
		}
	}
	return at
}

// nextQuote returns the offset of the first that is not escaped, or the text's length.
func nextQuote(text string, at int) int {
	for ; at < len(text) && text[at] != '"'; at++ {
		if text[at] == '\\' {
			at++
		}
	}
	return min(at, len(text))
}
