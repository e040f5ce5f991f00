package block

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/segment/codec"
)

// A body is a block's rows and its pages. The layout is in docs/formats/block.md.

// units are the resolutions that senders' clocks have, in nanoseconds.
var units = [...]int64{1, 1e3, 1e6, 1e9}

// rowBuffers is scratch space for coding rows.
type rowBuffers struct {
	groups []uint64
	gaps   [len(units)][]uint64
	units  []byte
	plane  []byte
	next   []uint32
}

var rowBufferPool = sync.Pool{New: func() any { return new(rowBuffers) }}

// appendRows appends each row's group, and its time as the gap from the row
// before. Gaps are counted in the batch's unit, and each unit has its own list.
func (b *Block) appendRows(dst []byte, effort codec.Effort) []byte {
	rows, s := b.rows.Load(), rowBufferPool.Get().(*rowBuffers)
	defer rowBufferPool.Put(s)
	s.groups, s.units = sized(s.groups, b.Lines), s.units[:0]
	for i, g := range b.Groups {
		for _, row := range rows.Row[g.Start:g.End] {
			s.groups[row] = uint64(i)
		}
	}
	for u := range s.gaps {
		s.gaps[u] = s.gaps[u][:0]
	}
	for batch := range b.Headers {
		places := rows.Place[b.Spans[batch].Row:b.Spans[batch+1].Row]
		u := len(units) - 1
		for i := 0; i < len(places) && u > 0; i++ {
			for rows.Times[places[i]]%units[u] != 0 {
				u--
			}
		}
		previous, gaps := b.timeBefore(rows, batch)/units[u], s.gaps[u]
		for _, place := range places {
			t := rows.Times[place]
			if u > 0 {
				t /= units[u]
			}
			gaps, previous = append(gaps, codec.Zigzag(t-previous)), t
		}
		s.units, s.gaps[u] = append(s.units, byte(u)), gaps
	}
	dst = s.appendNumbers(codec.AppendPlane(dst, s.units, effort), s.groups, effort)
	for _, gaps := range s.gaps {
		dst = s.appendNumbers(dst, gaps, effort)
	}
	return dst
}

// timeBefore is the time from which a batch's first gap counts.
func (b *Block) timeBefore(rows *Rows, batch int) int64 {
	if row := b.Spans[batch].Row; row > 0 {
		return rows.Times[rows.Place[row-1]]
	}
	return b.MinTime
}

// appendNumbers appends a count of planes, and the planes from the lowest up.
func (s *rowBuffers) appendNumbers(dst []byte, numbers []uint64, effort codec.Effort) []byte {
	var all uint64
	for _, v := range numbers {
		all |= v
	}
	width := (bits.Len64(all) + 7) / 8
	dst, s.plane = append(dst, byte(width)), sized(s.plane, len(numbers))
	for n := range width {
		spread(s.plane, numbers, 1<<n)
		dst = codec.AppendPlane(dst, s.plane, effort)
	}
	return dst
}

func (s *rowBuffers) readNumbers(r *codec.Reader, numbers []uint64, count int) []uint64 {
	numbers, s.plane = zeroed(numbers, count), sized(s.plane, count)
	for n := range r.Int(8) {
		r.Plane(s.plane)
		for i, c := range s.plane[:len(numbers)] {
			numbers[i] |= uint64(c) << (8 * n & 63)
		}
	}
	return numbers
}

func (b *Block) decodeRows(section []byte) error {
	r, s := codec.NewReader(section), rowBufferPool.Get().(*rowBuffers)
	defer rowBufferPool.Put(s)
	s.units = sized(s.units, len(b.Headers))
	r.Plane(s.units)
	var counts [len(units)]int
	for batch, u := range s.units {
		if int(u) >= len(units) {
			return codec.Corrupt("unit of time")
		}
		counts[u] += int(b.Spans[batch+1].Row - b.Spans[batch].Row)
	}
	s.groups = s.readNumbers(&r, s.groups, b.Lines)
	for u := range s.gaps {
		s.gaps[u] = s.readNumbers(&r, s.gaps[u], counts[u])
	}
	if err := r.Close("block rows"); err != nil {
		return err
	}
	rows := newRows(b.Lines)
	s.next = sized(s.next, len(b.Groups))
	for i := range s.next {
		s.next[i] = b.Groups[i].Start
	}
	left := s.gaps
	for batch, u := range s.units {
		row, unit := b.Spans[batch].Row, units[u]
		t, n := b.timeBefore(rows, batch)/unit, b.Spans[batch+1].Row-row
		for _, gap := range left[u][:n] {
			t += codec.Unzigzag(gap)
			group, time := s.groups[row], t*unit
			if group >= uint64(len(s.next)) || s.next[group] == b.Groups[group].End || time < b.MinTime || time > b.MaxTime {
				return codec.Corrupt("block rows")
			}
			place := s.next[group]
			s.next[group]++
			rows.Row[place], rows.Place[row], rows.Times[place] = uint16(row), uint16(place), time
			row++
		}
		left[u] = left[u][n:]
	}
	b.rows.CompareAndSwap(nil, rows)
	return nil
}

// appendPlanes appends the planes of one part.
func (b *Block) appendPlanes(dst []byte, p *Part) []byte {
	cells := b.cellsIn(p, *b.pages[p.page].data.Load())
	for _, c := range cells.Columns {
		for plane := range slices.Chunk(cells.data[c.offset:][:cells.Lines*bits.OnesCount8(c.Varying)], cells.Lines) {
			dst = codec.AppendPlane(dst, plane, codec.Thorough)
		}
	}
	return dst
}

func (b *Block) decodePage(n int, section []byte) error {
	r, data := codec.NewReader(section), make([]byte, b.pages[n].size+Slack)
	for i := range b.Parts {
		if p := &b.Parts[i]; int(p.page) == n {
			cells := b.cellsIn(p, data)
			for _, c := range cells.Columns {
				for plane := range slices.Chunk(data[c.offset:][:cells.Lines*bits.OnesCount8(c.Varying)], cells.Lines) {
					r.Plane(plane)
				}
			}
			if !b.validChoices(p, &cells) {
				r.Fail()
			}
		}
	}
	if err := r.Close("block page"); err != nil {
		return err
	}
	b.pages[n].data.CompareAndSwap(nil, &data)
	return nil
}

// validChoices reports whether every line of a part chooses one of its patterns.
func (b *Block) validChoices(p *Part, cells *Cells) bool {
	var most uint64
	switch c := &cells.Columns[0]; {
	case c.Varying == 0:
		most = c.Fixed
	case c.Ceiling() == 0xff:
		for _, choice := range cells.data[c.offset:][:cells.Lines] {
			most = max(most, uint64(choice))
		}
	default:
		for i := range cells.Lines {
			most = max(most, cells.Get(0, i))
		}
	}
	return most < uint64(p.endChoice-p.firstChoice)
}
