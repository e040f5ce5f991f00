package serve

import (
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/line"
)

// Renderer writes lines as the JSON that clients get, so that a gateway only
// has to copy bytes. Its zero value is ready. It is for one goroutine at a time.
type Renderer struct {
	// Neighbouring lines mostly share their second.
	second     int64
	secondText []byte
}

// Append appends an api.Line and a newline. Invalid UTF-8 becomes U+FFFD.
func (r *Renderer) Append(dst []byte, shard line.ShardID, id line.ID, record *line.Record) []byte {
	dst = id.AppendString(append(dst, `{"id":"`...))
	dst = strconv.AppendUint(append(dst, `","shard":`...), uint64(shard), 10)
	dst = r.appendTime(append(dst, `,"time":"`...), record.Time)
	dst = appendEscaped(append(dst, `","message":"`...), record.Message)
	dst = append(dst, `","fields":{`...)
	for i := range record.Fields {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendEscaped(append(dst, '"'), record.Fields[i].Name)
		dst = appendEscaped(append(dst, `":"`...), record.Fields[i].Value)
		dst = append(dst, '"')
	}
	return append(dst, "}}\n"...)
}

// appendTime always writes nine decimals, so that times also sort as text.
func (r *Renderer) appendTime(dst []byte, unixNano int64) []byte {
	t := time.Unix(0, unixNano)
	if t.Unix() != r.second || r.secondText == nil {
		r.second, r.secondText = t.Unix(), t.UTC().AppendFormat(r.secondText[:0], "2006-01-02T15:04:05.")
	}
	dst = append(append(dst, r.secondText...), "000000000Z"...)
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

// allPlain reports whether the first eight bytes of s are plain.
func allPlain(s string) bool {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	_ = s[7]
	w := uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 |
		uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
	return (w|(w-ones*' ')|((w^(ones*'"'))-ones)|((w^(ones*'\\'))-ones))&highs == 0
}

func appendEscaped(dst []byte, s string) []byte {
	const hex = "0123456789abcdef"
	copied := 0
	for i := 0; ; {
		for len(s)-i >= 8 && allPlain(s[i:]) {
			i += 8
		}
		for i < len(s) && plain[s[i]] {
			i++
		}
		if i == len(s) {
			return append(dst, s[copied:]...)
		}
		c := s[i]
		if _, size := utf8.DecodeRuneInString(s[i:]); size > 1 {
			i += size
			continue
		}
		dst = append(dst, s[copied:i]...)
		switch {
		case c >= utf8.RuneSelf:
			dst = utf8.AppendRune(dst, utf8.RuneError)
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
