package store

import (
	"cmp"
	"errors"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// rewrite replaces one segment with pieces that hold its batches at the same
// positions. The pieces keep their temporary names until all are written, and take
// the segment's place in one commit. So a crash leaves either it or all of them.
type rewrite struct {
	store  *Store
	old    *file
	next   line.Pos // the first batch that is in no piece
	pieces []*newSegment
	// bytes and lines are of the pieces.
	bytes, lines int64
	// fitLines is how many lines filled the memory for a piece, if any have.
	fitLines int64
	// pause, if set, takes the place of the usual one.
	pause func()
}

// pieceLines divides the remaining lines evenly. A small last piece would be merged, and so rewritten again.
func (r *rewrite) pieceLines() int64 {
	left, most := r.old.info.Lines-r.lines, cmp.Or(r.fitLines, r.store.shared.sealLines, segment.MaxLines-line.MaxBatchLines)
	return left/(1+left/most) + 1
}

// writePiece writes the batches from next to last, or as many as fit in a
// segment. The caller holds a snapshot that has the old segment.
func (r *rewrite) writePiece(last line.Pos) error {
	s, pause := r.store, r.store.shared.newPause(false)
	if r.pause != nil {
		pause = r.pause
	}
	maxLines := r.pieceLines()
	tables, err := segment.Reload(r.old.source, r.next, last, maxLines, s.unerased(last), s.untilClosed(pause))
	if err != nil {
		return s.readFailed(r.old, err)
	}
	var piece *newSegment
	written, err := writeLeading(len(tables), 1, func(n int) (err error) {
		piece, err = s.writeTemporary(pause, recipeOf(tables[:n]...))
		return err
	})
	if err != nil {
		return err
	}
	var read segment.Info
	for _, t := range tables[:written] {
		read.Append(t.Info())
	}
	if read.Last < last && read.Lines < maxLines {
		r.fitLines = read.Lines
	}
	r.pieces, r.next = append(r.pieces, piece), read.Last+1
	r.lines += read.Lines
	bytes, err := piece.handle.Size()
	r.bytes += bytes
	return err
}

func (r *rewrite) abandon() {
	for _, piece := range r.pieces {
		piece.abandon()
	}
	r.pieces = nil
}

// commit puts the pieces in the old segment's place, unless it has expired or been found damaged meanwhile.
func (r *rewrite) commit() (err error) {
	s := r.store
	var files []*file
	for len(r.pieces) > 0 && err == nil {
		var f *file
		f, err = r.pieces[0].finish(func(*file) error { return nil })
		r.pieces = r.pieces[1:]
		if err == nil {
			files = append(files, f)
		}
	}
	if err != nil || !s.replace([]*file{r.old}, files...) {
		r.abandon()
		closeFiles(files)
		for _, f := range files {
			s.remove(f.name())
		}
		return err
	}
	s.shared.metrics.mergedBytes.Add(float64(r.bytes))
	_, err = s.Sync()
	if errors.Is(err, ErrDamaged) {
		return nil // Discard commits it
	}
	return err
}
