package rules

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
)

// maxQuotings is how many times over a text may have been quoted. Ingest reads no deeper.
const maxQuotings = 5

// view is a text as ingest's parsers may see it: as it is, without its colours, or with some quoting undone.
type view struct {
	text string
	// from is nil for the text as it is. Any other view is from's text with each escape decoded.
	from   *view
	decode decoder
}

// decoder reads the escape that starts a text. Its size is 0 if there is none, and r is nothing if it stands for no character.
type decoder func(text string) (r rune, size int)

const nothing = -1

func hasEscapes(text string) bool {
	return strings.IndexByte(text, '\\') >= 0 || strings.IndexByte(text, '\x1b') >= 0
}

// viewsOf returns the last of a text's views, whose from leads to the others.
func viewsOf(text string) *view {
	v := &view{text: text}
	for range maxQuotings {
		last := v
		v = v.decoded(colourAt).decoded(escapeAt)
		if v == last {
			break
		}
	}
	return v
}

// decoded returns v itself if it has no such escape.
func (v *view) decoded(decode decoder) *view {
	var text []byte
	copied := 0
	for at := 0; ; {
		skipped := strings.IndexAny(v.text[at:], "\\\x1b")
		if skipped < 0 {
			break
		}
		at += skipped
		r, size := decode(v.text[at:])
		if size > 0 {
			text, copied = append(text, v.text[copied:at]...), at+size
			if r != nothing {
				text = utf8.AppendRune(text, r)
			}
		}
		at += max(size, 1)
	}
	if copied == 0 {
		return v
	}
	return &view{string(text) + v.text[copied:], v, decode}
}

// widthsAt returns the size of what lies at an offset of v.from, there and in v.
func (v *view) widthsAt(at int) (there, here int) {
	if r, size := v.decode(v.from.text[at:]); size > 0 {
		return size, max(utf8.RuneLen(r), 0)
	}
	return 1, 1
}

// toText turns joined spans of the view into those of the text as it is, in place.
func (v *view) toText(spans []span) []span {
	if v.from == nil {
		return spans
	}
	at, decoded := 0, 0
	for i, s := range spans {
		spans[i].Start = at
		for decoded < s.End {
			if decoded <= s.Start {
				spans[i].Start = at
			}
			there, here := v.widthsAt(at)
			at, decoded = at+there, decoded+here
		}
		spans[i].End = at
	}
	return v.from.toText(spans)
}

// fromText returns where some joined spans of the text as it is lie in the view.
func (v *view) fromText(spans []span) (placed []span) {
	if v.from == nil {
		return spans
	}
	at, decoded := 0, 0
	reach := func(offset int) int {
		for at < offset {
			there, here := v.widthsAt(at)
			at, decoded = at+there, decoded+here
		}
		return decoded
	}
	for _, s := range v.from.fromText(spans) {
		placed = append(placed, span{Start: reach(s.Start), End: reach(s.End)})
	}
	return placed
}

// wordlikeEscapes end in a letter or a digit, and would hide the start of a word from \b: a terminal's colours, and JSON's \n or \u003d.
var wordlikeEscapes = regexp.MustCompile(`(\x1b|\\u001[bB])\[[0-9;:]*[A-Za-z]|\\[nrt]|\\u[0-9A-Fa-f]{4}`)

// withBlankEscapes returns text of the same length, with spaces for its escapes.
func withBlankEscapes(text string) string {
	return wordlikeEscapes.ReplaceAllStringFunc(text, func(escape string) string { return strings.Repeat(" ", len(escape)) })
}

func colourAt(text string) (r rune, size int) { return nothing, query.EscapeLen(text) }

// escapeAt decodes the escaped character that starts a text. Its size is 0 if there is none.
func escapeAt(text string) (r rune, size int) {
	r, size = codeUnitAt(text)
	if !utf16.IsSurrogate(r) {
		return r, size
	}
	low, more := codeUnitAt(text[size:])
	r = utf16.DecodeRune(r, low)
	if r == utf8.RuneError {
		return 0, 0
	}
	return r, size + more
}

func codeUnitAt(text string) (unit rune, size int) {
	const letters, characters = `"'/\nrtbf`, "\"'/\\\n\r\t\b\f"
	if len(text) < 2 || text[0] != '\\' {
		return 0, 0
	}
	switch i := strings.IndexByte(letters, text[1]); {
	case i >= 0:
		return rune(characters[i]), 2
	case text[1] == 'u':
		size = len(`\u0000`)
	case text[1] == 'x':
		size = len(`\x00`)
	}
	if size > 0 && len(text) >= size {
		if n, err := strconv.ParseUint(text[2:size], 16, 16); err == nil {
			return rune(n), size
		}
	}
	return 0, 0
}
