package serve

import (
	"unicode/utf8"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Quoted spells a value for a query if JSON cannot carry its bytes, and is otherwise empty.
func Quoted(value string) string {
	if len(value) > api.MaxQuotedBytes || utf8.ValidString(value) {
		return ""
	}
	return query.Quote(value)
}

// appendQuoted appends the member "quoted" of an api.Line, if the message or any field needs it. No field is named "message".
func appendQuoted(dst []byte, record *line.Record) []byte {
	const first = `,"quoted":{"`
	before := first
	for _, f := range append([]line.Field{{Name: "message", Value: record.Message}}, record.Fields...) {
		if quoted := Quoted(f.Value); quoted != "" {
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
