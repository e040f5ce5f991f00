package ship

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

const (
	readBytes = 256 << 10
	// quietAfter is the silence after which a stack trace counts as complete.
	quietAfter = time.Second
	// staleAfter is the silence after which a line no longer borrows the
	// previous line's time, and a rotated file's last line needs no newline.
	staleAfter = 5 * time.Second
)

// errReplaced means that a file no longer holds what was read from it.
var errReplaced = errors.New("the file's content was replaced")

// file is an open file, and the cursor in it.
type file struct {
	*cursor
	content
	fields []line.Field
	// encoding is what the user named, and marked says that a byte-order mark has overruled it.
	encoding encoding.Encoding
	marked   bool
	// path is where a scan last saw the file.
	path string
	// original says that the file was found under a name with no rotation
	// suffix, and rotated that it no longer has the name it was found under.
	original, rotated bool
	// inherited says that the cursor came from another file, with the same text.
	inherited bool

	// window is up to tailBytes before the cursor, and then the held bytes:
	// those that have been read, and wait for the rest of their line or trace.
	window []byte
	held   int

	info     os.FileInfo // as of the last scan
	lastData time.Time
	caughtUp bool // the last read reached the end
	// For a packed file: the text being read, and the size at which it last ran out.
	text    io.Reader
	stalled int64
	broken  bool // it ran out in the middle of its compressed data
}

// position is how far the file has been read.
func (f *file) position() int64 { return f.Offset + int64(f.held) }

// read appends more text to work, which starts as a copy of the window.
//
// A plain file is read from before the position, and the overlap is compared.
// A read is not atomic, so one that found text is followed by another look.
// So text is never taken from a file that was truncated and has grown again.
func (f *file) read(work []byte) ([]byte, error) {
	if f.encoding == nil && f.Offset == 0 && isWide(f.Head) {
		return nil, errWide
	}
	// Reading waits until a scan has seen the first bytes, so that it never
	// runs ahead of what the scans know about rotations.
	if len(f.Head) == 0 {
		return work, io.EOF
	}
	if f.packed {
		return f.readPacked(work)
	}
	overlap := tail(f.window, tailBytes)
	start := len(work) - len(overlap)
	work = slices.Grow(work, readBytes)
	n, err := f.handle.ReadAt(work[start:len(work)+readBytes], f.position()-int64(len(overlap)))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	work = work[:start+n]
	if !bytes.HasPrefix(work[start:], overlap) || n > len(overlap) && !f.intact() {
		return nil, errReplaced
	}
	return work, err
}

// readPacked can only go forwards, so a file that has grown is unpacked again.
func (f *file) readPacked(work []byte) ([]byte, error) {
	if f.text == nil {
		info, err := f.handle.Stat()
		if err != nil {
			return nil, err
		}
		if size := info.Size(); size == f.Finished || size == f.stalled {
			return work, io.EOF
		}
		f.stalled, f.Finished, f.broken = info.Size(), 0, true
		before, end, text, err := f.span(f.Offset, tailBytes)
		if err != nil {
			return nil, err
		}
		if f.Offset > 0 && (end < f.Offset || xxh3.Hash(before) != f.Tail) {
			return nil, errReplaced
		}
		f.marked = text.marked
		f.text, f.window, f.held, work = text, before, 0, append(work[:0], before...)
	}
	work = slices.Grow(work, readBytes)
	for limit := len(work) + readBytes; len(work) < limit; {
		n, err := f.text.Read(work[len(work):limit])
		work = work[:len(work)+n]
		if err != nil {
			f.text, f.broken = nil, !errors.Is(err, io.EOF)
			return work, err
		}
	}
	return work, nil
}

func (f *file) stat() {
	if info, err := f.handle.Stat(); err == nil {
		f.info = info
	}
}

// refresh takes a new look at the file, and reports whether it is intact.
func (f *file) refresh() bool {
	f.stat()
	var head []byte
	if len(f.Head) < headBytes && (len(f.Head) == 0 || !f.packed) && f.info.Size() > int64(len(f.Head)) {
		if len(f.Head) == 0 {
			f.content = newContent(f.handle)
		}
		head, _, _, _ = f.span(headBytes, headBytes) // a failure shows again at the next look or read
	}
	if len(head) > len(f.Head) && bytes.HasPrefix(head, f.Head) {
		f.Head = head
	}
	if !f.intact() {
		return false
	}
	f.Modified = f.info.ModTime().UnixNano()
	return true
}

// intact reports whether a plain file still holds what was read from it.
func (f *file) intact() bool {
	overlap := tail(f.window, tailBytes)
	return f.packed || f.holds(f.Head, 0) && f.holds(overlap, f.position()-int64(len(overlap)))
}

// deliver passes the batch the lines that are ready in work, which is the
// window followed by whatever was just read, and keeps the rest.
func (f *file) deliver(b *batch, work []byte, flush parse.Flush) error {
	at := len(f.window) - f.held
	modified := f.info.ModTime()
	err := b.add(text{work[at:], flush, f.fields, modified, &f.Carry, string(f.Path), encodingOf(f.encoding, f.Head, f.marked)}, func(used int) {
		if seen, end := int64(len(f.Head)), min(f.Offset+int64(used), headBytes); f.Offset <= seen && seen < end {
			f.Head = append(f.Head, work[at:][seen-f.Offset:end-f.Offset]...)
		}
		at += used
		f.Offset += int64(used)
		f.Tail = xxh3.Hash(tail(work[:at], tailBytes))
	})
	f.held = len(work) - at
	keep := work[max(at-tailBytes, 0):]
	if cap(f.window) > 4*len(keep) {
		f.window = nil
	}
	f.window = append(f.window[:0], keep...)
	return err
}
