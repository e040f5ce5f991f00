package pushed

import (
	"slices"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Rewrite brings the whole text of r up to date with its values. before is r as it was, with the same fields in the same order.
//
// The text may spell a secret in a way that a mask would miss, so it keeps only values that r still has.
// If some member's value cannot be traced to one of those, r loses its hidden fields.
func Rewrite(r, before *line.Record) {
	at := slices.IndexFunc(r.Fields, func(f line.Field) bool { return f.Name == TextField })
	if at < 0 {
		return
	}
	var arena scan.Arena
	var rewritten []byte
	text, copied, values := r.Fields[at].Value, 0, changesOf(r, before, &arena)
	traced := eachMember(text, &arena, func(m member) bool {
		value, known := values[m.value]
		if value == m.value {
			return known
		}
		rewritten, copied = append(rewritten, text[copied:m.start]...), m.end
		if text[m.start] != '"' && isJSON(value) {
			rewritten = append(rewritten, value...)
		} else {
			rewritten = scan.AppendQuoted(rewritten, value)
		}
		return known
	})
	r.Fields[at].Value = string(rewritten) + text[copied:]
	if !traced || r.Size() > line.MaxLineBytes {
		r.Fields = WithoutHidden(r.Fields)
	}
}

// changes says what has become of each value of a line.
type changes map[string]string

func changesOf(r, before *line.Record, arena *scan.Arena) changes {
	c := changes{before.Message: r.Message}
	for i, was := range before.Fields {
		is := r.Fields[i].Value
		c.add(was.Value, is)
		if was.Name == TimeField {
			c.add(was.Value+"Z", is+"Z")
		}
		// The values of a repeated key are stored as one array.
		if old, present := elementsOf(was.Value, arena), elementsOf(is, arena); len(old) == len(present) {
			for k := range old {
				c.add(old[k], present[k])
			}
		}
	}
	return c
}

// add lets a value count as changed if any copy of it has.
func (c changes) add(was, is string) {
	if _, known := c[was]; !known || is != was {
		c[was] = is
	}
}

// elementsOf returns nil for what is no JSON array.
func elementsOf(array string, arena *scan.Arena) (elements []string) {
	j := scan.NewJSON(array, arena)
	for ok := j.Enter('['); ok; ok = j.More(']') {
		elements = append(elements, j.Text())
	}
	if !j.Done() {
		return nil
	}
	return elements
}
