package scan

import (
	"fmt"
	"strings"
)

// MaxJSONDepth bounds the nesting that a JSON reader follows, and so its stack.
const MaxJSONDepth = 1000

// JSON reads one JSON text, a value at a time. After the first fault every
// method returns at once with nothing, so a caller checks Err at the end.
type JSON struct {
	text   string
	at     int
	depth  int
	failed bool
	fault  int
	arena  *Arena
	// NonFinite allows NaN, Infinity and -Infinity as numbers. Python and
	// others write them, though JSON has no such values.
	NonFinite bool
	// LooseStrings lets Raw pass over a string that has a raw tab or a bad escape, if it ends on its line.
	LooseStrings bool
}

// NewJSON starts reading text. Strings with escapes are rewritten into arena.
func NewJSON(text string, arena *Arena) JSON { return JSON{text: text, arena: arena} }

// Fail stops the reader, as a syntax error does.
func (j *JSON) Fail() {
	if !j.failed {
		j.failed, j.fault, j.at = true, j.at, len(j.text)
	}
}

// SkipsContent is Raw, and reports whether the value was a string, an array or an object with something in it.
func (j *JSON) SkipsContent() bool {
	value := NewJSON(j.Raw(), j.arena)
	open := value.Peek()
	return (open == '[' || open == '{') && value.Enter(open) || open == '"' && value.Text() != ""
}

// Done reports whether the text was sound, and has been read to its end.
func (j *JSON) Done() bool {
	j.Peek()
	if j.at < len(j.text) {
		j.Fail()
	}
	return !j.failed
}

// Fault returns how many bytes came before the fault, in a text that is not Done.
func (j *JSON) Fault() int { return j.fault }

// Rest returns the text that has not been read, and whether all before it was sound.
func (j *JSON) Rest() (string, bool) { return j.text[j.at:], !j.failed }

// Skip passes over the first n bytes of Rest, which the caller has read as a whole value.
func (j *JSON) Skip(n int) { j.at += n }

// Err is Done as an error.
func (j *JSON) Err() error {
	if j.Done() {
		return nil
	}
	return fmt.Errorf("the JSON is malformed, or not of the expected shape, at byte %d", j.fault)
}

// Peek returns the first byte of the next value, or 0 at the end.
func (j *JSON) Peek() byte {
	for ; j.at < len(j.text); j.at++ {
		if c := j.text[j.at]; c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
	}
	return 0
}

// Enter steps into an object ('{') or an array ('['), and reports whether it
// has a first member. A null counts as empty. Together with More:
//
//	for ok := j.Enter('{'); ok; ok = j.More('}') { key := j.Key(); ... }
func (j *JSON) Enter(open byte) bool {
	switch c := j.Peek(); {
	case c == 'n':
		j.literal("null")
		return false
	case c != open || j.depth == MaxJSONDepth:
		j.Fail()
		return false
	}
	j.at++
	if j.Peek() == open+2 { // in ASCII, each closing bracket is 2 after its opening one
		j.at++
		return false
	}
	j.depth++
	return true
}

// More steps past a comma and returns true, or past the closing bracket.
func (j *JSON) More(closing byte) bool {
	switch j.Peek() {
	case ',':
		j.at++
		return true
	case closing:
		j.at++
		j.depth--
	default:
		j.Fail()
	}
	return false
}

// Key reads a member's name and its colon.
func (j *JSON) Key() string {
	// Nearly every key has no escape, and no space on either side.
	if s := j.text; j.at < len(s) && s[j.at] == '"' {
		start := j.at + 1
		end := plainUntil(s, start)
		if end+1 < len(s) && s[end] == '"' && s[end+1] == ':' {
			j.at = end + 2
			return s[start:end]
		}
	}
	key := j.String()
	if j.Peek() != ':' {
		j.Fail()
		return ""
	}
	j.at++
	return key
}

// Text reads any value: a string's content, nothing for null, and otherwise
// the value as it is spelled.
func (j *JSON) Text() string {
	switch j.Peek() {
	case '"':
		return j.String()
	case 'n':
		j.literal("null")
		return ""
	}
	return j.Raw()
}

// Raw reads any value and returns it as it is spelled.
func (j *JSON) Raw() string {
	c := j.Peek()
	start := j.at
	switch c {
	case '"':
		j.skipString()
	case '{':
		for ok := j.Enter('{'); ok; ok = j.More('}') {
			j.Key()
			j.Raw()
		}
	case '[':
		for ok := j.Enter('['); ok; ok = j.More(']') {
			j.Raw()
		}
	case 't':
		j.literal("true")
	case 'f':
		j.literal("false")
	case 'n':
		j.literal("null")
	default:
		j.number()
	}
	if j.failed {
		return ""
	}
	return j.text[start:j.at]
}

func (j *JSON) literal(word string) {
	if !strings.HasPrefix(j.text[j.at:], word) {
		j.Fail()
		return
	}
	j.at += len(word)
}

func (j *JSON) number() {
	j.take('-')
	if j.NonFinite {
		for _, word := range [...]string{"NaN", "Infinity", "+Infinity", "Inf", "+Inf"} {
			if strings.HasPrefix(j.text[j.at:], word) {
				j.at += len(word)
				return
			}
		}
	}
	ok := j.take('0') || j.digits()
	if ok && j.take('.') {
		ok = j.digits()
	}
	if ok && (j.take('e') || j.take('E')) {
		_ = j.take('+') || j.take('-')
		ok = j.digits()
	}
	if !ok {
		j.Fail()
	}
}

func (j *JSON) take(c byte) bool {
	if j.at < len(j.text) && j.text[j.at] == c {
		j.at++
		return true
	}
	return false
}

func (j *JSON) digits() bool {
	start := j.at
	for j.at < len(j.text) && j.text[j.at]-'0' < 10 {
		j.at++
	}
	return j.at > start
}
