package rules

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// cuts are those of a line.Long, by the index of the field, or by theMessage.
type cuts map[int][]int

const theMessage = -1

// longLine is what the rules have made of a long line.
type longLine struct {
	source *line.Long
	fate   Fate
	masked line.Record
	cuts   cuts
	// index finds a field of masked by the name that it came with.
	index map[string]int
}

// ApplyToPart is Apply for a record that may be a part of a long line. The rules see that line whole, so its parts share
// one fate, and a mask reaches across a cut. Each part keeps its stretch of the line, whatever the masks.
func (run *Run) ApplyToPart(r *line.Record, part line.Part) Fate {
	if part.Of == nil {
		return run.apply(r, part, nil)
	}
	if run.long == nil || run.long.source != part.Of {
		run.long = newLongLine(part.Of)
		run.long.fate = run.apply(&run.long.masked, part, run.long.cuts)
	}
	l := run.long
	r.Message, r.Fields = l.piece(l.masked.Message, theMessage, part), slices.Clone(r.Fields)
	for i, f := range r.Fields {
		if at := l.index[f.Name]; at != partNumber {
			r.Fields[i] = line.Field{Name: l.masked.Fields[at].Name, Value: l.piece(l.masked.Fields[at].Value, at, part)}
		}
	}
	r.Fields = slices.DeleteFunc(r.Fields, isRemoved)
	return l.fate
}

// partNumber is the index of the field that numbers the parts. It is not the sender's text, so no mask changes it.
const partNumber = 0

func newLongLine(source *line.Long) *longLine {
	l := &longLine{source: source, masked: source.Whole, cuts: cuts{}, index: map[string]int{"": theMessage}}
	for i, f := range source.Whole.Fields {
		l.index[f.Name] = i
	}
	for name, offsets := range source.Cuts {
		l.cuts[l.index[name]] = slices.Clone(offsets)
	}
	return l
}

func (l *longLine) piece(text string, at int, part line.Part) string {
	if offsets, spread := l.cuts[at]; spread {
		return text[offsets[part.Index]:offsets[part.Index+1]]
	}
	return text
}
