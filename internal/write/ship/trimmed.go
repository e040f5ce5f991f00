package ship

import (
	"bufio"
	"bytes"
	"errors"
	"io"
)

// Checksums run from a text's first byte, so a log that is cut down to its last lines, as by tail or sed -i,
// cannot be told from one that was edited. It is sent whole, and the user is told.

// reportTrimmed tells of a new log that starts with a line of the deleted file whose place it has taken.
// A file that is gone and no longer open is reported as lost.
func (t *tracker) reportTrimmed() {
	for _, old := range t.files {
		if old.remnant || old.succeeded || old.heir != nil || !deleted(old.info) {
			continue
		}
		f := t.newFileAt(old.cursor)
		if f == nil || len(f.Head) == 0 {
			continue
		}
		old.succeeded = true
		firstLine, _, _ := bytes.Cut(f.Head, []byte("\n"))
		if old.hasLaterLine(firstLine) {
			t.reportKeptLines(old.cursor)
		}
	}
}

// hasLaterLine reports whether one of a file's sent lines, other than the first, starts with some text.
func (f *file) hasLaterLine(start []byte) bool {
	text, err := f.open()
	if err != nil {
		return false
	}
	lines := bufio.NewReaderSize(io.LimitReader(text, f.Offset), compareBytes)
	for atStart := false; err == nil || errors.Is(err, bufio.ErrBufferFull); atStart = err == nil {
		var line []byte
		line, err = lines.ReadSlice('\n')
		if atStart && bytes.HasPrefix(line, start) {
			return true
		}
	}
	return false
}

// reportKeptLines tells that a file in the place of a lost one is sent from its start, although it may have some of the same lines.
func (t *tracker) reportKeptLines(lost *cursor) {
	if f := t.newFileAt(lost); f != nil {
		t.report.notice("sending %s from its start: any lines that it has kept, as after tail or sed -i, or that come back to it, are stored again", f.Path)
	}
}

// newFileAt returns the unread log that has taken the place of a cursor's file, from which lines were sent, or nil.
func (t *tracker) newFileAt(old *cursor) *file {
	for _, f := range t.files {
		if old.Offset > 0 && f.cursor != old && f.isLive() && f.At == old.At && f.Offset == 0 {
			return f
		}
	}
	return nil
}
