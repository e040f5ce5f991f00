package pushed

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Remove readies r's hidden fields for the removal of some others, after Rewrite. Their slots become a text that needs no escapes.
func Remove(r *line.Record, isRemoved func(field string) bool, with string) {
	for i, f := range r.Fields {
		if f.Name == SkeletonField {
			r.Fields[i].Value = withoutSlots(f.Value, isRemoved, with)
		}
	}
	if r.Size() > line.MaxLineBytes {
		r.Fields = WithoutHidden(r.Fields)
	}
}

func withoutSlots(skeleton string, isRemoved func(string) bool, with string) string {
	var kept strings.Builder
	for {
		before, rest, isSlot := strings.Cut(skeleton, slotStart)
		kept.WriteString(before)
		if !isSlot {
			return kept.String()
		}
		var name string
		name, skeleton, _ = strings.Cut(rest, slotEnd)
		switch {
		case !isRemoved(name):
			kept.WriteString(Slot(name))
		case strings.HasSuffix(before, `"`):
			kept.WriteString(with)
		default:
			kept.WriteString(`"` + with + `"`)
		}
	}
}
