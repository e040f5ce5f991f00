package loki

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
)

// layout says what labels the lines have whose fields have some names. Both lists are in order of label.
type layout struct {
	ofStream, others []slot
}

// slot says where a label's value is: in the field with this index, or else fixed.
type slot struct {
	label, fixed string
	// opening is the JSON from the end of the value before, or from the object's start, up to this value.
	opening string
	field   int
	lower   bool
}

// valueIn returns the label's value as it is spelled. A node's escapes are in lower case already.
func (s *slot) valueIn(values []string) string {
	switch {
	case s.fixed != "":
		return s.fixed
	case s.lower:
		return strings.ToLower(values[s.field])
	}
	return values[s.field]
}

// newLayout sees what becomes of fields with these names if each has its index as its value. asLabels is nil if they are labels already.
func newLayout(names []string, asLabels *query.Pipeline, isOfStream func(label string) bool) *layout {
	made, probe := new(layout), line.Record{Fields: make([]line.Field, len(names), len(names)+len(query.DerivedLabels))}
	for i, name := range names {
		probe.Fields[i] = line.Field{Name: name, Value: strconv.Itoa(i)}
	}
	if asLabels != nil {
		asLabels.Run(&probe)
	}
	slices.SortFunc(probe.Fields, func(a, b line.Field) int { return strings.Compare(a.Name, b.Name) })
	for _, f := range probe.Fields {
		label, isLabel := query.LabelOfField(f.Name)
		field, err := strconv.Atoi(f.Value)
		s := slot{label: label, field: field, lower: asLabels != nil && label == query.DetectedLevelLabel}
		if err != nil {
			s.fixed = f.Value
		}
		if isLabel && isOfStream(label) {
			made.ofStream = appendSlot(made.ofStream, s)
		} else if isLabel {
			made.others = appendSlot(made.others, s)
		}
	}
	return made
}

func appendSlot(slots []slot, s slot) []slot {
	before := `","`
	if len(slots) == 0 {
		before = `{"`
	}
	s.opening = before + s.label + `":"` // A label's name needs no escapes.
	return append(slots, s)
}
