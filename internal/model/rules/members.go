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

// eachMember visits the scalars, alone or in an array, that have wanted names in JSON. The text may begin and end anywhere,
// so only a key shows which side of a quote is a string's.
func eachMember(text string, isWanted func(name string) bool, visit func(value)) {
	var around nesting
	for at, outside := 0, false; at < len(text); {
		end := nextQuote(text, at)
		key := text[at:end]
		at = min(end+1, len(text))
		rest, isKey := strings.CutPrefix(strings.TrimLeft(text[at:], blanks), ":")
		if outside && (!isKey || strings.ContainsAny(key, ":,{[")) {
			around.pass(key)
			outside = false
		} else {
			around.key, outside = key, true
		}
		if !isKey || len(key) > unpack.MaxNameBytes {
			continue
		}
		if name := around.nameOf(key); isWanted(name) {
			at, outside = eachScalarAt(text, len(text)-len(rest), func(start, end int) {
				visit(value{name: name, text: text[start:end], spelled: text[start:end], start: start})
			}), true
		}
	}
}

// maxNesting is as deep as a name of one-letter keys can lead.
const maxNesting = unpack.MaxNameBytes / 2

// nesting is the objects that are open at some place in JSON.
type nesting struct {
	prefix []byte // their keys, each with a dot
	starts []int  // of each in prefix
	deeper int    // how many more are open, past maxNesting
	key    string // the last string, which names an object that follows at once
}

// pass follows the text between two strings.
func (n *nesting) pass(between string) {
	isValue := strings.HasPrefix(strings.TrimLeft(between, blanks), ":") || strings.HasPrefix(between, "{")
	for _, c := range []byte(between) {
		switch last := len(n.starts) - 1; {
		case c == '{' && len(n.starts) == maxNesting:
			n.deeper++
		case c == '}' && n.deeper > 0:
			n.deeper--
		case c == '{':
			n.starts = append(n.starts, len(n.prefix))
			if isValue {
				n.prefix = append(append(n.prefix, n.key...), '.')
			}
		case c == '}' && last >= 0:
			n.prefix, n.starts = n.prefix[:n.starts[last]], n.starts[:last]
		}
		isValue = isValue && c != '{' && c != '}' && c != ','
	}
}

// nameOf returns the name that ingest gives a member, such as db.pin.
func (n *nesting) nameOf(key string) string {
	if len(n.prefix) == 0 || len(n.prefix)+len(key) > unpack.MaxNameBytes {
		return key
	}
	return string(n.prefix) + key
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
