package rules

import (
	"encoding/base64"
	"encoding/hex"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// spreadToHexIDs covers the whole of an ID that ingest has respelled, if any of it is covered in base64.
func (c *cover) spreadToHexIDs(fields []line.Field, views *view) {
	for i, f := range fields {
		if name := strings.TrimSuffix(f.Name, line.SecondSuffix); name != "trace_id" && name != "span_id" || len(f.Value) != 32 && len(f.Value) != 16 {
			continue
		}
		if id, err := hex.DecodeString(f.Value); err == nil && c.touches(base64.StdEncoding.EncodeToString(id), fields, views) {
			c.fields[i] = []span{{End: len(f.Value)}}
		}
	}
}

// touches reports whether some of a text is covered, as a field's value or in the message.
func (c *cover) touches(text string, fields []line.Field, views *view) bool {
	for i, f := range fields {
		if f.Value == text && len(c.fields[i]) > 0 {
			return true
		}
	}
	for view := views; view != nil; view = view.from {
		if at := strings.Index(view.text, text); at >= 0 && within(view.fromText(c.message), span{Start: at, End: at + len(text)}) != nil {
			return true
		}
	}
	return false
}
