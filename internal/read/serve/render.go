package serve

import (
	"encoding/binary"
	"math/bits"
	"strconv"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
)

// Renderer writes lines as the JSON that clients get, so that a gateway only
// has to copy bytes. Its zero value is ready. It is for one goroutine at a time.
type Renderer struct {
	// Neighbouring lines mostly share their minute.
	minute     int64
	minuteText []byte
	shown      []line.Field // scratch space
}

// Append appends an api.Line and a newline. Invalid UTF-8 becomes U+FFFD.
func (r *Renderer) Append(dst []byte, shard line.ShardID, dataset string, id line.ID, record *line.Record) []byte {
	start, fields := len(dst), record.Fields
	if pushed.HasHidden(fields) {
		r.shown = pushed.WithoutHidden(append(r.shown[:0], fields...))
		fields = r.shown
	}
	dst = id.AppendString(append(dst, `{"id":"`...))
	dst = strconv.AppendUint(append(dst, `","shard":`...), uint64(shard), 10)
	dst = append(append(dst, `,"dataset":"`...), dataset...) // A name needs no escapes.
	dst = r.appendTime(append(dst, `","time":"`...), record.Time)
	dst, messageValid := appendEscaped(append(dst, `","message":"`...), record.Message)
	dst = append(dst, `","fields":`...)
	fieldsAt, keyed := len(dst), fields
	dst, namesValid, valuesValid := appendFields(dst, keyed)
	if !namesValid {
		keyed = withKeys(fields)
		dst, _, _ = appendFields(dst[:fieldsAt], keyed)
	}
	if !messageValid || !valuesValid {
		dst = appendQuoted(dst, record.Message, keyed)
	}
	if !namesValid {
		dst = appendQuotedNames(dst, start, fields, keyed)
	}
	clear(r.shown) // A Renderer outlives its lines.
	r.shown = r.shown[:0]
	return append(dst, "}\n"...)
}

func appendFields(dst []byte, fields []line.Field) (_ []byte, namesValid, valuesValid bool) {
	if verbatim, ok := appendVerbatim(dst, fields); ok {
		return verbatim, true, true
	}
	dst, namesValid, valuesValid = append(dst, '{'), true, true
	for i := range fields {
		if i > 0 {
			dst = append(dst, ',')
		}
		var valid bool
		dst, valid = appendEscaped(append(dst, '"'), fields[i].Name)
		namesValid = namesValid && valid
		dst, valid = appendEscaped(append(dst, `":"`...), fields[i].Value)
		valuesValid = valuesValid && valid
		dst = append(dst, '"')
	}
	return append(dst, '}'), namesValid, valuesValid
}

// appendVerbatim appends the fields with no escapes, and reports whether that is right, as it mostly is.
// The values lie far apart. Copying them all before looking at any lets the processor wait for them together.
func appendVerbatim(dst []byte, fields []line.Field) (_ []byte, ok bool) {
	const quotesPerField = 4
	start, separator := len(dst), byte('{')
	for i := range fields {
		dst = append(append(dst, separator, '"'), fields[i].Name...)
		dst = append(append(dst, '"', ':', '"'), fields[i].Value...)
		dst, separator = append(dst, '"'), ','
	}
	ok = len(fields) > 0 && scan.CountUnusual(dst[start:]) == quotesPerField*len(fields)
	return append(dst, '}'), ok
}

// appendTime always writes nine decimals, so that times also sort as text.
func (r *Renderer) appendTime(dst []byte, unixNano int64) []byte {
	t := time.Unix(0, unixNano)
	second := t.UTC().Second()
	if minute := t.Unix() - int64(second); minute != r.minute || r.minuteText == nil {
		r.minute, r.minuteText = minute, t.UTC().AppendFormat(r.minuteText[:0], "2006-01-02T15:04:")
	}
	dst = append(append(dst, r.minuteText...), '0'+byte(second/10), '0'+byte(second%10))
	dst = append(dst, ".000000000Z"...)
	for i, n := len(dst)-2, uint32(t.Nanosecond()); n > 0; i, n = i-1, n/10 {
		dst[i] = '0' + byte(n%10)
	}
	return dst
}

// plain marks the bytes that stand for themselves in a JSON string.
var plain = func() (table [256]bool) {
	for c := ' '; c < utf8.RuneSelf; c++ {
		table[c] = c != '"' && c != '\\'
	}
	return table
}()

// plainPrefix returns how many of the first bytes of s are plain.
func plainPrefix(s string) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	bytes := unsafe.Slice(unsafe.StringData(s), len(s))
	at := 0
	for len(s) >= 8 && at < len(s) {
		at = min(at, len(s)-8) // The last word may overlap the one before.
		w := binary.LittleEndian.Uint64(bytes[at:])
		// Only the lowest bit that this sets is sure to mark a byte that is not plain.
		others := (w | (w - ones*' ') | ((w ^ (ones * '"')) - ones) | ((w ^ (ones * '\\')) - ones)) & highs
		if others != 0 {
			return at + bits.TrailingZeros64(others)/8
		}
		at += 8
	}
	for at < len(s) && plain[s[at]] {
		at++
	}
	return at
}

// appendEscaped also reports whether s was valid UTF-8. It checks that in the same pass,
// which renders a line in half the time of utf8.ValidString and scan.AppendQuoted.
func appendEscaped(dst []byte, s string) (_ []byte, valid bool) {
	const hex = "0123456789abcdef"
	copied, valid := 0, true
	for i := 0; ; {
		i += plainPrefix(s[i:])
		if i == len(s) {
			return append(dst, s[copied:]...), valid
		}
		c := s[i]
		if _, size := utf8.DecodeRuneInString(s[i:]); size > 1 {
			i += size
			continue
		}
		dst = append(dst, s[copied:i]...)
		switch {
		case c >= utf8.RuneSelf:
			dst, valid = utf8.AppendRune(dst, utf8.RuneError), false
		case c >= ' ':
			dst = append(dst, '\\', c)
		case c == '\n':
			dst = append(dst, `\n`...)
		case c == '\t':
			dst = append(dst, `\t`...)
		default:
			dst = append(dst, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
		i++
		copied = i
	}
}
