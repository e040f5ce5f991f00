package columnar

import (
	"errors"
	"io"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
)

// Dense reports whether WriteDense wrote the file.
func (s *Segment) Dense() bool { return s.frames.Count > 0 }

// WriteDense writes the same table in less room, at some cost to each search. Its arguments are those of Write.
//
// It sorts and indexes nothing. The text gets larger blocks, and the rest is compressed
// in frames, where it keeps its offsets. The filter of IDs stays outside the
// frames, so that ruling the segment out still takes one read. The index of grams is dropped.
func (s *Segment) WriteDense(w io.Writer, pause query.Pause) (err error) {
	if s.Dense() {
		return errors.New("the segment is dense already")
	}
	defer query.Catch(&err)
	defer page.Catch(&err)
	out, file, dense := page.NewWriter(w), s.file, s.directory
	file.Meter = newMeter(out, pause)
	texts := s.texts.Open(&file)
	defer texts.Close()
	omitted := append(texts.BlockRanges(), s.groups.Grams.Ranges(&file)...)
	dense.frames = out.WriteFrames(&file, append(omitted, s.ids.Range()), s.busyRanges())
	dense.groups.Grams = pattern.Grams{}
	out.Follow(dense.frames)
	dense.texts = texts.WriteDense(out)
	dense.ids = s.ids.Copy(out, &file)
	return dense.finish(out, w)
}

// busyRanges returns the arrays that nearly every count reads, whatever its query. See journal/storage/days.md.
func (d *directory) busyRanges() []page.Range {
	busy := []page.Range{d.intervalOf.Range(), d.streams.Range(), d.streamRows.Range()}
	for i := range d.columns {
		if col := &d.columns[i]; col.byStream {
			busy = append(busy, col.codes.entries.Range(), col.codes.present.Range())
		}
	}
	return busy
}
