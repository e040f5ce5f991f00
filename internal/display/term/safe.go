// Package term writes answers for a person at a terminal, or for a pipe.
//
// Log text is hostile, and a pipe often ends at a terminal or a spreadsheet.
// So no output of this package ever holds a control character that came from a
// line, other than tabs and newlines where the format has room for them.
package term

import (
	"encoding/binary"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/query"
)

// isUnsafe reports whether r can command a terminal or disguise nearby text.
func isUnsafe(r rune) bool {
	return r < ' ' || r >= 0x7f && (r <= 0x9f || r == '\u2028' || r == '\u2029' || unicode.Is(unicode.Bidi_Control, r))
}

// Safe returns s on one line, with colour codes dropped and every other control
// character spelled out, as in \n or \x1b.
func Safe(s string) string { return clean(s, "") }

// SafeLines is Safe, but keeps tabs and newlines.
func SafeLines(s string) string { return clean(strings.ReplaceAll(s, "\r\n", "\n"), "\t\n") }

func clean(s, keep string) string {
	if isPrintableASCII(s) {
		return s
	}
	var b strings.Builder
	b.Grow(len(s) + len(s)/16)
	for s != "" {
		if n := printableLen(s); n > 0 {
			b.WriteString(s[:n])
			s = s[n:]
			continue
		}
		if n := query.EscapeLen(s); n > 0 && s[n-1] == 'm' {
			s = s[n:]
			continue
		}
		r, size := utf8.DecodeRuneInString(s)
		s = s[size:]
		switch {
		case !isUnsafe(r) || strings.ContainsRune(keep, r):
			b.WriteRune(r)
		case r == '\n':
			b.WriteString(`\n`)
		case r == '\r':
			b.WriteString(`\r`)
		case r == '\t':
			b.WriteString(`\t`)
		case r < utf8.RuneSelf:
			fmt.Fprintf(&b, `\x%02x`, r)
		default:
			fmt.Fprintf(&b, `\u%04x`, r)
		}
	}
	return b.String()
}

// isPrintableASCII is true of most log text.
func isPrintableASCII(s string) bool { return printableLen(s) == len(s) }

// printableLen returns how many of the first bytes are printable ASCII. It tests eight at a time.
func printableLen(s string) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	b := scan.Bytes(s)
	for ; len(b) >= 8; b = b[8:] {
		if w := binary.LittleEndian.Uint64(b); (w|(w-ones*' ')|(w+ones))&highs != 0 {
			break
		}
	}
	for len(b) > 0 && b[0] >= ' ' && b[0] <= '~' {
		b = b[1:]
	}
	return len(s) - len(b)
}

// safeJSON returns one line of JSON with the same meaning as raw. JSON already
// escapes the ASCII controls but one, and this escapes the rest.
func safeJSON(raw []byte) []byte {
	if isPrintableASCII(scan.String(raw)) {
		return raw
	}
	var dst []byte
	start := 0
	for i, c := range raw {
		if c < 0x7f {
			continue
		}
		if r, size := utf8.DecodeRune(raw[i:]); isUnsafe(r) {
			dst = fmt.Appendf(append(dst, raw[start:i]...), `\u%04x`, r)
			start = i + size
		}
	}
	return append(dst, raw[start:]...)
}
