package serve

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/wire"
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
func appendQuoted(dst []byte, message string, fields []line.Field) []byte {
	const first = `,"quoted":{"`
	before, room := first, maxQuotedBytes
	for _, f := range append([]line.Field{{Name: "message", Value: message}}, fields...) {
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

// withKeys returns the fields under names that JSON can carry. An invalid byte becomes U+FFFD, and a name that is then
// another's gets a number. The numbers follow the names' order, since replicas may list the fields differently.
func withKeys(fields []line.Field) []line.Field {
	keyed, taken := slices.Clone(fields), map[string]bool{}
	var invalid []*line.Field
	for i := range keyed {
		if utf8.ValidString(keyed[i].Name) {
			taken[keyed[i].Name] = true
		} else {
			invalid = append(invalid, &keyed[i])
		}
	}
	slices.SortFunc(invalid, func(a, b *line.Field) int { return strings.Compare(a.Name, b.Name) })
	number := 1 // shared by all names, which keeps the work linear
	for _, f := range invalid {
		name := string([]rune(f.Name))
		for f.Name = name; taken[f.Name]; f.Name = name + "_" + strconv.Itoa(number) {
			number++
		}
		taken[f.Name] = true
	}
	return keyed
}

// maxRenderedBytes keeps a line within a frame. A stored line takes at most 23 times its size, so only stages can bring it here.
const maxRenderedBytes = wire.MaxFrameBytes - 2*line.MaxLineBytes

// appendQuotedNames appends the member "quoted_names" of the api.Line that starts at dst[start]. keyed is withKeys(fields).
func appendQuotedNames(dst []byte, start int, fields, keyed []line.Field) []byte {
	dst = append(dst, `,"quoted_names":{`...)
	empty := len(dst)
	for i, f := range fields {
		if f.Name == keyed[i].Name {
			continue
		}
		before := len(dst)
		if before > empty {
			dst = append(dst, ',')
		}
		dst, _ = appendEscaped(append(dst, '"'), keyed[i].Name)
		dst, _ = appendEscaped(append(dst, `":"`...), query.Quote(f.Name))
		dst = append(dst, '"')
		if len(dst)-start > maxRenderedBytes {
			dst = dst[:before]
		}
	}
	return append(dst, '}')
}
