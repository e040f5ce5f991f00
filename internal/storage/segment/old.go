package segment

import (
	"io"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/columnar"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	v1 "github.com/shardlight/shardlight/internal/storage/segment/v1"
)

// oldSegment is a file of format version 1. It is searched as the union of its blocks.
type oldSegment struct {
	Union
	file *v1.File
}

func openOld(r io.ReaderAt, size int64, trailer columnar.Trailer) (Segment, error) {
	file, err := v1.Open(r, size, size-columnar.TrailerBytes, trailer.DirectoryBytes)
	if err != nil {
		return nil, err
	}
	s := &oldSegment{file: file}
	for _, b := range file.Blocks {
		s.Sources = append(s.Sources, oldBlock{s, b})
	}
	return s, nil
}

func (s *oldSegment) Old() bool { return true }

func (s *oldSegment) Dense() bool { return false }

func (s *oldSegment) Info() *Info { return s.file.Info() }

func (s *oldSegment) Verify() error { return s.file.Verify() }

func (s *oldSegment) Find(ref line.BatchRef, through line.Pos) (line.Pos, error) {
	pos, err := s.file.Find(ref) // This format holds no batch twice.
	if pos > through {
		return 0, err
	}
	return pos, err
}

func (s *oldSegment) Tables() (tables []table.Table, err error) {
	for _, b := range s.Sources {
		more, err := b.Tables()
		if err != nil {
			return nil, err
		}
		tables = append(tables, more...)
	}
	return tables, nil
}

func (s *oldSegment) Entries(dst []Entry, first line.Pos, limit int) ([]Entry, error) {
	for pos := max(first, s.Info().First); pos <= s.Info().Last && limit > 0; {
		b := s.file.BlockAt(pos)
		headers, err := b.Headers()
		if err != nil {
			return dst, err
		}
		headers = headers[pos-b.Info().First:]
		for _, h := range headers[:min(limit, len(headers))] {
			dst = append(dst, Entry{Pos: pos, Batch: h})
			pos++
			limit--
		}
	}
	return dst, nil
}

func (s *oldSegment) Batches(positions []line.Pos) ([]*line.Batch, error) {
	return encodeBatches(s, positions)
}

func (s *oldSegment) readBatches(positions []line.Pos, _ query.Pause, visit batchVisitor) error {
	if err := checkPositions(s.Info(), positions); err != nil {
		return err
	}
	for len(positions) > 0 {
		b, run := s.file.BlockAt(positions[0]), 1
		for run < len(positions) && s.file.BlockAt(positions[run]) == b {
			run++
		}
		if err := b.Read(positions[:run], visit); err != nil {
			return err
		}
		positions = positions[run:]
	}
	return nil
}

// oldBlock is the Source of one block. It is decoded only once a search reaches a
// time at which it has lines. Its segment answers for its batches.
type oldBlock struct {
	*oldSegment
	block *v1.Block
}

func (b oldBlock) Info() *Info { return b.block.Info() }

func (b oldBlock) Tables() (tables []table.Table, err error) {
	parts, err := b.block.Parts(nil)
	for _, part := range parts {
		tables = append(tables, part)
	}
	return tables, err
}

func (b oldBlock) parts(pause query.Pause) (u Union, err error) {
	parts, err := b.block.Parts(pause)
	for _, part := range parts {
		u.Sources = append(u.Sources, oldPart{source{part}, min(maxChunkBytes, 4*maxChunkBytes/int64(len(parts)))})
	}
	return u, err
}

// oldPart is one part of a block. A scan may have hundreds of them open, so they share the memory of a few chunks.
type oldPart struct {
	source
	chunkBytes int64
}

func (s oldPart) Scan(p *Plan, r Range, descending bool) Scanner {
	return s.scan(p, r, descending, s.chunkBytes)
}

func (b oldBlock) Count(p *Plan, from, to int64, c *Counts) Counter {
	return &oldCounter{block: b, from: from, to: to, pause: p.pause, begin: func(u Union) Counter { return u.Count(p, from, to, c) }}
}

func (b oldBlock) Fields(from, to int64, visible Visible, pause query.Pause, names *nameset.Set) Counter {
	return &oldCounter{block: b, from: from, to: to, pause: pause, begin: func(u Union) Counter { return u.Fields(from, to, visible, pause, names) }}
}

func (b oldBlock) Scan(p *Plan, r Range, descending bool) Scanner {
	return &oldScanner{block: b, plan: p, keys: r, descending: descending}
}

// narrowTo returns the first and last time within a span at which the block may have lines, if there are any.
func (b oldBlock) narrowTo(span table.Span) (narrow table.Span, ok bool, err error) {
	if !b.Info().Spans.Overlaps(span.First, span.Last) {
		return narrow, false, nil
	}
	if err := b.block.Narrow(); err != nil {
		return narrow, false, err
	}
	for _, own := range b.Info().Spans.All() {
		both, overlap := own.Clip(span)
		if !overlap {
			continue
		}
		if !ok {
			narrow.First = both.First
		}
		narrow.Last, ok = both.Last, true
	}
	return narrow, ok, nil
}

// oldCounter begins to count a block's parts at its first step.
type oldCounter struct {
	block    oldBlock
	from, to int64
	pause    query.Pause
	begin    func(parts Union) Counter
	parts    Counter
}

func (c *oldCounter) Next() (done bool, err error) {
	if c.parts != nil {
		return c.parts.Next()
	}
	if c.from >= c.to {
		return true, nil
	}
	_, ok, err := c.block.narrowTo(table.Span{First: c.from, Last: c.to - 1})
	if err != nil || !ok {
		return err == nil, err
	}
	parts, err := c.block.parts(c.pause)
	if err != nil {
		return false, err
	}
	c.parts = c.begin(parts)
	return false, nil
}

func (c *oldCounter) Close() {
	if c.parts != nil {
		c.parts.Close()
	}
}

// oldScanner first moves its watermark to the block's lines, and scans the block's parts only if it is asked for more.
type oldScanner struct {
	block      oldBlock
	plan       *Plan
	keys       Range
	descending bool
	announced  bool
	expected   int
	parts      Scanner
}

func (s *oldScanner) Expect(lines int) { s.expected = lines }

func (s *oldScanner) Next() (Step, error) {
	if !s.announced {
		return s.announce()
	}
	if s.parts == nil {
		parts, err := s.block.parts(s.plan.pause)
		if err != nil {
			return Done, err
		}
		s.parts = parts.Scan(s.plan, s.keys, s.descending)
	}
	s.parts.Expect(s.expected)
	return s.parts.Next()
}

func (s *oldScanner) announce() (Step, error) {
	span, ok, err := s.block.narrowTo(table.Span{First: s.keys.After.Time, Last: s.keys.Before.Time})
	if err != nil || !ok {
		return Done, err
	}
	if span.First > s.keys.After.Time {
		s.keys.After = line.FirstKey(span.First)
	}
	if span.Last < s.keys.Before.Time {
		s.keys.Before = line.LastKey(span.Last)
	}
	s.announced = true
	return Advanced, nil
}

func (s *oldScanner) Key() line.Key {
	switch {
	case s.parts != nil:
		return s.parts.Key()
	case s.descending:
		return s.keys.Before
	}
	return s.keys.After
}

func (s *oldScanner) Record(r *line.Record) error { return s.parts.Record(r) }

func (s *oldScanner) Dataset() (line.Dataset, error) { return s.parts.Dataset() }

func (s *oldScanner) Held() int {
	if s.parts == nil {
		return 0
	}
	return s.parts.Held()
}

func (s *oldScanner) Shed() {
	if s.parts != nil {
		s.parts.Shed()
	}
}

func (s *oldScanner) Close() {
	if s.parts != nil {
		s.parts.Close()
	}
}
