package block

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/scratch"
	"github.com/shardlight/shardlight/internal/segment/codec"
)

type merger struct {
	assembly
	inputs  []input
	members []member
	sizes   []int   // by shape
	pieces  []piece // of the current part
	remap   []uint32
}

// input is a block being merged, with its numbers in the new one.
type input struct {
	View
	rows     *Rows
	firstRow int
	names    []uint32
	patterns []uint32 // plus 1, or 0 until first used
}

// member is a group of an input.
type member struct{ shape, input, group uint32 }

// piece is a member's share of one part.
type piece struct {
	Cells
	firstRemap int
}

var mergers scratch.Pool[merger]

// Pause is called every so often by work that takes many milliseconds, so that
// its caller can let searches go first.
type Pause func()

// NoPause is the Pause that does nothing.
func NoPause() {}

// Merge joins consecutive blocks, whose summaries added up must not pass
// MaxLines or MaxBatches. It copies planes, and looks at no line's text.
func Merge(views []View, pause Pause) (*Block, error) {
	m := mergers.Get()
	defer m.release()
	m.reset()
	b := &Block{}
	for _, v := range views {
		if err := v.LoadAll(); err != nil {
			return nil, err
		}
		b.Add(&v.Summary)
	}
	b.Headers, b.Spans = make([]line.Batch, 0, b.Batches), make([]Span, 1, b.Batches+1)
	m.inputs, m.members, m.sizes = sized(m.inputs, len(views)), m.members[:0], m.sizes[:0]
	for i, v := range views {
		m.addInput(b, i, v)
	}
	// Large groups come first, so that most rows' group numbers fit a byte.
	slices.SortFunc(m.members, func(x, y member) int {
		if x.shape == y.shape {
			return cmp.Or(int(x.input)-int(y.input), int(x.group)-int(y.group))
		}
		return cmp.Or(m.sizes[y.shape]-m.sizes[x.shape], int(x.shape)-int(y.shape))
	})
	rows := newRows(b.Lines)
	for rest := m.members; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].shape == rest[0].shape {
			n++
		}
		m.mergeGroup(rest[:n], rows)
		rest = rest[n:]
		pause()
	}
	m.complete(b, rows)
	return b, nil
}

func (m *merger) release() {
	for i := range m.inputs {
		m.inputs[i].View, m.inputs[i].rows = View{}, nil
	}
	clear(m.pieces[:cap(m.pieces)])
	mergers.Put(m)
}

func (m *merger) addInput(b *Block, index int, from View) {
	in := &m.inputs[index]
	in.View, in.rows, in.firstRow = from, from.rows.Load(), int(b.Spans[len(b.Spans)-1].Row)
	in.names, in.patterns = sized(in.names, from.Names.Len()), zeroed(in.patterns, from.Patterns.Len())
	for i := range in.names {
		in.names[i] = m.names.intern(from.Names.At(uint32(i)))
	}
	b.Headers = append(b.Headers, from.Headers...)
	for batch := range from.Headers {
		for _, c := range from.CommonsOf(batch) {
			m.commons = append(m.commons, Common{in.names[c.Name], m.patternOf(in, c.Pattern)})
		}
		b.Spans = append(b.Spans, Span{uint32(in.firstRow) + from.Spans[batch+1].Row, uint32(len(m.commons))})
	}
	for i := range from.Groups {
		g := &from.Groups[i]
		m.beginShape(g.kin)
		for p := g.FirstPart; p < g.EndPart; p++ {
			m.addToShape(in.names[from.Parts[p].Name], from.Parts[p].Slots)
		}
		shape := m.endShape()
		if int(shape) == len(m.sizes) {
			m.sizes = append(m.sizes, 0)
		}
		m.sizes[shape] += int(g.End - g.Start)
		m.members = append(m.members, member{shape, uint32(index), uint32(i)})
	}
}

// patternOf numbers patterns as they are first used, which puts like ones side by side.
func (m *merger) patternOf(in *input, old uint32) uint32 {
	if in.patterns[old] == 0 {
		in.patterns[old] = m.patterns.intern(string(in.Pattern(old))) + 1
	}
	return in.patterns[old] - 1
}

func (m *merger) mergeGroup(members []member, rows *Rows) {
	lines := m.sizes[members[0].shape]
	g := m.addGroup(members[0].shape, lines)
	place := int(g.Start)
	for _, member := range members {
		in := &m.inputs[member.input]
		from := &in.Groups[member.group]
		copy(rows.Times[place:], in.rows.Times[from.Start:from.End])
		for _, row := range in.rows.Row[from.Start:from.End] {
			row += uint16(in.firstRow)
			rows.Row[place], rows.Place[row] = row, uint16(place)
			place++
		}
	}
	m.pieces = sized(m.pieces, len(members))
	for i := range g.EndPart - g.FirstPart {
		p := &m.parts[g.FirstPart+i]
		m.beginPart(p)
		m.remap = m.remap[:0]
		for j, member := range members {
			in := &m.inputs[member.input]
			from := &in.Parts[in.Groups[member.group].FirstPart+i]
			m.pieces[j] = piece{in.loadedCells(from), len(m.remap)}
			for _, old := range in.Choices(from) {
				m.remap = append(m.remap, m.choose(p, m.patternOf(in, old)))
			}
		}
		m.mergeChoices(p, lines)
		for slot := range int(p.Slots) {
			m.mergeCells(1+slot, lines)
		}
	}
}

func (m *merger) mergeChoices(p *Part, lines int) {
	varying := uint8(1)<<((bits.Len32(p.endChoice-p.firstChoice-1)+7)/8) - 1
	planes := m.addColumn(0, varying, lines)
	for shift := 0; varying != 0; varying, shift = varying>>1, shift+8 {
		for i := range m.pieces {
			piece := &m.pieces[i]
			out, remap := planes[:piece.Lines], m.remap[piece.firstRemap:]
			switch from := &piece.Columns[0]; {
			case from.Varying == 0:
				codec.Fill(out, byte(remap[from.Fixed]>>shift))
			case from.Ceiling() == 0xff:
				for j, old := range piece.data[from.offset:][:len(out)] {
					out[j] = byte(remap[old] >> (shift & 31))
				}
			default:
				for j := range out {
					out[j] = byte(remap[piece.Get(0, j)] >> shift)
				}
			}
			planes = planes[len(out):]
		}
	}
}

func (m *merger) mergeCells(column, lines int) {
	sample := m.pieces[0].Columns[column].Fixed
	var differ uint64
	var varying uint8
	for i := range m.pieces {
		from := &m.pieces[i].Columns[column]
		differ, varying = differ|(from.Fixed^sample), varying|from.Varying
	}
	varying |= NonzeroBytes(differ)
	planes := m.addColumn(sample, varying, lines)
	start := 0
	for i := range m.pieces {
		piece := &m.pieces[i]
		from, n := &piece.Columns[column], piece.Lines
		in, at := int(from.offset), start
		for left := varying; left != 0; left &= left - 1 {
			if from.Varying&left&-left != 0 {
				copy(planes[at:at+n], piece.data[in:])
				in += n
			} else {
				codec.Fill(planes[at:at+n], byte(from.Fixed>>(8*bits.TrailingZeros8(left)&63)))
			}
			at += lines
		}
		start += n
	}
}
