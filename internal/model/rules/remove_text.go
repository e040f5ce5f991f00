package rules

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// Ingest reads no field from some text: that of a long line, a later line of a stack trace, or JSON that is cut short.
// So a removal also looks for its names in the message.

// spansIn returns the values that a text gives to the names, but for pairs that are known to be covered. isPiece says that it may begin anywhere.
func (names removal) spansIn(text string, known []span, isPiece bool) []span {
	if !names.mayBeIn(text) {
		return nil
	}
	spans := names.valuesIn(text, known, maxQuotings)
	visit := func(v value) { spans = append(spans, span{Start: v.start, End: v.start + len(v.text)}) }
	if isPiece && !eachMember(text, names.hasEnding, visit) {
		return []span{{End: len(text)}}
	}
	return spans
}

// continuedPastHead adds to some joined spans the rest of a value that is still open where a long line's head ends.
// It may have closed out of sight, and then some other text is masked for it.
func continuedPastHead(message string, spans []span, headBytes int) []span {
	last := startingBefore(spans, headBytes) - 1
	if last < 0 || spans[last].End != headBytes {
		return spans
	}
	rest := span{Start: headBytes, End: len(message)}
	if strings.HasSuffix(message[:spans[last].Start], `"`) {
		rest.End = nextQuote(message, headBytes)
	}
	return joined(append(spans, rest))
}

// valuesIn also looks inside strings that quote a line, as a container runtime's record does, to some depth.
func (names removal) valuesIn(text string, known []span, depth int) []span {
	spans := names.pairsIn(text, known)
	names.eachMemberIn(text, "", func(_ string, s span) { spans = append(spans, s) })
	for start := nextQuote(text, 0) + 1; start < len(text) && depth > 0; {
		end := nextQuote(text, start)
		if quoted := text[start:end]; hasEscapes(quoted) && names.mayBeIn(quoted) {
			inner := (&view{text: quoted}).decoded(escapeAt).decoded(colourAt)
			for _, s := range inner.toText(joined(names.valuesIn(inner.text, inner.fromText(within(known, span{Start: start, End: end})), depth-1))) {
				spans = append(spans, span{Start: start + s.Start, End: start + s.End})
			}
		}
		start = nextQuote(text, end+1) + 1
	}
	return spans
}

// pairsIn returns the values of logfmt's pairs.
func (names removal) pairsIn(text string, known []span) (spans []span) {
	for at := 0; ; {
		skipped := strings.IndexByte(text[at:], '=')
		if skipped < 0 {
			return spans
		}
		start := at + skipped
		for start > at && !endsToken[text[start-1]] {
			start--
		}
		name := text[start : at+skipped]
		at += skipped + 1
		isQuotedTwice := strings.HasPrefix(text[at:], `\`) && strings.HasPrefix(strings.TrimLeft(text[at:], `\`), `"`)
		if !names.has(name) || isQuotedTwice || within(known, span{Start: at, End: min(at+len(`"x`), len(text))}) != nil {
			continue
		}
		value := span{Start: at, End: len(text)}
		if strings.HasPrefix(text[at:], `"`) {
			value = span{Start: at + 1, End: nextQuote(text, at+1)}
		} else if length := strings.IndexAny(text[at:], blanks+`"`); length >= 0 {
			value.End = at + length
		}
		spans, at = append(spans, value), value.End
	}
}

// eachMemberIn visits the named values of JSON's members, even if the text ends early. If it is a field's value, field names that.
func (names removal) eachMemberIn(text, field string, visit func(name string, value span)) {
	var open []string // the names of the objects and arrays around
	name := field
	for at := 0; at < len(text); at++ {
		switch c := text[at]; {
		case len(open) == 0 && field == "" && (c != '{' || !strings.HasPrefix(strings.TrimLeft(text[at+1:], blanks), `"`)):
		case (c == '{' || c == '[') && len(open) == maxNesting:
			at = valueAt(text, at).End - 1
		case c == '{' || c == '[':
			open = append(open, name)
		case len(open) == 0:
		case c == '}' || c == ']':
			name, open = open[len(open)-1], open[:len(open)-1]
		case c == '"':
			start := at
			at = nextQuote(text, at+1)
			rest, isKey := strings.CutPrefix(strings.TrimLeft(text[min(at+1, len(text)):], blanks), ":")
			if !isKey {
				continue
			}
			name = memberName(open[len(open)-1], text[start:at+1])
			rest = strings.TrimLeft(rest, blanks)
			if names.has(name) && rest != "" {
				value := valueAt(text, len(text)-len(rest))
				at = value.End - 1
				if rest[0] == '"' {
					at++
				}
				if !strings.HasPrefix(rest, "null") {
					visit(name, value)
				}
			}
		}
	}
}

func memberName(object, quotedKey string) string {
	key := quotedKey[1 : len(quotedKey)-1]
	if strings.Contains(key, `\`) {
		j := scan.NewJSON(quotedKey, new(scan.Arena))
		key = j.String()
	}
	if object == "" {
		return key
	}
	return object[:min(len(object), unpack.MaxNameBytes+1)] + "." + key
}

// valueAt returns the value of JSON that starts at an offset, without a string's quotes.
func valueAt(text string, start int) span {
	switch text[start] {
	case '"':
		return span{Start: start + 1, End: nextQuote(text, start+1)}
	case '{', '[':
	default:
		return span{Start: start, End: start + len(endsToken.firstToken(text[start:]))}
	}
	for at, depth := start, 0; at < len(text); at++ {
		switch text[at] {
		case '"':
			at = nextQuote(text, at+1)
		case '{', '[':
			depth++
		case '}', ']':
			depth--
			if depth == 0 {
				return span{Start: start, End: at + 1}
			}
		}
	}
	return span{Start: start, End: len(text)}
}
