package serve

import (
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Quoted spells a value for a query if JSON cannot carry its bytes, and is otherwise empty.
func Quoted(value string) string {
	if utf8.ValidString(value) {
		return ""
	}
	return query.Quote(value)
}

// maxQuotedBytes bounds the text that one line has quoted, which takes up to five times as much. It is twice a stored line, so
// it can only leave out fields that stages made. With those, and every byte escaped, the line still fits in a frame.
const maxQuotedBytes = 2 * line.MaxLineBytes

// appendQuoted appends the member "quoted" of an api.Line, if the message or any field needs it. No field is named "message".
func appendQuoted(dst []byte, record *line.Record) []byte {
	const first = `,"quoted":{"`
	before, room := first, maxQuotedBytes
	for _, f := range append([]line.Field{{Name: "message", Value: record.Message}}, record.Fields...) {
		if quoted := Quoted(f.Value); quoted != "" && len(f.Value) <= room {
			room -= len(f.Value)
			dst, _ = appendEscaped(append(dst, before...), f.Name)
			dst, _ = appendEscaped(append(dst, `":"`...), quoted)
			before = `","`
		}
	}
	if before == first {
		return dst
	}
	return append(dst, `"}`...)
}
