package query

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/template"
)

// AppendTemplate appends the template of a line. It needs the line's fields only if the message is empty.
func AppendTemplate(dst []byte, r *line.Record) []byte {
	if r.Message == "" {
		return template.Append(dst, Shown(inPlaceOfMessage(r.Fields)))
	}
	return template.Append(dst, Shown(r.Message))
}

var (
	// textFields are where programs put a record's text, other than in its message.
	textFields = []string{"event", "event_name", "body", "text"}
	// sourceFields say where a line is from, and not what it tells.
	sourceFields = []string{"level", "host", "service", "trace_id", "span_id"}
)

// inPlaceOfMessage returns the text of a line that has no message: one of textFields, or else its fields as name=value.
// Nested fields come last, since a collector adds many, and a template has only the start of a text.
func inPlaceOfMessage(fields []line.Field) string {
	for _, name := range textFields {
		if at := slices.IndexFunc(fields, func(f line.Field) bool { return f.Name == name && f.Value != "" }); at >= 0 {
			return fields[at].Value
		}
	}
	fields = slices.DeleteFunc(slices.Clone(fields), func(f line.Field) bool { return slices.Contains(sourceFields, f.Name) || pushed.IsHidden(f.Name) })
	slices.SortFunc(fields, func(a, b line.Field) int {
		return cmp.Or(cmp.Compare(strings.Count(a.Name, "."), strings.Count(b.Name, ".")), strings.Compare(a.Name, b.Name), strings.Compare(a.Value, b.Value))
	})
	var text strings.Builder
	for _, f := range fields {
		firstLine, _, _ := strings.Cut(f.Value, "\n")
		text.WriteString(f.Name + "=" + firstLine + " ")
	}
	return text.String()
}

// NewOfPattern returns the leaf for the lines of a pattern.
func NewOfPattern(pattern string) *Node {
	return &Node{Op: OfPattern, Field: MessageField, Value: pattern}
}

// isOfPatterns reports whether a filter tests only templates, which are those of the stored lines whatever fields a stage adds.
func (n *Node) isOfPatterns() bool {
	return n.Op == OfPattern || len(n.Children) > 0 && !slices.ContainsFunc(n.Children, func(child *Node) bool { return !child.isOfPatterns() })
}

// SpellPattern returns the term for the lines of a pattern.
func SpellPattern(pattern string) string { return "pattern(" + Quote(pattern) + ")" }

func (n *Node) matchOfPattern(r *line.Record) bool {
	var room [512]byte
	return template.Match(n.Value, asString(AppendTemplate(room[:0], r)))
}
