package scan

import (
	"strconv"
	"strings"
)

const maxKeyBytes = 128

var keyBytes = func() (set [256]bool) {
	for _, c := range []byte("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_@.-/") {
		set[c] = true
	}
	return set
}()

// IsKeyByte reports whether a logfmt key may hold a byte.
func IsKeyByte(c byte) bool { return keyBytes[c] }

// KeyLength returns the length of the logfmt key that text starts with.
func KeyLength(text string) int {
	if text == "" {
		return 0
	}
	if lower := text[0] | 0x20; (lower < 'a' || lower > 'z') && text[0] != '_' && text[0] != '@' {
		return 0
	}
	n := 1
	for n < len(text) && n < maxKeyBytes && keyBytes[text[n]] {
		n++
	}
	return n
}

// CutPair reads the key=value pair that text starts with, if it does. A value with escapes is rewritten into arena.
func CutPair(text string, arena *Arena) (key, value, rest string, ok bool) {
	n := KeyLength(text)
	if n == 0 || n == len(text) || text[n] != '=' {
		return "", "", "", false
	}
	value, rest, ok = cutValue(text[n+1:], arena)
	return text[:n], value, rest, ok
}

func endsValue(c byte) bool { return c <= ' ' && (c == ' ' || c == '\t' || c == '\n' || c == '\r') }

func cutValue(text string, arena *Arena) (value, rest string, ok bool) {
	if !strings.HasPrefix(text, `"`) {
		end := 0
		for end < len(text) && !endsValue(text[end]) {
			end++
		}
		return text[:end], text[end:], true
	}
	end := plainUntil(text, 1)
	if end < len(text) && text[end] == '"' {
		value, rest, ok = text[1:end], text[end+1:], true
	} else {
		j := NewJSON(text, arena)
		value = j.unescape(1, end)
		rest, ok = j.Rest()
	}
	if !ok {
		value, rest, ok = cutGoString(text)
	}
	return value, rest, ok && (rest == "" || endsValue(rest[0]))
}

// cutGoString reads what JSON has no place for, such as \x1b or a bare tab.
func cutGoString(text string) (value, rest string, ok bool) {
	value, rest, ok = strings.Cut(text[1:], `"`)
	if !ok || !strings.Contains(value, `\`) {
		return value, rest, ok
	}
	quoted, err := strconv.QuotedPrefix(text)
	if err != nil {
		return value, rest, true // The backslashes are not escapes, as in a Windows path.
	}
	value, err = strconv.Unquote(quoted)
	return value, text[len(quoted):], err == nil
}
