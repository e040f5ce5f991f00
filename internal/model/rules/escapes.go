package rules

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// withoutEscapes decodes the escapes that JSON loggers write for ordinary characters, such as \u00e9 and \/.
// It returns "" if the text can have none.
func withoutEscapes(text string) string {
	if strings.IndexByte(text, '\\') < 0 || !strings.Contains(text, `\u`) && !strings.Contains(text, `\/`) {
		return ""
	}
	decoded := make([]byte, 0, len(text))
	for text != "" {
		if r, size := escapeAt(text); size > 0 {
			decoded, text = utf8.AppendRune(decoded, r), text[size:]
		} else {
			decoded, text = append(decoded, text[0]), text[1:]
		}
	}
	return string(decoded)
}

// placeInText turns ascending spans of withoutEscapes(text) into those of text, in place.
func placeInText(text string, spans [][]int) [][]int {
	at, decoded := 0, 0
	for _, ends := range spans {
		for i := range ends {
			for decoded < ends[i] {
				if r, size := escapeAt(text[at:]); size > 0 {
					at, decoded = at+size, decoded+utf8.RuneLen(r)
				} else {
					at, decoded = at+1, decoded+1
				}
			}
			ends[i] = at
		}
	}
	return spans
}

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
	rest, escaped := strings.CutPrefix(text, `\`)
	if !escaped {
		return 0, 0
	}
	rest = strings.TrimPrefix(rest, `\`) // JSON within JSON doubles it.
	size = len(text) - len(rest)
	if strings.HasPrefix(rest, "/") {
		return '/', size + 1
	}
	if end := len("u0000"); len(rest) >= end && rest[0] == 'u' {
		if n, err := strconv.ParseUint(rest[1:end], 16, 16); err == nil {
			return rune(n), size + end
		}
	}
	return 0, 0
}
