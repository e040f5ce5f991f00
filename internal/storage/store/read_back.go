package store

import (
	"errors"
	"fmt"
	"io"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Every replica makes the same segment of the same lines, so a fault in writing it would
// lose every copy. A new segment therefore counts only once all its lines have been read
// back from the file and found right. Until then its source stays: the log, or the earlier segments.

// recipe says how to write a segment, and what it must then hold. Both functions call pause as segment.Write does.
type recipe struct {
	write  func(format segment.Format, w io.Writer, pause query.Pause) error
	digest func(pause query.Pause) (uint64, error)
}

// recipeOf writes adjacent sources as one segment.
func recipeOf(sources ...segment.Source) recipe {
	return recipe{
		write: func(format segment.Format, w io.Writer, pause query.Pause) error {
			return format.Write(w, pause, sources...)
		},
		digest: func(pause query.Pause) (uint64, error) { return segment.Digest(pause, sources...) },
	}
}

// mergeOf is recipeOf for a run of files, whose digests are mostly known. It adds the index of grams,
// which a sealed segment is merged too soon to be worth. The caller holds mergeMu.
func mergeOf(run []*file) recipe {
	var sources []segment.Source
	for _, f := range run {
		sources = append(sources, f.source)
	}
	write := func(format segment.Format, w io.Writer, pause query.Pause) error {
		return format.WriteWithGrams(w, pause, sources...)
	}
	return recipe{write: write, digest: func(pause query.Pause) (sum uint64, err error) {
		for _, f := range run {
			if f.digest == 0 {
				f.digest, err = segment.Digest(pause, f.source)
				if err != nil {
					return 0, err
				}
			}
			sum += f.digest
		}
		return sum, nil
	}}
}

// readBack checks all that has been written against its checksums, and its lines against the recipe's.
func (n *newSegment) readBack(r recipe, pause query.Pause) error {
	want, err := r.digest(pause)
	if err != nil {
		return err
	}
	size, err := n.handle.Size()
	if err != nil {
		return err
	}
	written, err := segment.Open(&pacedReader{ReaderAt: n.handle, pace: func(int) error { return pause() }}, size)
	if err == nil {
		err = written.Verify()
	}
	if err == nil {
		n.digest, err = segment.Digest(pause, written)
	}
	if err == nil && n.digest != want {
		err = fmt.Errorf("its lines differ from those of its source: %w", segment.ErrUnreadable)
	}
	if err != nil {
		return fmt.Errorf("read back a new segment: %w", err)
	}
	return nil
}

// catchBug, when deferred, turns a panic into an error. Otherwise lines that meet a bug would stop every replica, at every start.
func catchBug(err *error) {
	if p := recover(); p != nil {
		*err = fmt.Errorf("%w: internal error: %v", segment.ErrUnreadable, p)
	}
}

// wouldRecur reports whether writing a segment failed for what its sources hold, and not for the state of the disk.
func wouldRecur(err error) bool {
	return errors.Is(err, segment.ErrTooLarge) || errors.Is(err, segment.ErrUnreadable)
}

// writeLeading calls write with a number of sources, and then with half as many for as long
// as they cannot make one segment and least are left. It returns the number of the last call.
func writeLeading(sources, least int, write func(sources int) error) (int, error) {
	for {
		err := write(sources)
		if !wouldRecur(err) || sources == least {
			return sources, err
		}
		sources = max(sources/2, least)
	}
}
