package columnar

import (
	"io"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Reader returns what the segment was opened on.
func (s *Segment) Reader() io.ReaderAt { return s.file.Reader }

// Through returns the same table, with cursors that read its file through r. passing is as in page.File.
func (s *Segment) Through(r io.ReaderAt, passing bool) Through { return Through{s, r, passing} }

// Through is a table.Table.
type Through struct {
	*Segment
	reader  io.ReaderAt
	passing bool
}

// Open starts a piece of work.
func (t *Through) Open(sets *rowset.Arena, meter *query.Meter) table.Cursor {
	c := t.Segment.Open(sets, meter)
	file := &c.(*cursor).file
	file.Reader, file.Passing = t.reader, t.passing
	return c
}
