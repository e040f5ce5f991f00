package store

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// rewrite replaces one segment with pieces that hold its batches, or some of them, at the same
// positions. The pieces keep their temporary names until all are written, and take
// the segment's place in one commit. So a crash leaves either it or all of them.
type rewrite struct {
	store *Store
	old   *file
	// left has the positions of the batches that are to be kept, and are in no piece yet. keptLines are in all of those to be kept.
	left      []line.Pos
	keptLines int64
	pieces    []*newSegment
	// bytes and lines are of the pieces.
	bytes, lines int64
	// fitLines is how many lines filled the memory for a piece, if any have.
	fitLines int64
	// pause, if set, takes the place of the usual one.
	pause func()
	// grams asks for the index that a merge adds, since the pieces may be too large for another merge.
	grams bool
	// hidden, if set, has the deleted lines. A segment that keeps all its batches is then copied by column.
	hidden *segment.Hidden
}

// list comes first, and chooses the batches to keep. drop may be nil. It returns the entries of all of them, kept or not.
func (r *rewrite) list(drop func(*line.Batch) bool) ([]segment.Entry, error) {
	entries, err := r.old.source.Entries(nil, r.old.info.First, r.old.info.Batches())
	if err != nil {
		return nil, r.store.readFailed(r.old, err)
	}
	for i := range entries {
		if e := &entries[i]; drop == nil || !drop(&e.Batch) {
			r.left, r.keptLines = append(r.left, e.Pos), r.keptLines+int64(e.Lines)
		}
	}
	return entries, nil
}

// writeRest writes every batch that is left, or else abandons the rewrite.
func (r *rewrite) writeRest() error {
	for len(r.left) > 0 {
		if err := r.writePiece(); err != nil {
			r.abandon()
			return err
		}
	}
	return nil
}

// pieceLines divides the remaining lines evenly. A small last piece would be merged, and so rewritten again.
func (r *rewrite) pieceLines() int64 {
	left, most := r.keptLines-r.lines, cmp.Or(r.fitLines, r.store.shared.sealLines, segment.MaxLines-line.MaxBatchLines)
	return left/(1+left/most) + 1
}

// writePiece writes the batches that are left, or as many as fit in a
// segment. The caller holds a snapshot that has the old segment.
func (r *rewrite) writePiece() error {
	s, pause := r.store, r.store.shared.newPause()
	if r.pause != nil {
		pause = r.pause
	}
	maxLines, last := r.pieceLines(), r.left[len(r.left)-1]
	tables, err := r.read(maxLines, s.untilClosed(pause))
	if err != nil {
		return s.readFailed(r.old, err)
	}
	var piece *newSegment
	written, err := writeLeading(len(tables), 1, func(n int) (err error) {
		recipe := recipeOf(tables[:n]...)
		if r.grams {
			recipe.write = func(format segment.Format, w io.Writer, pause query.Pause) error {
				return format.WriteWithGrams(w, pause, tables[:n]...)
			}
		}
		piece, err = s.writeTemporary(pause, recipe)
		return err
	})
	if err != nil {
		return s.writeFailed(err, r.old)
	}
	var read segment.Info
	for _, t := range tables[:written] {
		read.Append(t.Info())
	}
	if read.Last < last && read.Lines < maxLines {
		r.fitLines = read.Lines
	}
	next, _ := slices.BinarySearch(r.left, read.Last+1)
	r.pieces, r.left = append(r.pieces, piece), r.left[next:]
	r.lines += read.Lines
	bytes, err := piece.handle.Size()
	r.bytes += bytes
	return err
}

// read returns the lines of the next piece, with the deleted ones erased.
func (r *rewrite) read(maxLines int64, pause query.Pause) ([]segment.Source, error) {
	if r.hidden != nil && len(r.left) == r.old.info.Batches() && !r.old.unmergeable.Load() {
		if whole, err := r.hidden.Erased(r.old.source, pause); whole != nil || err != nil {
			return []segment.Source{whole}, err
		}
	}
	return segment.Reload(r.old.source, r.left, maxLines, r.store.unerased(r.left[len(r.left)-1]), pause)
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
	if snap, err := s.Snapshot(); err == nil {
		s.pruneMaskInGaps(slices.DeleteFunc(files, func(f *file) bool { return !slices.Contains(snap.view.files, f) }))
		snap.Release()
	}
	s.shared.metrics.mergedBytes.Add(float64(r.bytes))
	_, err = s.Sync()
	if errors.Is(err, ErrDamaged) {
		return nil // Discard commits it
	}
	return err
}
