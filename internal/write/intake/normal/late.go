package normal

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A request with no key is named and cut by its lines' sizes. So the fields that earlier releases did not find
// are added once a line has been measured, and a retry across the upgrade keeps its IDs.

// late is what the open record has yet to gain.
type late struct {
	// closing is a message's first line, which may end in pairs.
	closing string
	// displaced are the parts of a request whose names an object has too.
	displaced []line.Field
	// pythonNumber is a level that has been read on pino's scale, and is on Python's.
	pythonNumber string
}

// addLate takes the open record's size. One that could become too long gains nothing.
func (b *Builder) addLate(size int) {
	waiting := b.late
	b.late = late{}
	if size > line.MaxLineBytes/8 {
		return
	}
	b.fields = append(b.fields, waiting.displaced...)
	pairs := b.reader.ReadClosingPairs(waiting.closing, &b.Arena)
	pairs.Fields = slices.DeleteFunc(pairs.Fields, func(f line.Field) bool { return f.Name == b.sendersField })
	if b.addDetails(pairs).unsure || len(waiting.displaced) > 0 {
		b.settleNames()
	}
	if number := waiting.pythonNumber; number != "" {
		fields := b.fields[b.open:]
		if at := indexOf(fields, "level"); at >= 0 && slices.Contains(fields, line.Field{Name: LevelOriginal, Value: number}) {
			fields[at].Value = onScale(pythonScale, number, 10)
		}
	}
}
