package v1

import (
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
)

// readHeaders decodes a stored block's first section.
func readHeaders(section []byte) ([]line.Batch, error) {
	const idBytes = len(line.BatchID{})
	in := newReader(section)
	ids := in.text()
	r := newReader(in.text())
	if in.Close("") != nil || len(ids) == 0 || len(ids)%idBytes != 0 || len(ids) > maxBatches*idBytes {
		return nil, codec.Unreadable("batch headers")
	}
	headers := make([]line.Batch, len(ids)/idBytes)
	var h line.Batch
	for i := range headers {
		h.ID = line.BatchID(ids[i*idBytes:])
		h.MinTime += r.Signed()
		h.MaxTime = h.MinTime + int64(r.Uint())
		h.Arrival += r.Signed()
		h.Lines = uint32(r.Uint())
		home := r.Uint()
		h.Home, h.Diverted = line.ShardID(home>>1), home&1 == 1
		headers[i] = h
	}
	return headers, r.Close("batch headers")
}

// headReader reads a head, which is everything but a block's headers, rows and planes. It checks every index there.
type headReader struct {
	*reader
	*contents
	names []string
	// unused is the first pattern that no field has chosen so far.
	unused int
}

func readHead(in *reader) (*contents, error) {
	names := in.text()
	patterns := in.text()
	r := headReader{reader: newReader(in.text()), contents: new(contents)}
	r.minTime = r.Signed()
	r.maxTime = r.minTime + int64(r.Uint())
	r.names = r.cut(names)
	for _, text := range r.cut(patterns) {
		p := pattern(text)
		if !p.isStub() && !p.valid() {
			return nil, codec.Unreadable("pattern")
		}
		r.patterns = append(r.patterns, p)
	}
	r.batches = make([]batch, r.Int(min(maxBatches, r.Len())))
	r.Uint() // the number of common fields
	r.groups = make([]group, r.Int(min(maxLines, r.Len())))
	fields := r.Count()
	r.Uint() // the number of choices
	r.Uint() // the number of columns
	r.pages = make([][]*field, r.Int(min(math.MaxUint16, fields+1)))
	r.readBatches()
	r.readGroups()
	if r.maxTime < r.minTime {
		r.Fail()
	}
	return r.contents, r.Close("block head")
}

func (r *headReader) name() string {
	number := r.Int(len(r.names) - 1)
	if r.Failed() {
		return ""
	}
	return r.names[number]
}

func (r *headReader) readBatches() {
	for i := range r.batches {
		b := &r.batches[i]
		b.firstRow, b.lines = r.lines, r.Int(maxLines-r.lines)
		r.lines += b.lines
		for range r.Count() {
			name := r.name()
			number := r.Int(len(r.patterns) - 1)
			if r.Failed() || r.patterns[number].isStub() || r.patterns[number].slots() > 0 {
				r.Fail()
				return
			}
			b.common = append(b.common, line.Field{Name: name, Value: r.patterns[number].text()})
		}
	}
}

func (r *headReader) readGroups() {
	const kinBytes = 2 // which kept unlike lines in separate groups
	linesLeft := r.lines
	for i := range r.groups {
		g := &r.groups[i]
		g.lines = r.Int(linesLeft-1) + 1
		linesLeft -= g.lines
		fields := r.Count() + 1
		r.Bytes(kinBytes)
		for range fields {
			f := &field{name: r.name(), group: g}
			page := r.Int(len(r.pages) - 1)
			r.readColumns(f, r.readChoices(f))
			if r.Failed() {
				return
			}
			g.fields, r.pages[page] = append(g.fields, f), append(r.pages[page], f)
		}
	}
	if linesLeft != 0 {
		r.Fail()
	}
}

// readChoices returns the number of slots, which is the same in all of a field's patterns.
func (r *headReader) readChoices(f *field) (slots int) {
	for i := range r.Int(f.group.lines-1) + 1 {
		choice := r.Int(len(r.patterns)) - 1
		if choice < 0 {
			choice = r.unused
		}
		if r.Failed() || choice >= len(r.patterns) || i > 0 && r.patterns[choice].slots() != slots {
			r.Fail()
			return 0
		}
		slots, r.unused = r.patterns[choice].slots(), max(r.unused, choice+1)
		f.choices = append(f.choices, uint32(choice))
	}
	return slots
}

func (r *headReader) readColumns(f *field, slots int) {
	f.columns = make([]column, 1+slots)
	for i := range f.columns {
		f.columns[i] = column{varying: r.Byte(), fixed: r.Uint()}
		f.group.lineBytes += f.columns[i].planeBytes(1)
	}
}
