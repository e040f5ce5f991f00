package segment

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// A query that is asked again mostly has the same first lines. Each is put together from dozens of places
// in its table, so a Plan remembers them whole. A row never changes, so that is exact whichever rows the scan finds next time.
const maxRememberedLines, maxRememberedLineBytes = 512, 512 << 10

// rememberedLines is what a scan has read of one table. It is immutable once it is in the memo.
type rememberedLines struct {
	// chunk has the rows of the scan's first chunk, and keys has theirs.
	chunk []uint32
	keys  []line.Key
	// lines are in order of row.
	lines     []rememberedLine
	lineBytes int
}

// rememberedLine has the message, and then names and values in turn. Each ends in text where ends says.
type rememberedLine struct {
	row  uint32
	text string
	ends []uint32
}

func (r *rememberedLines) bytes() int {
	if r == nil {
		return 0
	}
	return int(unsafe.Sizeof(*r)) + r.lineBytes + len(r.keys)*(4+int(unsafe.Sizeof(line.Key{})))
}

// find returns nil if r, which may be nil, lacks the row.
func (r *rememberedLines) find(row uint32) *rememberedLine {
	if r == nil {
		return nil
	}
	at, found := slices.BinarySearchFunc(r.lines, row, func(l rememberedLine, row uint32) int { return cmp.Compare(l.row, row) })
	if !found {
		return nil
	}
	return &r.lines[at]
}

// keysOf returns nil unless r, which may be nil, has the keys of all the rows.
func (r *rememberedLines) keysOf(rows []uint32) []line.Key {
	if r == nil || len(rows) > len(r.chunk) || !slices.Equal(rows, r.chunk[:len(rows)]) {
		return nil
	}
	return r.keys[:len(rows)]
}

func (r *rememberedLines) hasRoom() bool {
	return r != nil && len(r.lines) < maxRememberedLines && r.lineBytes < maxRememberedLineBytes
}

func (r *rememberedLines) add(l rememberedLine) {
	r.lines = append(r.lines, l)
	r.lineBytes += int(unsafe.Sizeof(l)) + len(l.text) + 4*len(l.ends)
}

func rememberLine(row uint32, r *line.Record) rememberedLine {
	size := len(r.Message)
	for _, f := range r.Fields {
		size += len(f.Name) + len(f.Value)
	}
	text, ends := make([]byte, 0, size), make([]uint32, 0, 1+2*len(r.Fields))
	add := func(s string) {
		text = append(text, s...)
		ends = append(ends, uint32(len(text)))
	}
	add(r.Message)
	for _, f := range r.Fields {
		add(f.Name)
		add(f.Value)
	}
	return rememberedLine{row, intern.String(text), ends}
}

// get is as in table.Records.
func (l *rememberedLine) get(r *line.Record) {
	r.Message = l.text[:l.ends[0]]
	for ends := l.ends; len(ends) >= 3; ends = ends[2:] {
		r.Fields = append(r.Fields, line.Field{Name: l.text[ends[0]:ends[1]], Value: l.text[ends[1]:ends[2]]})
	}
}

// takeUpLines is called for a scan's first chunk. A query that is asked only once pays for no copies.
func (s *scanner) takeUpLines(rows int) {
	var repeated bool
	s.remembered, repeated = s.plan.memo.takeUpLines(s.table.ID())
	if repeated && rows <= maxRememberedLines {
		s.remembering = &rememberedLines{lines: make([]rememberedLine, 0, rows)}
	}
}

// leaveLines gives the memo what the scan has read.
func (s *scanner) leaveLines() {
	if r := s.remembering; r != nil {
		slices.SortFunc(r.lines, func(a, b rememberedLine) int { return cmp.Compare(a.row, b.row) })
		s.plan.memo.putLines(s.table.ID(), r)
	}
	s.remembered, s.remembering = nil, nil
}
