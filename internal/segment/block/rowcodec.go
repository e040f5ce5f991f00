package block

import (
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/scratch"
	"github.com/shardlight/shardlight/internal/segment/codec"
)

// The layout of a block's rows is in docs/formats/segment.md.

// units are the resolutions that senders' clocks have, in nanoseconds.
var units = [...]int64{1, 1e3, 1e6, 1e9}

// buffers is scratch space for coding rows and pages.
type buffers struct {
	groups []uint64
	gaps   [len(units)][]uint64
	units  []byte
	plane  []byte
	next   []uint32

	// For shared pages. The first two have a list for each slot.
	cells, distinct [][]uint64
	refs            []uint64
	table           []uint32
}

var bufferPool scratch.Pool[buffers]

// appendRows appends each row's group, and its time as the gap from the row
// before. Gaps are counted in the batch's unit, and each unit has its own list.
func (b *Block) appendRows(dst []byte, effort codec.Effort) []byte {
	rows, s := b.rows.Load(), bufferPool.Get()
	defer bufferPool.Put(s)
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
		previous, gaps := b.timeBefore(rows, batch)/units[u], slices.Grow(s.gaps[u], b.Lines-int(b.Spans[batch].Row))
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
func (s *buffers) appendNumbers(dst []byte, numbers []uint64, effort codec.Effort) []byte {
	var all uint64
	for _, v := range numbers {
		all |= v
	}
	width := (bits.Len64(all) + 7) / 8
	dst, s.plane = append(dst, byte(width)), sized(s.plane, width*len(numbers))
	spread(s.plane, numbers, uint8(1<<width-1))
	for n := range width {
		dst = codec.AppendPlane(dst, s.plane[n*len(numbers):][:len(numbers)], effort)
	}
	return dst
}

func (s *buffers) readNumbers(r *codec.Reader, numbers []uint64, count int) []uint64 {
	width := r.Int(8)
	numbers, s.plane = sized(numbers, count), sized(s.plane, width*count)
	for n := range width {
		r.Plane(s.plane[n*count:][:count])
	}
	gather(numbers, s.plane, 0, uint8(1<<width-1))
	return numbers
}

func (b *Block) decodeRows(section []byte) error {
	r, s := codec.NewReader(section), bufferPool.Get()
	defer bufferPool.Put(s)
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
	if b.rows.CompareAndSwap(nil, rows) {
		b.loaded(rowBytes * b.Lines)
	}
	return nil
}
