package normal

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// Wherever a limit or a fault keeps some of a line from becoming fields, the builder says so beside the record.
// Otherwise the rules would take a field that they cannot see for an absent one.

// unlist says that the open record lacks some of its line's fields, among which are these. There may be none.
func (b *Builder) unlist(fields ...line.Field) {
	if b.unlisted == nil {
		b.unlisted = new(line.Unlisted)
	}
	for _, f := range fields {
		b.unlisted.Add(f)
	}
}

// unlistPairs takes the pairs that the reader has passed over at its limit.
func (b *Builder) unlistPairs() {
	b.unlist()
	for text, pairs := b.reader.Clipped, []line.Field(nil); ; {
		var run unpack.Run
		pairs, run = unpack.AppendPairs(pairs[:0], text, MaxFields, &b.Arena)
		if len(pairs) == 0 {
			return
		}
		b.unlist(pairs...)
		text = run.Rest
	}
}

// unlistHeader is for a record so near the limit that the caller may have no room to add the request's header.
func (b *Builder) unlistHeader() {
	size := len(b.message) + sizeOf(b.fields[b.open:])
	if size <= line.MaxLineBytes && size+fieldSize(b.header)+len(SecondSuffix) > line.MaxLineBytes {
		b.unlist(b.header)
	}
}

// readAlone passes on the record that a text gives by itself, which is valid only during that call.
func readAlone(text string, use func(r *line.Record, unlisted *line.Unlisted)) {
	const anyTime = 1e18
	decode := func(b *Builder) error {
		b.SetTime(anyTime)
		b.SetMessage(text)
		b.End()
		return nil
	}
	_, _ = Run(Options{InputBytes: len(text)}, decode, func(chunk Chunk) error { // A failure finds nothing.
		switch {
		case chunk.Number > 0:
		case chunk.Long == nil:
			use(&chunk.Records[0], nil)
		case chunk.Long[0].Of == nil:
			use(&chunk.Records[0], chunk.Long[0].Unlisted)
		default:
			whole := chunk.Long[0].Of.Whole
			whole.Fields = whole.Fields[1:] // The first numbers the parts.
			use(&whole, chunk.Long[0].Unlisted)
		}
		return nil
	})
}
