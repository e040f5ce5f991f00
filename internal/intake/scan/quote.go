package scan

import (
	"encoding/binary"
	"math/bits"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// plainUntil returns the index, from i, of the first byte that a JSON string
// cannot hold as it is: a quote, a backslash or a control character. It tests
// eight bytes at a time.
func plainUntil(s string, i int) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for b := Bytes(s); i+8 <= len(b); i += 8 {
		w := binary.LittleEndian.Uint64(b[i:])
		// Flipping bit 1 moves the quote (0x22) to just above the control characters.
		special := ((w ^ ones*2) - ones*0x21) | ((w ^ ones*'\\') - ones)
		if special &= ^w & highs; special != 0 {
			return i + bits.TrailingZeros64(special)/8
		}
	}
	for i < len(s) && s[i] >= ' ' && s[i] != '"' && s[i] != '\\' {
		i++
	}
	return i
}

// String reads a string. Bytes that are not UTF-8 pass unchanged.
func (j *JSON) String() string {
	if j.Peek() != '"' {
		j.Fail()
		return ""
	}
	start := j.at + 1
	if end := plainUntil(j.text, start); end < len(j.text) && j.text[end] == '"' {
		j.at = end + 1
		return j.text[start:end]
	}
	if j.skipString(); j.failed {
		return ""
	}
	escaped := j.text[start : j.at-1]
	return j.arena.Keep(appendUnescaped(j.arena.Room(len(escaped)), escaped))
}

// PlainMember reads "key":"value", if the next member is written just so, with
// no space and no escape. Nearly every member of a log line is.
func (j *JSON) PlainMember() (key, value string, ok bool) {
	s := j.text[j.at:]
	if s == "" || s[0] != '"' {
		return "", "", false
	}
	middle := plainUntil(s, 1)
	if !strings.HasPrefix(s[middle:], `":"`) {
		return "", "", false
	}
	end := plainUntil(s, middle+3)
	if end == len(s) || s[end] != '"' {
		return "", "", false
	}
	j.at += end + 1
	return s[1:middle], s[middle+3 : end], true
}

// skipString checks the string that starts at j.at, and moves past it.
func (j *JSON) skipString() {
	s := j.text
	for i := plainUntil(s, j.at+1); i < len(s); i = plainUntil(s, i) {
		if s[i] == '"' {
			j.at = i + 1
			return
		}
		if s[i] == '\\' && i+1 < len(s) && unescaped[s[i+1]] != 0 {
			i += 2
		} else if _, ok := codeUnit(s[i:]); ok {
			i += 6
		} else {
			break
		}
	}
	j.Fail()
}

var unescaped = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// codeUnit reads \uXXXX.
func codeUnit(s string) (rune, bool) {
	if len(s) < 6 || s[:2] != `\u` {
		return 0, false
	}
	n, err := strconv.ParseUint(s[2:6], 16, 16)
	return rune(n), err == nil
}

// appendUnescaped takes the inside of a string that skipString has passed.
func appendUnescaped(dst []byte, s string) []byte {
	for {
		i := strings.IndexByte(s, '\\')
		if i < 0 {
			return append(dst, s...)
		}
		dst, s = append(dst, s[:i]...), s[i:]
		if s[1] != 'u' {
			dst, s = append(dst, unescaped[s[1]]), s[2:]
			continue
		}
		r, _ := codeUnit(s)
		s = s[6:]
		if low, ok := codeUnit(s); ok && utf16.DecodeRune(r, low) != utf8.RuneError {
			r, s = utf16.DecodeRune(r, low), s[6:]
		}
		dst = utf8.AppendRune(dst, r)
	}
}

// AppendQuoted appends s as a JSON string. Bytes that are not UTF-8 pass
// unchanged, so that JSON.String returns exactly s.
func AppendQuoted(dst []byte, s string) []byte {
	dst = append(dst, '"')
	for {
		i := plainUntil(s, 0)
		if dst = append(dst, s[:i]...); i == len(s) {
			return append(dst, '"')
		}
		switch c := s[i]; c {
		case '"', '\\':
			dst = append(dst, '\\', c)
		case '\n':
			dst = append(dst, `\n`...)
		case '\t':
			dst = append(dst, `\t`...)
		default:
			const hex = "0123456789abcdef"
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
		s = s[i+1:]
	}
}
