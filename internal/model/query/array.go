package query

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/base/find"
)

// A value that is a JSON array stands for several values, its elements. These
// are the strings, numbers and literals in it at any depth. The reader is our
// own because it sees every value that starts with "[" and ends with "]": it
// must reject "[INFO] ready [ok]" without allocating, and keep invalid UTF-8.

// maxArrayDepth is the deepest nesting that is read. A deeper value is only text.
const maxArrayDepth = 64

func isArray(v string) bool { return looksLikeArray(v) && isValidArray(v) }

func looksLikeArray(v string) bool { return len(v) >= 2 && v[0] == '[' && v[len(v)-1] == ']' }

func isValidArray(v string) bool {
	r := arrayReader{text: v}
	return r.value(0, "", nil) && r.at == len(v)
}

// anyElement reports whether test accepts an element of array. If path is set,
// such as ".error.code", only the elements under those members are tested.
func anyElement(array, path string, test func(element string) bool) bool {
	r := arrayReader{text: array, everyMember: path == ""}
	r.value(0, path, test)
	return r.found
}

type arrayReader struct {
	// scratch, unless it is nil, is where an element is decoded, until the next one is.
	scratch     *[]byte
	text        string
	at          int
	everyMember bool
	onlyEscaped bool
	found       bool
}

// peek passes over spaces, and returns the next byte, or 0 at the end.
func (r *arrayReader) peek() byte {
	for ; r.at < len(r.text); r.at++ {
		if c := r.text[r.at]; !isJSONSpace(c) {
			return c
		}
	}
	return 0
}

func (r *arrayReader) take(c byte) bool {
	if r.peek() != c {
		return false
	}
	r.at++
	return true
}

func isJSONSpace(c byte) bool { return c <= ' ' && (c == ' ' || c == '\t' || c == '\r' || c == '\n') }

// value reads one JSON value, and gives its elements under path to test, unless
// test is nil. It returns false at a mistake, or once test has accepted one.
func (r *arrayReader) value(depth int, path string, test func(string) bool) bool {
	var text string
	var ok bool
	switch c := r.peek(); c {
	case '[', '{':
		r.at++
		return r.list(depth+1, c+']'-'[', path, test)
	case '"':
		r.at++
		text, ok = r.quoted()
	default:
		text, ok = r.bare()
	}
	if ok && test != nil && path == "" && (!r.onlyEscaped || strings.IndexByte(text, '\\') >= 0) {
		r.found = test(unescapeJSON(r.scratch, text))
	}
	return ok && !r.found
}

// list reads the rest of an array or an object.
func (r *arrayReader) list(depth int, closer byte, path string, test func(string) bool) bool {
	if depth > maxArrayDepth {
		return false
	}
	if r.take(closer) {
		return true
	}
	for closer == ']' && r.value(depth, path, test) || closer == '}' && r.member(depth, path, test) {
		c := r.peek()
		r.at++
		if c != ',' {
			return c == closer
		}
	}
	return false
}

func (r *arrayReader) member(depth int, path string, test func(string) bool) bool {
	if !r.take('"') {
		return false
	}
	name, ok := r.quoted()
	if !ok || !r.take(':') {
		return false
	}
	if test == nil || r.everyMember {
		return r.value(depth, path, test)
	}
	if len(path) > 1 && name != "" && name[0] != path[1] && name[0] != '\\' { // Most names differ at once.
		return r.value(depth, path, nil)
	}
	path, dotted := strings.CutPrefix(path, ".")
	path, named := strings.CutPrefix(path, unescapeJSON(r.scratch, name))
	if !dotted || !named {
		test = nil
	}
	return r.value(depth, path, test)
}

// bare reads a number or a literal.
func (r *arrayReader) bare() (text string, ok bool) {
	rest, digits := r.text[r.at:], 0
	for digits < len(rest) && rest[digits]-'0' <= 9 {
		digits++
	}
	end := digits
	for end < len(rest) && !endsScalar[rest[end]] {
		end++
	}
	text, r.at = rest[:end], r.at+end
	if 0 < digits && digits == end {
		return text, digits == 1 || text[0] != '0'
	}
	return text, text == "true" || text == "false" || text == "null" || isJSONNumber(text)
}

var endsScalar = [256]bool{',': true, ']': true, '}': true, ' ': true, '\t': true, '\r': true, '\n': true}

func isJSONNumber(s string) bool {
	whole, rest := cutDigits(strings.TrimPrefix(s, "-"))
	if whole == "" || len(whole) > 1 && whole[0] == '0' {
		return false
	}
	if after, ok := strings.CutPrefix(rest, "."); ok {
		fraction, _ := cutDigits(after)
		if fraction == "" {
			return false
		}
	}
	_, ok := parseNumber(s)
	return ok
}

// quoted reads the rest of a string, whose text it returns still escaped.
func (r *arrayReader) quoted() (text string, ok bool) {
	rest := r.text[r.at:]
	for i := 0; i < len(rest); i++ {
		i += find.InsideString(asBytes(rest[i:]))
		if i == len(rest) {
			break
		}
		switch c := rest[i]; {
		case c == '"':
			r.at += i + 1
			return rest[:i], true
		case c == '\\':
			_, length := jsonEscape(rest[i:])
			if length == 0 {
				return "", false
			}
			i += length - 1
		case c < ' ':
			return "", false
		}
	}
	return "", false
}

// jsonEscape decodes the escape at the start of s. Its length is 0 if there is none.
func jsonEscape(s string) (r rune, length int) {
	if len(s) < 2 || s[0] != '\\' {
		return 0, 0
	}
	if i := strings.IndexByte(`"\/bfnrt`, s[1]); i >= 0 {
		return rune("\"\\/\b\f\n\r\t"[i]), 2
	}
	if len(s) < 6 || s[1] != 'u' {
		return 0, 0
	}
	unit, err := strconv.ParseUint(s[2:6], 16, 16)
	if err != nil {
		return 0, 0
	}
	return rune(unit), 6
}

func unescapeJSON(scratch *[]byte, s string) string {
	at := strings.IndexByte(s, '\\')
	if at < 0 {
		return s
	}
	if scratch == nil {
		scratch = new([]byte)
	}
	*scratch = slices.Grow((*scratch)[:0], len(s))
	out := *scratch
	for ; at >= 0; at = strings.IndexByte(s, '\\') {
		if s[at+1] == '"' {
			out, s = append(append(out, s[:at]...), '"'), s[at+2:]
			continue
		}
		r, length := jsonEscape(s[at:])
		low, lowLength := jsonEscape(s[at+length:])
		if pair := utf16.DecodeRune(r, low); pair != utf8.RuneError {
			r, length = pair, length+lowLength
		}
		out = utf8.AppendRune(append(out, s[:at]...), r)
		s = s[at+length:]
	}
	return asString(append(out, s...))
}
