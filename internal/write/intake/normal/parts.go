package normal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/line"
)

// sharedBytes bounds the fields that every part of a long line repeats.
const sharedBytes = 64 << 10

// markBytes is room for LinePart, and for renaming a sender's field of that name.
const markBytes = 32

// pushParts cuts a long record into consecutive parts. Each has the record's
// small fields, so that a search by host or level finds them all. The message,
// and then each large field, is spread over as many parts as it needs.
func (b *Builder) pushParts(record line.Record, timed bool, around *Surroundings) {
	fields := slices.Clone(record.Fields)
	slices.SortStableFunc(fields, func(a, b line.Field) int { return cmp.Compare(fieldSize(a), fieldSize(b)) })
	small, used := 0, markBytes
	for ; small < len(fields) && used+fieldSize(fields[small]) <= sharedBytes; small++ {
		used += fieldSize(fields[small])
	}

	var parts []line.Record
	var part *line.Record
	var room int
	newPart := func() {
		parts = append(parts, line.Record{Time: record.Time, Fields: slices.Clone(fields[:small])})
		part, room = &parts[len(parts)-1], line.MaxLineBytes-used
	}
	for text := record.Message; text != "" || part == nil; {
		newPart()
		part.Message, text = Cut(text, room)
		room -= len(part.Message)
	}
	for _, f := range fields[small:] {
		for text, first := f.Value, true; first || text != ""; first = false {
			if !first || room < min(fieldSize(f), sharedBytes) {
				newPart()
			}
			piece := line.Field{Name: f.Name}
			piece.Value, text = Cut(text, room-len(f.Name))
			part.Fields, room = append(part.Fields, piece), room-fieldSize(piece)
		}
	}
	numbered := func(fields []line.Field, number string) []line.Field {
		return b.numberRepeats(slices.Insert(fields, 0, line.Field{Name: LinePart, Value: number}))
	}
	for i := range parts {
		parts[i].Fields = numbered(parts[i].Fields, fmt.Sprintf("%d/%d", i+1, len(parts)))
	}
	sent, _ := record.Field(LinePart)
	record.Fields = numbered(fields, sent+" ") // An equal value would drop the sender's field, which some part has.
	record.Fields[0] = parts[0].Fields[0]
	long := &line.Long{Whole: record, Cuts: cutsOf(&record, parts)}
	seen := long
	if around != nil {
		seen = b.surrounded(long, around)
	}
	unlisted := b.part.Unlisted
	for i, part := range parts {
		b.part = line.Part{Of: seen, Index: i, Unlisted: unlisted}
		b.push(&part, part.Size(), len(part.Fields), timed)
	}
}

// cutsOf gives the Cuts of a line.Long. Its keys outlive the input.
func cutsOf(whole *line.Record, parts []line.Record) map[string][]int {
	cuts := map[string][]int{"": {0}}
	for _, f := range whole.Fields {
		if value, _ := parts[0].Field(f.Name); len(value) < len(f.Value) && f.Value != whole.Fields[0].Value {
			cuts[strings.Clone(f.Name)] = []int{0}
		}
	}
	for i, part := range parts {
		for name, offsets := range cuts {
			piece := part.Message
			if name != "" {
				piece, _ = part.Field(name)
			}
			cuts[name] = append(offsets, offsets[i]+len(piece))
		}
	}
	return cuts
}

func fieldSize(f line.Field) int { return len(f.Name) + len(f.Value) }

// Cut splits off at most limit bytes. It cuts after a space or a comma if one
// is near, so that words stay searchable, and otherwise between characters.
func Cut(text string, limit int) (head, rest string) {
	if len(text) <= limit {
		return text, ""
	}
	near := max(limit-1024, 0)
	if i := strings.LastIndexAny(text[near:limit], " \t\n,"); i >= 0 {
		return text[:near+i+1], text[near+i+1:]
	}
	for back := 1; back < utf8.UTFMax && limit > 1 && !utf8.RuneStart(text[limit]); back++ {
		limit--
	}
	return text[:limit], text[limit:]
}
