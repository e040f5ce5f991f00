package block

import (
	"math/bits"
	"sync"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// In a smaller batch, fields often have one value by chance, and taking them
// out would only split the groups.
const minCommonLines = 16

// levelField is the one field whose value sorts lines into groups, as nearly
// every search names it.
const levelField = "level"

type builder struct {
	assembly
	// splitter.Cells has, for each value of each line, its pattern's number and
	// then its cells.
	splitter pattern.Splitter
	starts   []uint32 // where each row begins in splitter.Cells
	groupOf  []uint16 // by row
	ends     []uint32 // by group
	nameAt   []uint32 // the name last seen at each index of a record's fields
	kins     []uint16 // by pattern; 0 if not yet known
	values   []uint64
}

var builders = sync.Pool{New: func() any { return new(builder) }}

// Build makes a block of one batch, with a blank header. There may be at most
// MaxLines records, of which it keeps nothing.
func Build(records []line.Record) *Block {
	if len(records) > MaxLines {
		panic("block: too many records in a batch")
	}
	w := builders.Get().(*builder)
	defer builders.Put(w)
	w.reset()
	w.splitter.Cells, w.nameAt, w.kins = w.splitter.Cells[:0], w.nameAt[:0], w.kins[:0]
	w.starts, w.groupOf = sized(w.starts, len(records)), sized(w.groupOf, len(records))
	w.addCommons(records)
	for row := range records {
		w.starts[row] = uint32(len(w.splitter.Cells))
		w.groupOf[row] = uint16(w.split(&records[row]))
	}
	rows := w.placeRows(records)
	start := uint32(0)
	for shape, end := range w.ends {
		w.addColumns(w.addGroup(uint32(shape), int(end-start)), rows.Row[start:end])
		start = end
	}
	b := &Block{Headers: make([]line.Batch, 1), Spans: []Span{{}, {uint32(len(records)), uint32(len(w.commons))}}}
	b.Lines = len(records)
	b.MinTime, b.MaxTime = rows.timeRange()
	w.complete(b, rows)
	return b
}

// addCommons finds the fields that have one value throughout. Their names get
// the numbers from 1 to len(w.commons).
func (w *builder) addCommons(records []line.Record) {
	if len(records) < minCommonLines {
		return
	}
	first := records[0].Fields
	// Bounds the time spent on fields that move about within wide records.
	searches := 64 * len(records)
	for at, f := range first {
		same := f.Name != levelField
		for i := len(records) - 1; same && i > 0; i-- {
			if fields := records[i].Fields; at < len(fields) && fields[at].Name == f.Name {
				same = fields[at].Value == f.Value
			} else {
				value, ok := records[i].Field(f.Name)
				searches -= len(fields)
				same = ok && value == f.Value && searches > 0
			}
		}
		if same {
			w.shape = pattern.AppendLiteral(w.shape[:0], f.Value)
			w.commons = append(w.commons, Common{w.names.intern(f.Name), w.patterns.intern(asString(w.shape))})
		}
	}
}

// split takes a record apart, and returns the number of its group.
func (w *builder) split(r *line.Record) uint32 {
	w.beginShape(0)
	kin := w.kinOf(w.splitValue(Message, r.Message))
	for i := range r.Fields {
		f := &r.Fields[i]
		if i == len(w.nameAt) {
			w.nameAt = append(w.nameAt, Message)
		}
		if w.names.At(w.nameAt[i]) != f.Name {
			w.nameAt[i] = w.names.intern(f.Name)
		}
		if name := w.nameAt[i]; name == Message || int(name) > len(w.commons) {
			w.splitValue(name, f.Value)
		}
		if f.Name == levelField && f.Value != "" {
			kin += uint16(f.Value[0]) * 251
		}
	}
	w.shape[0], w.shape[1] = byte(kin), byte(kin>>8)
	return w.endShape()
}

func (w *builder) splitValue(name uint32, value string) (patternNumber uint32) {
	at := len(w.splitter.Cells)
	w.splitter.Cells = append(w.splitter.Cells, 0)
	p := w.splitter.Split(value)
	patternNumber = w.patterns.intern(asString(p))
	w.splitter.Cells[at] = uint64(patternNumber)
	w.addToShape(name, p[0])
	return patternNumber
}

// kinOf hashes the characters around a message's first slots. Messages that
// agree there mostly hold the same sorts of number, which then share columns,
// however much their other words differ.
func (w *builder) kinOf(patternNumber uint32) uint16 {
	for int(patternNumber) >= len(w.kins) {
		w.kins = append(w.kins, 0)
	}
	if w.kins[patternNumber] == 0 {
		p := pattern.Pattern(w.patterns.At(patternNumber))
		text, hash := p.Text(), uint32(0)
		for i := range min(p.Slots(), 6) {
			offset, kind := p.Slot(i)
			if hash = hash*31 + uint32(kind>>4); offset+1 < len(text) {
				hash = hash*31 + uint32(text[offset+1])
			}
		}
		w.kins[patternNumber] = uint16(hash*0x9e3779b1>>16) | 1
	}
	return w.kins[patternNumber]
}

func (w *builder) placeRows(records []line.Record) *Rows {
	w.ends = zeroed(w.ends, w.shapes.Len())
	for _, group := range w.groupOf {
		w.ends[group]++
	}
	start := uint32(0)
	for group, size := range w.ends {
		w.ends[group], start = start, start+size
	}
	rows := newRows(len(records))
	for row, group := range w.groupOf {
		place := w.ends[group]
		w.ends[group]++
		rows.Row[place], rows.Place[row], rows.Times[place] = uint16(row), uint16(place), records[row].Time
	}
	return rows
}

func (w *builder) addColumns(g *Group, rows []uint16) {
	values := sized(w.values, len(rows))
	w.values = values
	next := uint32(0) // within a row's stretch of splitter.Cells
	for i := g.FirstPart; i < g.EndPart; i++ {
		p := &w.parts[i]
		w.beginPart(p)
		for column := range 1 + p.Slots {
			var differ uint64
			for j, row := range rows {
				v := w.splitter.Cells[w.starts[row]+next]
				if column == 0 {
					v = uint64(w.choose(p, uint32(v)))
				}
				values[j] = v
				differ |= v ^ values[0]
			}
			varying := nonzeroBytes(differ)
			spread(w.addColumn(values[0], varying, len(rows)), values, varying)
			next++
		}
	}
}

// spread writes the varying bytes of values as planes.
func spread(planes []byte, values []uint64, varying uint8) {
	for ; varying != 0; varying &= varying - 1 {
		plane, shift := planes[:len(values)], 8*bits.TrailingZeros8(varying)&63
		for i, v := range values {
			plane[i] = byte(v >> shift)
		}
		planes = planes[len(values):]
	}
}
