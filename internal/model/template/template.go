// Package template finds what the messages of one log statement have in common.
//
// A message's template is its start, with each number or ID replaced by a marker. It depends on
// that message alone, so every replica gives a line the same one. A pattern is a template in which
// some words, or all that follows a place, may be anything. Fold chooses patterns from the templates
// that an answer has, and a Set gives each template to one of them.
//
//	message    order 88-4123 left Rotterdam after 30ms
//	template   order <#> left Rotterdam after <#>
//	pattern    order <#> left <_> after <#>
//
// A template does not change if a word that the storage engine keeps in a slot is replaced by "0", unless
// that is one of HexWords or has one of CamelFailures. So the engine can work it out once for nearly all the lines of a stored pattern.
package template

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The markers of templates and patterns.
const (
	// Variable stands for a number or an ID.
	Variable = "<#>"
	// AnyWord stands for one word, number or ID.
	AnyWord = "<_>"
	// Rest stands for all further text, of which there must be some.
	Rest = "<...>"
	// FailureWord and FailureRest are as AnyWord and Rest, but stand only for what tells of a failure.
	FailureWord, FailureRest = "<!>", "<!...>"
)

const (
	// A template ends with Rest once it has cutBytes.
	cutBytes = 240
	// A word of over maxWordBytes is taken for an ID.
	maxWordBytes = 100
	// A template ends with the first line of a message by which it has had minWords.
	minWords = 2
	// minHexLetters is how many of the letters a to f make a part of an ID by themselves.
	minHexLetters = 4
)

// Append appends the template of a message, which has no terminal escapes.
func Append(dst []byte, message string) []byte {
	w := writer{text: dst, start: len(dst), variableEnd: -1}
	for message != "" && (message[0] != '\n' || w.words < minWords) {
		if len(w.text)-w.start >= cutBytes {
			return append(w.text, Rest...)
		}
		size := w.addUnchanged(message)
		if size == 0 {
			size = w.add(message)
		}
		message = message[size:]
	}
	if len(w.text) > w.start && w.text[len(w.text)-1] == ' ' {
		return w.text[:len(w.text)-1]
	}
	return w.text
}

// writer holds a template that begins at text[start].
type writer struct {
	text         []byte
	start, words int
	// variableEnd is the offset after the last Variable, or -1.
	variableEnd int
}

// addUnchanged takes at once the signs, single spaces and plain words at the start
// of s that add would copy one by one, and returns their size. They are most of a message.
func (w *writer) addUnchanged(s string) (size int) {
	room := min(len(s), cutBytes-(len(w.text)-w.start))
	for size < room {
		c := s[size]
		if classes[c]&inWord == 0 {
			if c == ' ' && (size == 0 || s[size-1] == ' ') || c < ' ' || c == '<' || c >= 0x7f {
				break
			}
			size++
			continue
		}
		end, class := size, uint8(0)
		for ; end < len(s) && classes[s[end]]&inWord != 0; end++ {
			class |= classes[s[end]]
		}
		goesOn := end < len(s) && (classes[s[end]] == joiner || s[end] >= utf8.RuneSelf)
		if goesOn || isIDPart(class, s[size:end]) || isVariable(s[size:end]) {
			break
		}
		size = end
		w.words++
	}
	w.text = append(w.text, s[:size]...)
	return size
}

// isVariable reports whether a word that is no ID still counts as one.
func isVariable(word string) bool {
	return len(word) > maxWordBytes || len(word) == 3 && isInDates(word)
}

// add takes the word or character at the start of s, and returns its size.
func (w *writer) add(s string) (size int) {
	switch c := s[0]; {
	case c <= ' ' || c == 0x7f:
		w.addSpace()
		return 1
	case c == '<' && markerLen(s) > 0:
		w.addVariable()
		return markerLen(s)
	case c < utf8.RuneSelf && classes[c]&inWord == 0:
		w.text = append(w.text, c)
		return 1
	}
	size, isID := wordLen(s)
	switch {
	case size == 0:
		return w.addSign(s)
	case isID:
		w.addID(s[:size])
	case isVariable(s[:size]):
		w.addVariable()
	default:
		w.text = append(w.text, s[:size]...)
		w.words++
	}
	return size
}

// addSign takes a character that is neither ASCII nor in a word. A byte that is not UTF-8 becomes U+FFFD.
func (w *writer) addSign(s string) (size int) {
	r, size := utf8.DecodeRuneInString(s)
	if unicode.IsSpace(r) || unicode.IsControl(r) {
		w.addSpace()
	} else {
		w.text = utf8.AppendRune(w.text, r)
	}
	return size
}

func (w *writer) addSpace() {
	if len(w.text) > w.start && w.text[len(w.text)-1] != ' ' {
		w.text = append(w.text, ' ')
	}
}

// manyVariables is the most that stand in a row with only spaces between them.
var manyVariables = []byte(strings.Repeat(Variable+" ", 3))

// addVariable makes one Variable of a number and its sign, of the parts of a time or an address, and of a list of numbers.
func (w *writer) addVariable() {
	w.words++
	if n := len(w.text); n > w.start && w.text[n-1] == '-' {
		w.text = w.text[:n-1]
	}
	if w.variableEnd >= 0 && joinsVariables(w.text[w.variableEnd:]) || bytes.HasSuffix(w.text[w.start:], manyVariables) {
		w.text = w.text[:max(w.variableEnd, w.start)]
		return
	}
	w.text = append(w.text, Variable...)
	w.variableEnd = len(w.text)
}

func joinsVariables(between []byte) bool {
	switch string(between) {
	case "", ":", "::", "/", `\`, ",", ", ", `","`, `", "`, "', '":
		return true
	}
	return false
}

// isInDates reports whether a word is the short name of a month or a day.
func isInDates(word string) bool {
	switch word {
	case "Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec", "Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun":
		return true
	}
	return false
}

// Show returns a pattern as users read it, with FailureWord for the markers of failure and AnyWord for the others.
func Show(pattern string) string { return shower.Replace(pattern) }

var shower = strings.NewReplacer(Variable, AnyWord, Rest, AnyWord, FailureRest, FailureWord)
