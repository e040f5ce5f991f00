package normal

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// EndPushed is AddBody and End, for a line that Loki's API must give back as this text.
// The fields so far are its stream's labels, and then its metadata.
func (b *Builder) EndPushed(text string, stream *Shared) {
	b.labelKeeper.note(b.fields[b.open:], len(stream.fields))
	b.origin = slices.Clip(b.labelKeeper.sent)
	b.AddBody(text)
	b.pushedText, b.hasPushedText = text, true
	b.End()
	b.pushedText, b.hasPushedText = "", false
}

// A batch must fit a frame, but its lines' nulls and spaces count in no size. So a line's hidden fields may take
// hiddenFactor times its size, and those of a chunk maxExcessHidden bytes more.
const hiddenFactor, maxExcessHidden = 4, 8 << 20

// keepPushedText gives the last record its hidden fields. They count in no size, so they change no batch's lines or ID.
func (b *Builder) keepPushedText(r *line.Record, size int) {
	if len(r.Fields) > 0 && r.Fields[0].Name == LinePart {
		return
	}
	const hiddenFields = 4 // and at most one for each label
	start := len(b.fields) - len(r.Fields)
	b.fields = slices.Grow(b.fields, hiddenFields+len(b.labelKeeper.sent))
	r.Fields = b.fields[start:]
	b.keeper.IsTime = isTimeName
	own := len(r.Fields)
	b.keeper.Keep(r, b.pushedText, &b.Arena)
	if len(r.Fields) > own {
		b.labelKeeper.keep(r)
	}
	if excess := max(0, sizeOf(r.Fields[own:])-hiddenFactor*size); b.excessHidden+excess > maxExcessHidden {
		clear(r.Fields[own:])
		r.Fields = r.Fields[:own]
	} else {
		b.excessHidden += excess
	}
	b.open = start + len(r.Fields)
	b.fields, r.Fields = b.fields[:b.open], slices.Clip(r.Fields)
}

func isTimeName(name string) bool { return roleOf(name).kind == timeKind }
