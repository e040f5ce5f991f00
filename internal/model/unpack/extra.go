package unpack

import (
	"iter"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Extras yields the fields in the text of ExtraFields, each with the offset of its value. A value may have several
// lines, so it goes on until a line looks like a pair. That is a guess: the text has no quoting.
func Extras(extra string) iter.Seq2[line.Field, int] {
	return func(yield func(line.Field, int) bool) {
		for start := 0; start < len(extra); {
			end := endOfLine(extra, start)
			name, _, _ := strings.Cut(extra[start:end], "=")
			start = min(start+len(name)+1, end)
			for end+1 < len(extra) && !isExtraPair(extra[end+1:endOfLine(extra, end+1)]) {
				end = endOfLine(extra, end+1)
			}
			if !yield(line.Field{Name: name, Value: extra[start:end]}, start) {
				return
			}
			start = end + 1
		}
	}
}

func endOfLine(text string, start int) int {
	if n := strings.IndexByte(text[start:], '\n'); n >= 0 {
		return start + n
	}
	return len(text)
}

// isExtraPair passes over base64 with its padding.
func isExtraPair(text string) bool {
	const shortestToken = 16
	name, value, isPair := strings.Cut(text, "=")
	return isPair && value != "=" && (value != "" || len(name) < shortestToken)
}
