package pushed

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
)

// Rewrite brings the whole text of r, and its hidden labels, up to date with its values. before is r as it was, with the same fields in the same order.
//
// The text may spell a secret in a way that a mask would miss, so it keeps only values that r still has.
// If some member's value cannot be traced to one of those, r loses its hidden fields.
func Rewrite(r, before *line.Record) {
	if !HasCopies(r.Fields) {
		return
	}
	var arena scan.Arena
	values, traced := changesOf(r, before, &arena), true
	for i := 0; i < len(r.Fields) && traced; i++ {
		f, was := &r.Fields[i], before.Fields[i].Value
		if f.Name == TextField {
			f.Value, traced = rewriteText(f.Value, values, &arena)
		} else if isCopy(*f) {
			f.Value, traced = values[was]
		}
		if f.Name == FieldFor(ServiceLabels[0]) {
			if service, ok := serviceOf(r, before, was); ok {
				f.Value, traced = service, true
			}
		}
	}
	if !traced || r.Size() > line.MaxLineBytes {
		r.Fields = WithoutHidden(r.Fields)
	}
}

var asLabel = strings.NewReplacer(".", "_", "/", "_", "-", "_")

// serviceOf returns what has become of the field that gave a line its service. Another of equal value may have been masked by chance.
func serviceOf(r, before *line.Record, was string) (service string, ok bool) {
	labels, _ := before.Field(LabelsField)
	source, _, _ := strings.Cut(labels, LabelSeparator)
	for i, f := range before.Fields {
		if f.Value == was && asLabel.Replace(f.Name) == source {
			return r.Fields[i].Value, true
		}
	}
	return was, was == UnknownService
}

// HasCopies reports whether a line needs Rewrite.
func HasCopies(fields []line.Field) bool { return slices.ContainsFunc(fields, isCopy) }

// isCopy reports whether a field is a hidden one that repeats the values of others.
func isCopy(f line.Field) bool {
	_, isLabel := LabelIn(f.Name)
	return isLabel || f.Name == TextField
}

func rewriteText(text string, values changes, arena *scan.Arena) (_ string, traced bool) {
	var rewritten []byte
	copied := 0
	traced = eachMember(text, arena, func(m member) bool {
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
	return string(rewritten) + text[copied:], traced
}

// changes says what has become of each value of a line.
type changes map[string]string

func changesOf(r, before *line.Record, arena *scan.Arena) changes {
	c := changes{before.Message: r.Message}
	for i, was := range before.Fields {
		is := r.Fields[i].Value
		if isCopy(was) && is == was.Value { // That does not show that its original is unchanged.
			continue
		}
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
