package block

import (
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/segment/codec"
)

// tryShared writes parts, which have the same number of slots, as a shared page
// if that saves a good deal. A line's reference is 0 for the next new list of
// cells, or else an earlier list's number from 1.
func (w *pageWriter) tryShared(parts []uint32) bool {
	size, lines := 0, 0
	for _, part := range parts {
		partSize, partLines := w.planeBytes(part)
		size, lines = size+partSize, lines+partLines
	}
	slots := int(w.Parts[parts[0]].Slots)
	if slots == 0 || lines < minSharedLines || lines > MaxLines || size < minSharedWidth*lines {
		return false
	}
	s := bufferPool.Get()
	defer bufferPool.Put(s)
	s.resetShared(slots, lines)
	s.table = zeroed(s.table, 2<<bits.Len(uint(lines)))
	for _, part := range parts {
		cells := w.loadedCells(&w.Parts[part])
		for slot := range slots {
			s.cells[slot] = cells.All(s.cells[slot], 1+slot)
		}
		s.refer()
		w.pause()
	}
	const refBytes = 2
	distinct := len(s.distinct[0])
	if size/lines*distinct+refBytes*lines > size*7/8 {
		return false
	}
	start := len(w.body)
	w.body = codec.AppendInt(append(w.body, sharedPage), distinct)
	for _, numbers := range append(s.distinct[:slots:slots], s.refs) {
		w.body = s.appendNumbers(w.body, numbers, codec.Thorough)
	}
	for _, part := range parts {
		cells := w.loadedCells(&w.Parts[part])
		w.writePlanes(&cells, cells.Columns[:1])
	}
	w.endPage(start, parts)
	return true
}

func (s *buffers) resetShared(slots, lines int) {
	s.cells, s.distinct, s.refs = sized(s.cells, slots), sized(s.distinct, slots), slices.Grow(s.refs[:0], lines)
	for slot := range slots {
		s.distinct[slot] = slices.Grow(s.distinct[slot][:0], lines)
	}
}

// refer adds a reference for each line of s.cells. Its table keeps one list for
// each hash: a list that another has pushed out is merely stored again.
func (s *buffers) refer() {
	shift := 64 - bits.Len(uint(len(s.table)-1))
	for i := range s.cells[0] {
		var hash uint64
		for _, cells := range s.cells {
			hash = (hash ^ cells[i]) * 0x9e3779b97f4a7c15
		}
		entry := &s.table[hash>>(shift&63)]
		same := *entry > 0
		for slot := 0; same && slot < len(s.cells); slot++ {
			same = s.distinct[slot][*entry-1] == s.cells[slot][i]
		}
		if same {
			s.refs = append(s.refs, uint64(*entry))
			continue
		}
		for slot, cells := range s.cells {
			s.distinct[slot] = append(s.distinct[slot], cells[i])
		}
		*entry, s.refs = uint32(len(s.distinct[0])), append(s.refs, 0)
	}
}

// readShared fills the planes of the parts' cells.
func (b *Block) readShared(r *codec.Reader, parts []uint32, data []byte) {
	lines := 0
	for _, part := range parts {
		_, partLines := b.planeBytes(part)
		lines += partLines
	}
	if len(parts) == 0 || lines > MaxLines || slices.ContainsFunc(parts, func(part uint32) bool { return b.Parts[part].Slots != b.Parts[parts[0]].Slots }) {
		r.Fail()
		return
	}
	s := bufferPool.Get()
	defer bufferPool.Put(s)
	s.resetShared(int(b.Parts[parts[0]].Slots), lines)
	distinct := r.Int(lines)
	for slot := range s.distinct {
		s.distinct[slot] = s.readNumbers(r, s.distinct[slot], distinct)
	}
	s.refs = s.readNumbers(r, s.refs, lines)
	var seen uint64
	for i, ref := range s.refs {
		if ref == 0 {
			seen++
			s.refs[i] = seen
		}
		if s.refs[i] > uint64(distinct) {
			r.Fail()
			return
		}
	}
	refs := s.refs
	for _, part := range parts {
		cells := b.cellsIn(&b.Parts[part], data)
		for slot, distinct := range s.distinct {
			values := sized(s.cells[slot], cells.Lines)
			for i, ref := range refs[:len(values)] {
				values[i] = distinct[ref-1]
			}
			column := &cells.Columns[1+slot]
			spread(cells.planes(column), values, column.Varying)
			s.cells[slot] = values
		}
		refs = refs[cells.Lines:]
	}
}
