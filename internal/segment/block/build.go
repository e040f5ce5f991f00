package block

import (
	"math"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/scratch"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// In a smaller batch, fields often have one value by chance, and taking them
// out would only split the groups.
const minCommonLines = 16

// levelField is the one field whose value sorts lines into groups, as nearly
// every search names it.
const levelField = "level"

// Each group repeats every part, so lines with more parts than this are grouped
// by their fields alone.
const maxKinParts = 32

type builder struct {
	assembly
	splitter pattern.Splitter
	// cells has, for each value of each row, its pattern's number and its cells.
	cells   []uint64
	starts  []uint32 // where each row begins in cells
	groupOf []uint16 // by row
	times   []int64  // by row
	ends    []uint32 // by group
	// recent has what was last seen at each index of a record's fields.
	recent []recentField
	kins   []uint16 // by pattern; 0 if not yet known
	values []uint64
}

type recentField struct {
	name, pattern uint32
	value         string
	start, end    int // of the value's share of cells
}

var builders scratch.Pool[builder]

func newBuilder(lines int) *builder {
	w := builders.Get()
	w.reset()
	w.cells, w.recent, w.kins = slices.Grow(w.cells[:0], 24*lines), w.recent[:0], w.kins[:0]
	w.starts, w.groupOf, w.times = sized(w.starts, lines), sized(w.groupOf, lines), sized(w.times, lines)
	return w
}

// Build makes a block of one batch, with a blank header. There may be at most
// MaxLines records, of which it keeps nothing.
func Build(records []line.Record) *Block {
	if len(records) > MaxLines {
		panic("block: too many records in a batch")
	}
	w := newBuilder(len(records))
	defer builders.Put(w)
	w.addCommons(records)
	for row := range records {
		w.starts[row], w.times[row] = uint32(len(w.cells)), records[row].Time
		w.groupOf[row] = uint16(w.split(&records[row]))
	}
	clear(w.recent)
	return w.block()
}

// block turns the rows into columns.
func (w *builder) block() *Block {
	rows := w.placeRows()
	start := uint32(0)
	for shape, end := range w.ends {
		w.addColumns(w.addGroup(uint32(shape), int(end-start)), rows.Row[start:end])
		start = end
	}
	b := &Block{Headers: make([]line.Batch, 1), Spans: []Span{{}, {uint32(len(w.times)), uint32(len(w.commons))}}}
	b.Lines = len(w.times)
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
			w.commons = append(w.commons, Common{w.names.intern(f.Name), w.patterns.intern(AsString(w.shape))})
		}
	}
}

// split takes a record apart, and returns the number of its group.
func (w *builder) split(r *line.Record) uint32 {
	w.beginShape(0)
	kin := w.kinOf(w.splitValue(Message, r.Message, noPattern))
	for i := range r.Fields {
		f := &r.Fields[i]
		if i == len(w.recent) {
			w.recent = append(w.recent, recentField{name: Message, pattern: noPattern})
		}
		recent := &w.recent[i]
		if w.names.At(recent.name) != f.Name {
			*recent = recentField{name: w.names.intern(f.Name), pattern: noPattern}
		}
		if recent.name != Message && int(recent.name) <= len(w.commons) {
			continue
		}
		if recent.pattern != noPattern && recent.value == f.Value {
			w.cells = append(w.cells, w.cells[recent.start:recent.end]...)
			w.addToShape(recent.name, uint8(recent.end-recent.start-1))
		} else {
			recent.value, recent.start = f.Value, len(w.cells)
			recent.pattern = w.splitValue(recent.name, f.Value, recent.pattern)
			recent.end = len(w.cells)
		}
		if f.Name == levelField && f.Value != "" {
			kin += uint16(f.Value[0]) * 251
		}
	}
	if len(w.shape) > shapeKinBytes+maxKinParts*shapePartBytes {
		kin = 0
	}
	w.shape[0], w.shape[1] = byte(kin), byte(kin>>8)
	return w.endShape()
}

const noPattern = math.MaxUint32

// splitValue returns the number of the value's pattern, which is often likely.
func (w *builder) splitValue(name uint32, value string, likely uint32) uint32 {
	p, cells := w.splitter.Split(value)
	if likely == noPattern || w.patterns.At(likely) != AsString(p) {
		likely = w.patterns.intern(AsString(p))
	}
	w.cells = append(w.cells, uint64(likely))
	w.cells = append(w.cells, cells...)
	w.addToShape(name, uint8(len(cells)))
	return likely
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

func (w *builder) placeRows() *Rows {
	w.ends = zeroed(w.ends, w.shapes.Len())
	for _, group := range w.groupOf {
		w.ends[group]++
	}
	start := uint32(0)
	for group, size := range w.ends {
		w.ends[group], start = start, start+size
	}
	rows := newRows(len(w.times))
	for row, group := range w.groupOf {
		place := w.ends[group]
		w.ends[group]++
		rows.Row[place], rows.Place[row], rows.Times[place] = uint16(row), uint16(place), w.times[row]
	}
	return rows
}

func (w *builder) addColumns(g *Group, rows []uint16) {
	w.values = sized(w.values, len(rows))
	values, cells, starts := w.values, w.cells, w.starts
	for i := g.FirstPart; i < g.EndPart; i++ {
		p := &w.parts[i]
		w.beginPart(p)
		for column := range 1 + p.Slots {
			var differ uint64
			first := cells[starts[rows[0]]]
			for j, row := range rows {
				values[j] = cells[starts[row]]
				differ |= values[j] ^ first
			}
			if column == 0 {
				for j := 0; j == 0 || j < len(values) && differ != 0; j++ {
					values[j] = uint64(w.choose(p, uint32(values[j])))
				}
				first, differ = 0, 1<<bits.Len32(p.endChoice-p.firstChoice-1)-1
			}
			varying := NonzeroBytes(differ)
			spread(w.addColumn(first, varying, len(rows)), values, varying)
			cells = cells[1:]
		}
	}
}
