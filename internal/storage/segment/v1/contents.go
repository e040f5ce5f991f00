package v1

import (
	"fmt"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// The limits of a block.
const maxLines, maxBatches = 1 << 16, 1 << 14

// contents is a decoded payload, or one window of a block. It never changes once it has been read.
//
// Each value is a pattern and some cells. Lines with the same fields and similar
// patterns form a group, which stores each of its fields by column:
//
//	group 3   field "message"  patterns: order 0-0 shipped | order 0-0 held
//	                           choice    0     0     1
//	                           cell 0    88    17    88
//	                           cell 1    4123  9001  4124
//	          field "level"    patterns: info
//
// A field with one value throughout a batch is kept once, as a common field of that batch.
type contents struct {
	// headers has one entry for each batch, unless this is a payload.
	headers          []line.Batch
	batches          []batch
	lines            int
	minTime, maxTime int64
	patterns         []pattern
	groups           []group
	// pages has the fields that are stored together.
	pages [][]*field

	// By row, which counts the lines in order of arrival:
	times  []int64
	places []place
}

type batch struct {
	firstRow, lines int
	common          []line.Field
}

type group struct {
	lines int
	// fields starts with the message.
	fields []*field
	// lineBytes is what each line takes in the planes.
	lineBytes int
	// held is the lines that are in the window.
	held indexes
}

// place is where a line's cells are.
type place struct{ group, index uint16 }

// field is one field of one group.
type field struct {
	name  string
	group *group
	// choices are numbers of patterns. Column 0 has each line's index into them, and column 1+i its cell for slot i.
	choices []uint32
	columns []column
}

// DecodePayload returns the records of an old payload.
func DecodePayload(payload []byte) ([]line.Record, error) {
	section, err := codec.Unseal(payload)
	if err != nil {
		return nil, fmt.Errorf("batch payload: %w", err)
	}
	r := newReader(section)
	if r.Byte() != Version {
		r.Fail()
	}
	c, err := readHead(r)
	if err != nil {
		return nil, err
	}
	if len(c.batches) != 1 || len(c.pages) != 1 {
		return nil, codec.Unreadable("batch payload")
	}
	rows := r.Bytes(r.Count())
	for _, f := range c.pages[0] {
		f.group.held = indexes{0, f.group.lines}
		for i := range f.columns {
			f.columns[i].planes = r.Bytes(f.columns[i].planeBytes(f.group.lines))
		}
	}
	if err := r.Close("batch payload"); err != nil {
		return nil, err
	}
	if err := c.readRows(rows); err != nil {
		return nil, err
	}
	if err := c.checkValues(); err != nil {
		return nil, err
	}
	return c.records(0)
}

// layout is a stored block's head, and says how to decode the sections of its body: the rows, the pages and the text pages.
type layout struct {
	*contents
	sections []section
}

type section struct {
	size   int
	decode func(section []byte) error
}

func readLayout(head []byte, bodyBytes int) (*layout, error) {
	r := newReader(head)
	c, err := readHead(r)
	if err != nil {
		return nil, err
	}
	sections := []section{{decode: c.readRows}}
	for _, fields := range c.pages {
		sections = append(sections, section{decode: func(section []byte) error { return readPage(section, fields) }})
	}
	rest := c.patterns
	for range r.Count() {
		count := r.Int(len(rest)-1) + 1
		if r.Failed() {
			break
		}
		patterns := rest[:count]
		sections, rest = append(sections, section{decode: func(section []byte) error { return readTextPage(section, patterns) }}), rest[count:]
	}
	for i := range sections {
		sections[i].size = r.Int(bodyBytes)
		bodyBytes -= sections[i].size
	}
	if bodyBytes != 0 {
		r.Fail()
	}
	return &layout{c, sections}, r.Close("block head")
}

// sectionSource returns the next section of a block's body.
type sectionSource func(size int) ([]byte, error)

// readTimes decodes the lines' times and places.
func (l *layout) readTimes(next sectionSource) error { return decodeAll(l.sections[:1], next) }

// readValues follows readTimes, and decodes the values of a window's batches.
func (l *layout) readValues(w indexes, next sectionSource) error {
	if err := l.hold(w); err != nil {
		return err
	}
	if err := decodeAll(l.sections[1:], next); err != nil {
		return err
	}
	return l.checkValues()
}

func decodeAll(sections []section, next sectionSource) error {
	for _, s := range sections {
		stored, err := next(s.size)
		if err != nil {
			return err
		}
		if err := s.decode(stored); err != nil {
			return err
		}
	}
	return nil
}

// checkValues makes sure that every line can be spelled.
func (c *contents) checkValues() error {
	for _, p := range c.patterns {
		if p.isStub() {
			return codec.Unreadable("a pattern is in no text page")
		}
	}
	for _, fields := range c.pages {
		for _, f := range fields {
			held := f.group.held
			for i := range held.count {
				if f.columns[0].get(held.first+i, held) >= uint64(len(f.choices)) {
					return codec.Unreadable("choice of pattern")
				}
			}
		}
	}
	return nil
}

// timesOf returns the times of one batch's lines.
func (c *contents) timesOf(number int) []int64 {
	return c.times[c.batches[number].firstRow:][:c.batches[number].lines]
}

// These bound what senseless counts can make records allocate. No batch within line.MaxBatchBytes comes near them.
const maxValues, maxSpelledBytes = 4 << 20, 64 << 20

// records returns the records of one of the window's batches. They are the caller's to keep.
func (c *contents) records(number int) ([]line.Record, error) {
	const usualLineBytes = 96
	b := &c.batches[number]
	places, values := c.placesOf(number), 0
	for _, at := range places {
		values += len(c.groups[at.group].fields) - 1 + len(b.common)
	}
	if values > maxValues {
		return nil, codec.Unreadable("too many fields in a batch")
	}
	records, fields := make([]line.Record, b.lines), make([]line.Field, 0, values)
	text := make([]byte, 0, usualLineBytes*b.lines)
	for i, at := range places {
		own, start := c.groups[at.group].fields, len(fields)
		message := c.spell(own[0], int(at.index), &text)
		for _, f := range own[1:] {
			fields = append(fields, line.Field{Name: f.name, Value: c.spell(f, int(at.index), &text)})
		}
		fields = append(fields, b.common...)
		records[i] = line.Record{Time: c.times[b.firstRow+i], Message: message, Fields: fields[start:len(fields):len(fields)]}
		if len(text) > maxSpelledBytes {
			return nil, codec.Unreadable("too much text in a batch")
		}
	}
	return records, nil
}

// spell returns a field's value in one line of its group. It may keep the value in text, by appending.
func (c *contents) spell(f *field, index int, text *[]byte) string {
	p := c.patterns[f.choices[f.columns[0].get(index, f.group.held)]]
	if p.slots() == 0 {
		return p.text()
	}
	var cells [maxSlots]uint64
	for slot := range p.slots() {
		cells[slot] = f.columns[1+slot].get(index, f.group.held)
	}
	start := len(*text)
	*text = p.render(*text, cells[:p.slots()])
	return intern.String((*text)[start:])
}
