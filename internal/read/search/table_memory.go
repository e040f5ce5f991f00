package search

import (
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/sum"
)

const (
	// A row takes replyRowBytes in a reply, and replyResultBytes for each result. It shares its text.
	replyRowBytes, replyResultBytes = 400, 64
	// maxSentRowBytes bounds one row as JSON.
	maxSentRowBytes = 64 << 20
)

// reserveForReply takes the memory that sending some rows needs, beside their own, until the call ends.
func (c *Call) reserveForReply(rows []*query.Row, columns int) error {
	largest := 0
	for _, row := range rows {
		largest = max(largest, sentBytes(row))
	}
	if largest > maxSentRowBytes {
		return query.ErrRowsTooLarge
	}
	return c.sums().Reserve(len(rows)*(replyRowBytes+columns*replyResultBytes) + sum.SentCopies*largest)
}

// sentBytes is about a row's size as JSON. It looks for escapes only in a large one.
func sentBytes(row *query.Row) int {
	size := row.Bytes()
	if size < outputBytes {
		return size
	}
	for _, text := range row.By {
		size += escapeBytes(text)
	}
	for _, values := range []map[string]query.Result{row.Values, row.Before} {
		for _, result := range values {
			for i := 0; result.Texts != nil && i < len(result.Texts.Values); i++ {
				size += escapeBytes(result.Texts.Values[i])
			}
		}
	}
	return size
}

// escapeBytes is about what JSON adds to a text. One that is not UTF-8 is also sent quoted.
func escapeBytes(text string) (added int) {
	valid := utf8.ValidString(text)
	for _, c := range []byte(text) {
		switch {
		case c == '\n' || c == '\t' || c == '"' || c == '\\':
			added++
		case c < ' ' || c >= utf8.RuneSelf && !valid:
			added += len(`\u0000`) - 1
		}
	}
	if !valid {
		return len(text) + 2*added
	}
	return added
}
