package normal

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// Rejoin turns stored records, oldest first, back into the lines that the rules met, so that other rules can be tried on them.
// The parts of a long line become one record. Each record comes with what the rules knew beyond its fields.
func Rejoin(stored []line.Record) (records []line.Record, parts []line.Part) {
	records = joinParts(stored)
	parts = make([]line.Part, len(records))
	around := map[[3]string]Surroundings{} // of each sender's next piece
	for i, r := range records {
		parts[i].Unlisted = unlistedOf(&r)
		number, isPiece := r.Field(line.PieceField)
		if !isPiece {
			continue
		}
		var sender [3]string
		for k, name := range []string{"host", "log_file", "procid"} {
			sender[k], _ = r.Field(name)
		}
		if number == "1" {
			delete(around, sender)
		}
		s := around[sender]
		parts[i].Of, around[sender] = new(Builder).surrounded(inOnePart(r), &s), s.Next(r.Message)
	}
	return records, parts
}

// joinParts leaves the parts of a line as they are unless it has them all.
func joinParts(stored []line.Record) (joined []line.Record) {
	type key struct {
		time        int64
		count, next int
	}
	waiting := map[key][][]line.Record{}
	var order []key
	for _, r := range stored {
		var number, count int
		mark, _ := r.Field(LinePart)
		if _, err := fmt.Sscanf(mark, "%d/%d", &number, &count); err != nil {
			joined = append(joined, r)
			continue
		}
		var parts []line.Record
		if k := (key{r.Time, count, number}); len(waiting[k]) > 0 {
			parts, waiting[k] = waiting[k][0], waiting[k][1:]
		}
		parts = append(parts, r)
		if len(parts) == count {
			joined = append(joined, wholeOf(parts))
			continue
		}
		k := key{r.Time, count, number + 1}
		waiting[k], order = append(waiting[k], parts), append(order, k)
	}
	for _, k := range order {
		joined, waiting[k] = append(joined, slices.Concat(waiting[k]...)...), nil
	}
	return joined
}

// wholeOf is the inverse of pushParts. A small field that two parts have alike is one that every part repeats.
func wholeOf(parts []line.Record) line.Record {
	whole := line.Record{Time: parts[0].Time}
	var message strings.Builder
	for _, part := range parts {
		message.WriteString(part.Message)
		for _, f := range part.Fields {
			at := indexOf(whole.Fields, f.Name)
			switch {
			case f.Name == LinePart:
			case at < 0:
				whole.Fields = append(whole.Fields, f)
			case len(f.Value) > sharedBytes || f.Value != whole.Fields[at].Value:
				whole.Fields[at].Value += f.Value
			}
		}
	}
	whole.Message = message.String()
	return whole
}

// unlistedOf finds a stored line's other fields again: in its message, in ExtraFields, and in the members that fit has folded.
func unlistedOf(r *line.Record) *line.Unlisted {
	var b Builder
	readAlone(r.Message, func(read *line.Record, unlisted *line.Unlisted) {
		b.unlisted = unlisted
		for _, f := range read.Fields {
			if r.Size() > maxLateBytes && indexOf(r.Fields, f.Name) < 0 {
				b.unlist(f)
			}
		}
	})
	for _, f := range r.Fields {
		if f.Name == ExtraFields {
			for extra := range unpack.Extras(f.Value) {
				b.unlist(extra)
			}
		} else if strings.HasPrefix(f.Value, `{"`) {
			j := scan.NewJSON(f.Value, &b.Arena)
			object := unpack.Object{Arena: &b.Arena, NameBytes: growthLimit(f.Value)}
			object.Read(&j)
			if len(object.Fields) < unpack.FewFields || len(object.Fields)+len(r.Fields) <= MaxFields {
				continue
			}
			for _, member := range object.Fields {
				b.unlist(line.Field{Name: f.Name + "." + member.Name, Value: member.Value})
			}
		}
	}
	return b.unlisted
}
