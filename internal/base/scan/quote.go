package scan

import (
	"encoding/binary"
	"math/bits"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// plainBytes counts the first of eight bytes that a JSON string can hold as
// they are: all but a quote, a backslash and the control characters.
func plainBytes(w uint64) int { return bits.TrailingZeros64(specialBytes(w)) / 8 }

// specialBytes has its lowest set bit in the first of eight bytes that is not plain.
func specialBytes(w uint64) uint64 {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	// Flipping bit 1 moves the quote (0x22) to just above the control characters.
	special := ((w ^ ones*2) - ones*0x21) | ((w ^ ones*'\\') - ones)
	return special &^ w & highs
}

// plainWords is the part of plainUntilByWords that reads eight bytes at a time, and
// is small enough to be inlined. It reports whether it found the byte.
func plainWords(s string, i int) (int, bool) {
	for ; i+8 <= len(s); i += 8 {
		if special := specialBytes(binary.LittleEndian.Uint64(Bytes(s)[i:])); special != 0 {
			return i + bits.TrailingZeros64(special)>>3, true
		}
	}
	return i, false
}

// plainUntilByWords is plainUntil in plain Go.
func plainUntilByWords(s string, i int) int {
	i, found := plainWords(s, i)
	if found {
		return i
	}
	n := len(s)
	if n >= 8 && specialBytes(binary.LittleEndian.Uint64(Bytes(s)[n-8:])) == 0 {
		return max(i, n)
	}
	for i < len(s) && s[i] >= ' ' && s[i] != '"' && s[i] != '\\' {
		i++
	}
	return i
}

// CutPlain splits s before the first byte that a JSON string cannot hold as it is.
func CutPlain(s string) (plain, rest string) {
	end := plainUntil(s, 0)
	return s[:end], s[end:]
}

// String reads a string. Bytes that are not UTF-8 pass unchanged.
func (j *JSON) String() string {
	if j.Peek() != '"' {
		j.Fail()
		return ""
	}
	start := j.at + 1
	end := plainUntil(j.text, start)
	if end < len(j.text) && j.text[end] == '"' {
		j.at = end + 1
		return j.text[start:end]
	}
	return j.unescape(start, end)
}

// unescape rewrites the string that begins at start, and is plain until i. Runs
// between escapes tend to be short, so it copies whole words as it tests them.
func (j *JSON) unescape(start, i int) string {
	s := Bytes(j.text)
	out := append(j.arena.Room(i-start), s[start:i]...)
	for i < len(s) {
		if cap(out)-len(out) < 8+utf8.UTFMax {
			out = append(j.arena.Room(2*len(out)+64), out...)
		}
		if i+8 < len(s) {
			w := binary.LittleEndian.Uint64(s[i:])
			n := plainBytes(w)
			out, i = binary.LittleEndian.AppendUint64(out, w)[:len(out)+n], i+n
			if n == 8 {
				continue
			}
		}
		switch c := s[i]; {
		case c == '\\' && i+1 < len(s) && unescaped[s[i+1]] != 0:
			out, i = append(out, unescaped[s[i+1]]), i+2
		case c == '"':
			j.at = i + 1
			return j.arena.Keep(out)
		case c >= ' ' && c != '\\':
			out, i = append(out, c), i+1
		default:
			r, n := escape(j.text[i:])
			if n == 0 {
				j.Fail()
				return ""
			}
			out, i = utf8.AppendRune(out, r), i+n
		}
	}
	j.Fail()
	return ""
}

// PlainMember reads "key":"value", if the next member is written just so, with
// no space and no escape. Nearly every member of a log line is.
func (j *JSON) PlainMember() (key, value string, ok bool) {
	s := j.text[j.at:]
	if s == "" || s[0] != '"' {
		return "", "", false
	}
	middle, found := plainWords(s, 1)
	if !found {
		middle = plainUntil(s, middle)
	}
	if middle+2 >= len(s) || s[middle] != '"' || s[middle+1] != ':' || s[middle+2] != '"' {
		return "", "", false
	}
	end, found := plainWords(s, middle+3)
	if !found {
		end = plainUntil(s, end)
	}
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
		_, n := escape(s[i:])
		if n == 0 && (!j.LooseStrings || s[i] == '\n') {
			break
		}
		i += max(n, 1)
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

// escape reads the escape that s starts with. Its length is 0 if there is none.
func escape(s string) (_ rune, length int) {
	if len(s) >= 2 && s[0] == '\\' && unescaped[s[1]] != 0 {
		return rune(unescaped[s[1]]), 2
	}
	r, ok := codeUnit(s)
	if !ok {
		return 0, 0
	}
	if low, ok := codeUnit(s[6:]); ok && utf16.DecodeRune(r, low) != utf8.RuneError {
		return utf16.DecodeRune(r, low), 12
	}
	return r, 6
}

// AppendQuoted appends s as a JSON string. Bytes that are not UTF-8 pass
// unchanged, so that JSON.String returns exactly s.
func AppendQuoted(dst []byte, s string) []byte {
	dst = append(dst, '"')
	for from := 0; ; {
		i, found := from, false
		if from > 0 && from+8 <= len(s) { // Escapes come in clusters, so the next is often within a word.
			w := binary.LittleEndian.Uint64(Bytes(s)[from:])
			n := plainBytes(w)
			dst, i, found = binary.LittleEndian.AppendUint64(dst, w)[:len(dst)+n], from+n, n < 8
		}
		if !found {
			from, i = i, plainUntil(s, i)
			dst = append(dst, s[from:i]...)
		}
		if i == len(s) {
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
		from = i + 1
	}
}

// unusual is 1 for the bytes that CountUnusual counts.
var unusual = func() (table [256]uint8) {
	for c := range table {
		if c < ' ' || c >= 0x80 || c == '"' || c == '\\' {
			table[c] = 1
		}
	}
	return table
}()

func countUnusualBytes(text []byte) (count int) {
	for _, c := range text {
		count += int(unusual[c])
	}
	return count
}
