package normal

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A request with no key is named and cut by its lines' sizes. So what depends on its destination, or on the release
// that reads it, is added once a line has been measured, and a retry keeps its IDs.

// maxLateBytes is the size of the longest line that grows after it is measured. A longer one might no longer fit.
const maxLateBytes = line.MaxLineBytes / 8

// late is what the open record has yet to gain.
type late struct {
	// closing is a message's first line, which may end in pairs.
	closing string
	// displaced are the fields of its text whose names it has already.
	displaced []line.Field
	// pythonNumber is a level that has been read on pino's scale, and is on Python's.
	pythonNumber string
	level        provisionalLevel
}

func (b *Builder) hasLate() bool {
	return b.closing != "" || len(b.displaced) > 0 || b.pythonNumber != "" || b.level.yields || b.header.Name != ""
}

// addLate takes the open record's size.
func (b *Builder) addLate(size int) {
	unsure := false
	if b.closing != "" && size <= maxLateBytes {
		unsure = b.addDetails(b.reader.ReadClosingPairs(b.closing, &b.Arena)).unsure
	} else if b.closing != "" {
		b.unlist(b.reader.ReadClosingPairs(b.closing, &b.Arena).Fields...)
	}
	if len(b.displaced) > 0 {
		unsure = b.addDisplaced() || unsure
	}
	if number := b.pythonNumber; number != "" {
		fields := b.fields[b.open:]
		if at := indexOf(fields, "level"); at >= 0 && slices.Contains(fields, line.Field{Name: LevelOriginal, Value: number}) {
			fields[at].Value = onScale(pythonScale, number, 10)
		}
	}
	unsure = b.level.offer.stored != "" && b.takeOffer(&b.level) || unsure
	unsure = b.header.Name != "" && b.claimHeader() || unsure
	if unsure {
		b.settleNames()
	}
	if b.header.Name != "" {
		b.unlistHeader()
	}
	clear(b.displaced)
	b.late = late{displaced: b.displaced[:0]}
}

// addDisplaced adds the displaced fields if the line has room for them, and reports whether it had.
func (b *Builder) addDisplaced() bool {
	added := sizeOf(b.displaced)
	if added > growthLimit(b.message) || len(b.message)+sizeOf(b.fields[b.open:])+added > line.MaxLineBytes-maxLateBytes {
		b.unlist(b.displaced...)
		return false
	}
	b.fields = append(b.fields, b.displaced...)
	if len(b.fields)-b.open > MaxFields+kinds {
		b.fit()
	}
	return true
}
