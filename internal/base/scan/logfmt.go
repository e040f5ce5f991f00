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

// Pair is a key=value pair, and the text after it.
type Pair struct {
	Key, Value, Rest string
	// Quoted says that the value was in quotes. Rest may then start with a comma.
	Quoted bool
}

// CutPair reads the pair that text starts with, if it does. A value with escapes is rewritten into arena.
func CutPair(text string, arena *Arena) (p Pair, ok bool) {
	n := KeyLength(text)
	if n == 0 || n == len(text) || text[n] != '=' {
		return p, false
	}
	p.Key, text = text[:n], text[n+1:]
	switch {
	case strings.HasPrefix(text, `"`):
		p.Value, p.Rest, p.Quoted = cutDoubleQuoted(text, arena)
		return p, p.Quoted
	case strings.HasPrefix(text, "'"):
		p.Value, p.Rest, p.Quoted = cutSingleQuoted(text)
		if p.Quoted {
			return p, true
		}
	}
	end := 0
	for end < len(text) && !IsBlank(text[end]) {
		end++
	}
	p.Value, p.Rest = text[:end], text[end:]
	return p, true
}

// IsBlank reports whether a byte divides logfmt pairs.
func IsBlank(c byte) bool { return c <= ' ' && (c == ' ' || c == '\t' || c == '\n' || c == '\r') }

// endsQuoted reports whether a value's closing quote may come just before rest.
func endsQuoted(rest string) bool {
	rest = strings.TrimPrefix(rest, ",")
	return rest == "" || IsBlank(rest[0])
}

// cutSingleQuoted reads a value that has no escapes, and lies in one line. A quote inside a word is an apostrophe.
// It stops at the next value's opening quote, so one that is never closed swallows no such pair, and the work stays linear.
func cutSingleQuoted(text string) (value, rest string, ok bool) {
	for end := 1; end < len(text) && text[end] != '\n'; end++ {
		if text[end] != '\'' {
			continue
		}
		if endsQuoted(text[end+1:]) {
			return text[1:end], text[end+1:], true
		}
		if text[end-1] == '=' {
			break
		}
	}
	return "", "", false
}

func cutDoubleQuoted(text string, arena *Arena) (value, rest string, ok bool) {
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
	return value, rest, ok && endsQuoted(rest)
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
