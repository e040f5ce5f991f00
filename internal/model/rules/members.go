package rules

import (
	"regexp"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// Ingest may not list the members of an object in a message of longBytes or more: they would not fit beside it, or
// the message is only a piece of its line. And it reads only one object, in a message's first line.
// So a mask that names a field looks for those members in the text.
const longBytes = 64 << 10

// mayHoldMembers reports whether the present line's message may have members that are not among its fields.
func (run *Run) mayHoldMembers(message string) bool {
	if len(message) >= longBytes || run.sight != query.WholeLine {
		return true
	}
	if strings.HasPrefix(message, "{") { // Its own members are fields, but those of the JSON in its strings may not be.
		return strings.Contains(message, `\":`)
	}
	return hasKeys(message)
}

// hasKeys reports whether a text may have an object of JSON with members.
func hasKeys(text string) bool {
	brace := strings.IndexByte(text, '{')
	return brace >= 0 && strings.Contains(text[brace:], `":`)
}

// quotesObject reports whether a field has JSON behind other text, as an error that quotes a request does.
func quotesObject(f line.Field) bool {
	return hasKeys(f.Value) && !holdsValues(f) && !pushed.IsHidden(f.Name)
}

// coverQuotedObjects covers the members that the mask names in such fields.
func (c *cover) coverQuotedObjects(m *mask, fields []line.Field) {
	for i, f := range fields {
		if quotesObject(f) {
			c.fields[i] = append(c.fields[i], m.spansOfMembers(f.Value, 0)...)
		}
	}
}

// spansOfMembers returns what the mask covers of a message's values because of their keys. No member crosses the end of its head.
func (m *mask) spansOfMembers(message string, headBytes int) (all []span) {
	for _, stretch := range []span{{End: headBytes}, {Start: headBytes, End: len(message)}} {
		text := message[stretch.Start:stretch.End]
		if !m.mayName(text) {
			continue
		}
		for view := viewsOf(text); view != nil; view = view.from {
			var spans []span
			visit := func(v value) {
				spans = append(spans, v.inField(m.spansAsPair(&v))...)
				if stretch.Start > 0 {
					spans = append(spans, v.inField(m.spansInUnseenObjects(v))...)
				}
			}
			if !eachMember(view.text, m.mayName, visit) {
				spans = []span{{End: len(view.text)}}
			}
			for _, s := range view.toText(joined(spans)) {
				all = append(all, span{Start: stretch.Start + s.Start, End: stretch.Start + s.End})
			}
		}
	}
	return all
}

// coverObjectsInArrays covers all that an array under a masked key has, though its objects give the values other keys.
// It reports whether it found any such array in the fields.
func (c *cover) coverObjectsInArrays(m *mask, fields []line.Field) (found bool) {
	try := func(field int, f line.Field, start int) {
		if _, inArray, _ := strings.Cut(f.Value, "["); !holdsValues(f) || !strings.Contains(inArray, "{") || !m.mayName(f.Name) && !m.mayName(f.Value) {
			return
		}
		key := `"` + f.Name + `":`
		for _, s := range within(joined(m.spansOfMembers(key+f.Value, 0)), span{Start: len(key), End: len(key) + len(f.Value)}) {
			c.fields[field], found = append(c.fields[field], span{Start: start + s.Start, End: start + s.End}), true
		}
	}
	for i, f := range fields {
		if f.Name != unpack.ExtraFields {
			try(i, f, 0)
			continue
		}
		for extra, start := range unpack.Extras(f.Value) {
			try(i, extra, start)
		}
	}
	return found
}

var dottedName = regexp.MustCompile(`[\w@-]+(?:\.[\w@-]+)+`)

// dottedNamesOf returns the names such as db.pin that an expression spells out.
func dottedNamesOf(expression string) []string {
	plain := strings.NewReplacer(`\.`, ".", `[.]`, ".", `\b`, " ", `\s`, " ").Replace(expression)
	return dottedName.FindAllString(plain, -1)
}

// spansInUnseenObjects is spansAsPair in a later piece, where a member may lie in objects that opened before it.
func (m *mask) spansInUnseenObjects(v value) (spans []span) {
	shown := "." + v.name
	for _, name := range m.dotted {
		if around := len(name) - len(shown); around > 0 && strings.EqualFold(name[around:], shown) {
			v.name = name[:around] + shown
			spans = append(spans, m.spansAsPair(&v)...)
		}
	}
	return joined(spans)
}

// maxRereads is how many times over a text may be read for arrays of objects that lie inside one another.
const maxRereads = 8

// eachMember visits the values that have wanted names in JSON: a scalar, or everything in an array. The text may begin and end
// anywhere, so only a key shows which side of a quote is a string's. It reports false if it has given up at maxRereads.
func eachMember(text string, isWanted func(name string) bool, visit func(value)) bool {
	var around nesting
	reread := 0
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
			firstObject, end := eachScalarAt(text, len(text)-len(rest), func(start, end int) {
				visit(value{name: name, text: text[start:end], spelled: text[start:end], start: start})
			})
			at, outside = firstObject, true // The members of objects have names of their own too.
			reread += end - firstObject
			if reread > maxRereads*len(text) {
				return false
			}
		}
	}
	return true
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

// eachScalarAt reads one scalar, or an array with the keys and values of its objects. It returns where it stopped,
// and before that where the first object starts, which is the same if there is none.
func eachScalarAt(text string, at int, visit func(start, end int)) (firstObject, end int) {
	firstObject = len(text)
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
		case token == "{" && depth > 0:
			firstObject, at = min(firstObject, at), at+1
		case depth > 0 && strings.Contains(",:}", token), strings.Contains(blanks, token):
			at++
			continue
		case endsToken[token[0]]:
			return min(firstObject, at), at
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
	return min(firstObject, at), at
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
