package rules

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/unpack"
)

// A field is masked wherever the text that it was read from is. Ingest's own reader says where that is, so no layout is
// spelled out here. It reads the message again, which makes the result the same for every copy of a line.

// Reader returns the fields that ingest reads from a text by itself.
type Reader func(text string) []line.Origin

// origin says that a field was read from the message.
type origin struct {
	field int
	// at is the stretch of the message that gave the value. It is empty if the reader could not say.
	at span
}

// headBytes is the start of a long line from which a shipper may have read fields.
const headBytes = 64 << 10

// readOrigins must be called before any mask has changed the message.
func (k *masking) readOrigins(r *line.Record) {
	mayBeRead := func(f line.Field) bool { return holdsValues(f) || strings.Contains(r.Message, f.Value) }
	if len(r.Fields) <= unpack.FewFields && !hasEscapes(r.Message) && !slices.ContainsFunc(r.Fields, mayBeRead) {
		return
	}
	stretches := []span{{End: len(r.Message)}}
	if k.cuts != nil {
		own := k.cuts[theMessage]
		stretches = []span{{End: min(len(r.Message), headBytes)}, {Start: own[0], End: own[len(own)-1]}}
		if head := k.run.long.source.HeadBytes; head > 0 {
			stretches[0].End = head
		}
	}
	for _, stretch := range stretches {
		if stretch.End-stretch.Start <= line.MaxLineBytes { // A longer text leaves no room for fields.
			k.readOriginsIn(r, stretch)
		}
	}
}

func (k *masking) readOriginsIn(r *line.Record, stretch span) {
	text := r.Message[stretch.Start:stretch.End]
	plain := (&view{text: text}).decoded(colourAt)
	read := k.run.read(plain.text)
	if len(read) == 0 {
		return
	}
	byName := make(map[string][]line.Origin, len(read))
	for _, o := range read {
		name := strings.TrimSuffix(o.Name, line.SecondSuffix)
		byName[name] = append(byName[name], o)
	}
	first := len(k.origins)
	for i, f := range r.Fields {
		for _, o := range byName[strings.TrimSuffix(f.Name, line.SecondSuffix)] {
			isLevelsWord := f.Name == unpack.LevelField && !hasEscapes(plain.text) // It stands for another spelling.
			if o.Value == f.Value && o.At >= 0 {
				k.origins = append(k.origins, origin{i, span{Start: o.At, End: o.At + len(o.Value)}})
			} else if o.Value == f.Value && !isLevelsWord || holdsValues(f) {
				k.origins = append(k.origins, origin{field: i})
			}
		}
	}
	place(k.origins[first:], plain, stretch.Start)
}

// place turns origins in a view into those in the message, in which the view's text starts at an offset.
func place(origins []origin, plain *view, offset int) {
	var bounds []span // the first and the last byte of each
	for _, o := range origins {
		if o.at.Start < o.at.End && plain.from != nil {
			bounds = append(bounds, span{Start: o.at.Start, End: o.at.Start + 1}, span{Start: o.at.End - 1, End: o.at.End})
		}
	}
	bounds = joined(bounds)
	placed := plain.toText(slices.Clone(bounds))
	byteAt := func(at int) span {
		i, _ := slices.BinarySearchFunc(bounds, at, func(s span, at int) int { return s.Start - at })
		return placed[i]
	}
	for i, o := range origins {
		if o.at.Start < o.at.End && plain.from != nil {
			o.at = span{Start: byteAt(o.at.Start).Start, End: byteAt(o.at.End - 1).End}
		}
		origins[i].at = span{Start: offset + o.at.Start, End: offset + o.at.End}
	}
}

// spreadFromOrigins covers in each field what is covered where it was read from, and notes the fields that were read from no known place.
func (c *cover) spreadFromOrigins(r *line.Record, origins []origin) {
	for _, o := range origins {
		if o.at.Start == o.at.End {
			if c.unplaced == nil {
				c.unplaced = make([]bool, len(r.Fields))
			}
			c.unplaced[o.field] = true
			continue
		}
		spans := within(c.message, o.at)
		if len(spans) == 0 {
			continue
		}
		value := r.Fields[o.field].Value
		if plain := (&view{text: r.Message[o.at.Start:o.at.End]}).decoded(colourAt); plain.text == value {
			spans = plain.fromText(spans)
		} else { // Earlier masks have left the two unlike.
			spans = []span{{End: len(value)}}
		}
		c.fields[o.field] = append(c.fields[o.field], spans...)
	}
}

// moveOrigins follows the replacement of some spans of the message, which now lie at others.
func moveOrigins(origins []origin, replaced, now []span) {
	for i, o := range origins {
		if o.at.Start == o.at.End {
			continue
		}
		at := &origins[i].at
		if n := startingBefore(replaced, o.at.Start+1) - 1; n >= 0 && o.at.Start < replaced[n].End {
			at.Start = now[n].Start
		} else if n >= 0 {
			at.Start += now[n].End - replaced[n].End
		}
		if n := startingBefore(replaced, o.at.End) - 1; n >= 0 {
			at.End = now[n].End + max(o.at.End-replaced[n].End, 0)
		}
	}
}

// startingBefore counts the spans, which are in order, that start before an offset.
func startingBefore(spans []span, offset int) int {
	n, _ := slices.BinarySearchFunc(spans, offset, func(s span, offset int) int { return s.Start - offset })
	return n
}

// spreadToKeys covers the parts of names that were read from covered keys of JSON. It spares the names that spreadToNames does.
func (c *cover) spreadToKeys(m *mask, views *view, fields []line.Field, origins []origin) {
	covered := map[string]int{} // how many bytes, by the part of a dotted name
	for view := views; view != nil && len(origins) > 0; view = view.from {
		for _, s := range view.fromText(c.message) {
			s.Start += max(firstWordIn(view.text[s.Start:s.End]), 0)
			eachKeyIn(view.text, s, func(start int, key string) {
				for part := range strings.SplitSeq(key, ".") {
					if start < s.End && !m.spells(part) {
						covered[part] = max(covered[part], min(len(part), s.End-start))
					}
					start += len(part) + 1
				}
			})
		}
	}
	for i := 0; i < len(origins) && len(covered) > 0; i++ {
		name, start := fields[origins[i].field].Name, 0
		if c.describesSender(name) || c.isSelector(name) || slices.Contains(copiedFields, name) {
			continue
		}
		for part := range strings.SplitSeq(name, ".") {
			if bytes := max(covered[part], covered[strings.TrimSuffix(part, line.SecondSuffix)]); bytes > 0 {
				c.coverInName(name, span{Start: start, End: start + bytes})
			}
			start += len(part) + 1
		}
	}
}

// eachKeyIn visits the keys of JSON whose opening quotes lie in a span.
func eachKeyIn(text string, s span, visit func(start int, key string)) {
	for start := s.Start; ; {
		skipped := strings.IndexByte(text[start:s.End], '"')
		if skipped < 0 {
			return
		}
		start += skipped + 1
		key, rest, _ := strings.Cut(text[start:min(start+unpack.MaxNameBytes+len(`" :`), len(text))], `"`)
		if strings.HasPrefix(strings.TrimLeft(rest, blanks), ":") {
			visit(start, key)
		}
	}
}
