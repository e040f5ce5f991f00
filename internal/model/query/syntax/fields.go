package syntax

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Field is a field that a query names.
type Field struct {
	Name string
	// MayBeText says that each term with the name also matches as text, as
	// order=88-4123 does, so the query may be right even if no line has the field.
	MayBeText bool
}

// mention is a field's name, and where the query has it.
type mention struct {
	Field
	query.Span
	termEnd int // where the filter ends
}

// Fields lists the fields that the query names, other than the message and the cluster, each once.
func (q *Query) Fields() []Field {
	var fields []Field
	for _, m := range q.mentions {
		i := slices.IndexFunc(fields, func(f Field) bool { return f.Name == m.Name })
		if i >= 0 {
			fields[i].MayBeText = fields[i].MayBeText && m.MayBeText
		} else if m.Name != query.MessageField && m.Name != query.ClusterField {
			fields = append(fields, m.Field)
		}
	}
	return fields
}

// MadeField is a field that a where stage tests, and that an earlier stage may make.
type MadeField struct {
	Name string
	// Before is the query as it was typed, up to that where.
	Before string
}

// MadeFields lists those that Fields leaves out, since no stored line need have them.
func (q *Query) MadeFields() []MadeField { return q.made }

// Rename returns the query as it was typed, with one field's name replaced.
func (q *Query) Rename(from, to string) string {
	var edits []edit
	for _, m := range q.mentions {
		if m.Name == from {
			edits = append(edits, edit{m.Span, spellName(to)})
		}
	}
	return applyEdits(q.Source, edits)
}

// edit replaces a part of a query.
type edit struct {
	query.Span
	text string
}

// applyEdits takes edits in order, and skips any that overlaps the one before it.
func applyEdits(source string, edits []edit) string {
	var b strings.Builder
	from := 0
	for _, e := range edits {
		if e.Start >= from {
			b.WriteString(source[from:e.Start] + e.text)
			from = e.End
		}
	}
	return b.String() + source[from:]
}
