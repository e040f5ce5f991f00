// Package unpack reads the fields that lie inside a text: logfmt pairs, the members of a JSON object,
// names that repeat, and levels. Ingest and the json and logfmt stages both use it, so that a text
// gives the same values whether it is read when it is stored or when it is searched.
package unpack

import (
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Run describes the pairs that stand side by side at the start of a text.
type Run struct {
	// Rest is the text after the pairs and their spaces.
	Rest string
	// Listed says that commas divide the pairs, as in "a=1, b=2". They are no part of the values.
	Listed bool
}

// AppendPairs appends at most limit of the key=value pairs that text starts with. A value with escapes is rewritten into arena.
func AppendPairs(dst []line.Field, text string, limit int, arena *scan.Arena) ([]line.Field, Run) {
	listed := false
	for n := 0; text != "" && n < limit; n++ {
		pair, ok := scan.CutPair(text, arena)
		if !ok {
			break
		}
		text = pair.Rest
		if pair.Quoted {
			var comma bool
			text, comma = strings.CutPrefix(text, ",")
			listed = listed || n == 0 && comma
		} else if bare, comma := strings.CutSuffix(pair.Value, ","); comma && (listed || n == 0 && bare != "") {
			pair.Value, listed = bare, true
		}
		dst = append(dst, line.Field{Name: pair.Key, Value: pair.Value})
		for text != "" && scan.IsBlank(text[0]) {
			text = text[1:]
		}
	}
	return dst, Run{text, listed}
}
