package agg

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Census says what the numeric functions met in one field, over all groups. It gives
// the hints that keep a result from misleading. Each member is an example, or "" if there was none.
type Census struct {
	Number, Duration string
	// LeftOut is a value that is neither, in quotes.
	LeftOut string
}

// maxExampleRunes bounds a value that a hint shows.
const maxExampleRunes = 40

// Note takes a value. A nil Census ignores it.
func (c *Census) Note(v *Value) {
	if c == nil {
		return
	}
	_, ok := v.Number()
	switch {
	case !ok && c.LeftOut == "":
		c.LeftOut = query.Quote(example(v.Text))
	case v.kind == query.Duration && c.Duration == "":
		c.Duration = example(v.Text)
	case v.kind == query.Number && c.Number == "" && v.number != 0: // Zero is the same in every unit.
		c.Number = example(v.Text)
	}
}

func example(text string) string {
	start := fmt.Sprintf("%.*s", maxExampleRunes, text)
	if len(start) < len(text) {
		return start + "…"
	}
	return start
}

// MergeCensuses adds to the Census of each field that of other lines. Either list may be empty.
func MergeCensuses(into, other []Census) []Census {
	for i, o := range other {
		if i == len(into) {
			into = append(into, Census{})
		}
		c := &into[i]
		c.Number, c.Duration, c.LeftOut = max(c.Number, o.Number), max(c.Duration, o.Duration), max(c.LeftOut, o.LeftOut)
	}
	return into
}

// Walk lists the fields.
func (c *Census) Walk(codec *pb.Codec) {
	pb.String(codec, 1, &c.Number)
	pb.String(codec, 2, &c.Duration)
	pb.String(codec, 3, &c.LeftOut)
}

// Hints tells of values that were left out, and of durations beside bare numbers. It takes a Census for each of Fields.
func (p *Plan) Hints(fields []Census) (hints []api.Hint) {
	for i, c := range fields[:min(len(fields), len(p.Fields))] {
		var labels []string
		for k, column := range p.columns {
			if column.takes == numbers && p.Inputs[column.slot].Field == i {
				labels = append(labels, p.Functions[k].Label)
			}
		}
		field, functions := query.Quote(p.Fields[i]), strings.Join(labels, ", ")
		if c.LeftOut != "" {
			hints = append(hints, api.Hint{Message: fmt.Sprintf(
				"The field %s has values, such as %s, that are neither numbers nor durations. They were left out of %s.", field, c.LeftOut, functions)})
		}
		if c.Number != "" && c.Duration != "" {
			hints = append(hints, api.Hint{Message: fmt.Sprintf(
				"The field %s has both durations, such as %s, and bare numbers, such as %s. In %s a duration counts as its seconds, so the units may differ.",
				field, c.Duration, c.Number, functions)})
		}
	}
	return hints
}

// CheckUnits refuses to compare with a duration a result of bare numbers, which may as well be milliseconds as seconds.
func (p *Plan) CheckUnits(fields []Census) error {
	for _, f := range p.Functions {
		if at := slices.Index(p.Fields, f.Field); f.IsTime && at < len(fields) && fields[at].Number != "" && fields[at].Duration == "" {
			return fmt.Errorf("%s cannot be compared with a duration, since the field %s has bare numbers, such as %s, whose unit is not known; compare it with a number in their unit",
				f.Label, query.Quote(f.Field), fields[at].Number)
		}
	}
	return nil
}

// DurationFields lists the fields that had durations, and no bare number.
func (p *Plan) DurationFields(fields []Census) (names []string) {
	for i, name := range p.Fields {
		if i < len(fields) && fields[i].Duration != "" && fields[i].Number == "" {
			names = append(names, name)
		}
	}
	return names
}
