package ship

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"time"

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
	// path is where a scan last saw the file, and located is the path that At was worked out from.
	path, located string
	// original says that the file was found under a log's own name, and
	// rotated that it no longer has the name it was found under.
	original, rotated bool
	// inherited says that the cursor came from another file, with the same text.
	inherited bool
	// away says that the run found it in a directory that had been renamed, and that no file has taken its name.
	away bool
	// remnant says that the file is deleted, and its cursor is not worth saving.
	remnant bool
	// succeeded says that it is deleted, and has been compared with the file that took its place.
	succeeded bool
	// heir, if the file is deleted, is a compressed file that waits for its cursor. It is not open.
	heir *openedFile

	// window is up to tailBytes before the cursor, and then the held bytes:
	// those that have been read, and wait for the rest of their line or trace.
	window []byte
	held   int

	info     os.FileInfo // as of the last scan
	lastData time.Time
	caughtUp bool // the last read reached the end
	// lastWrite is the latest time of modification that is known to come from a write.
	lastWrite time.Time
	// since, if not 0, is a moment at which the unread text had yet to be written, in Unix nanoseconds.
	since    int64
	auditing audit
	zeros    zeroSearch
	tried    int64 // the End after which the text is no appended generation, until the next end is reached
	// stopAt is where an appended generation may start, and unsearched says that none has been looked for.
	stopAt     int64
	unsearched bool
	unsynced   int // lines read since the file was last synced
	// waiting is since when one run has waited for the end of the last line.
	waiting time.Time
	// For a packed file: the text being read, and the file as it was when that began.
	text     io.Reader
	opened   os.FileInfo
	compared os.FileInfo // the file as it was when it was last found intact
	broken   bool        // it could not be unpacked to its end
	cutShort bool        // it ran out in the middle of its compressed data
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
	from := f.position() - int64(len(overlap))
	n, err := f.handle.ReadAt(work[start:len(work)+readBytes], from)
	if fresh := work[len(work):max(start+n, len(work))]; bytes.IndexByte(fresh, 0) >= 0 && (err == nil || errors.Is(err, io.EOF)) {
		// The writer may have filled some of the zeros while they were being read.
		var written int
		written, err = f.written(fresh)
		if err != nil {
			return nil, err
		}
		n, err = f.handle.ReadAt(work[start:len(work)+written], from)
		if err == nil && written == 0 {
			err = io.EOF
		}
	}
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
		if f.opened != nil && unchanged(f.opened, info) && changeOf(f.opened).Equal(changeOf(info)) {
			return work, io.EOF
		}
		f.opened, f.Finished, f.broken, f.cutShort = info, 0, true, false
		version := versionOf(info, time.Now())
		head, _, _ := f.head(info.Size()) // a failure shows again in the comparison
		p := f.compare(head, f.cursor)
		if p.like == undecided {
			return nil, p.err
		} else if p.like != same {
			return nil, errReplaced
		}
		f.moveTo(p)
		pauseBetweenFiles(p.rest.Reader)
		f.marked, f.Checked = p.rest.marked, version
		f.text, f.window, f.held, work = p.rest, p.before, 0, append(work[:0], p.before...)
	}
	work = slices.Grow(work, readBytes)
	for limit := len(work) + readBytes; len(work) < limit; {
		n, err := f.text.Read(work[len(work):limit])
		work = work[:len(work)+n]
		if err != nil {
			if !errors.Is(err, errNextFile) {
				f.text, f.broken = nil, !errors.Is(err, io.EOF)
			}
			return work, err
		}
	}
	return work, nil
}

// noteEnd records that the text has been read to its end, at an offset.
func (f *file) noteEnd(offset int64) {
	if offset == f.End && f.tried == 0 {
		return
	}
	f.tried = 0
	if info, err := f.handle.Stat(); err == nil {
		f.End, f.Paused = offset, info.ModTime().UnixNano()
	}
}

// notePending records whether lines may be lost if the file is never seen again.
func (f *file) notePending() {
	unread := f.info.Size() > f.Offset && (f.held > 0 || f.info.ModTime().UnixNano() != f.Paused) // A preallocated file is longer than its text.
	if f.packed {
		unread = f.Finished == 0
	}
	f.Pending = unread || !f.Rotated && !f.packed && !deleted(f.info) && time.Since(f.info.ModTime()) < restsAfter
	f.Lost = time.Time{}
	if deleted(f.info) && !unread { // It was held to its end, so the next run need not report it.
		f.Lost = time.Now()
	}
}

// wasSilent reports whether a file's next text may have been written long after
// the last. It goes by the file's times, since ship may not have been running.
func (f *file) wasSilent() bool {
	if f.Time == 0 || f.Paused == 0 || f.position() != f.End {
		return false
	}
	info, err := f.handle.Stat()
	return err == nil && info.ModTime().Sub(time.Unix(0, f.Paused)) > staleAfter
}

func (f *file) stat() error {
	info, err := f.handle.Stat()
	if err == nil {
		f.info = info
		f.noteWrite()
	}
	return err
}

// refresh takes a new look at the file's first and last bytes, and reports whether it is intact.
func (f *file) refresh(was os.FileInfo) bool {
	var head []byte
	// Looking beyond zeros takes long, so a file that ends in them is looked at when it changes.
	roomy := f.info.Size() > readBytes && unchanged(was, f.info) && f.isCheckedAt(f.info)
	if len(f.Head) < headBytes && (len(f.Head) == 0 || !f.packed) && f.info.Size() > int64(len(f.Head)) && !roomy {
		if len(f.Head) == 0 {
			f.content = newContent(f.handle)
		}
		head, _, _ = f.head(f.info.Size()) // a failure shows again at the next look or read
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

// intact reports whether a file still holds what was read from it.
func (f *file) intact() bool {
	if f.packed {
		return f.intactPacked()
	}
	overlap := tail(f.window, tailBytes)
	return f.holds(f.Head, 0) && f.holds(overlap, f.position()-int64(len(overlap)))
}

// intactPacked has to unpack the file from its start, so it does that once for each change.
func (f *file) intactPacked() bool {
	if f.compared != nil && unchanged(f.compared, f.info) {
		return true
	}
	head, _, _ := f.head(f.info.Size()) // a failure shows again in the comparison
	like := f.compare(head, f.cursor).like
	if like == different || like == shorter {
		return false
	}
	f.compared = f.info
	return true
}

// deliver passes the batch the lines that are ready in work, which is the
// window followed by whatever was just read, and keeps the rest.
func (f *file) deliver(b *batch, work []byte, flush parse.Flush) error {
	if err := f.deliverInOrder(b, work, flush); err != nil || !f.setOpenCutsAside(b) {
		return err
	}
	return f.deliverInOrder(b, f.window, flush)
}

// setOpenCutsAside lets a container's finished lines overtake one of its other stream that is
// unfinished. The cursor passes both, and carries them in the new order. It reports whether it did.
func (f *file) setOpenCutsAside(b *batch) bool {
	held := tail(f.window, f.held)
	held = held[:bytes.LastIndexByte(held, '\n')+1]
	if !b.parser.AwaitsCut || len(held) == 0 || unitOf(encodingOf(f.encoding, f.Head, f.marked)) > 1 {
		return false
	}
	records, moved := b.parser.OpenCutsLast(string(f.Cuts) + string(held))
	if moved {
		f.Cuts, b.dirty = records, true
		f.pass(held, true)
		f.keep(f.window, len(f.window)-f.held+len(held))
	}
	return moved
}

// deliverInOrder is deliver, as far as the first line that has to wait.
func (f *file) deliverInOrder(b *batch, work []byte, flush parse.Flush) error {
	at := len(f.window) - f.held
	unread, from := work[at:], encodingOf(f.encoding, f.Head, f.marked)
	if len(f.Cuts) > 0 {
		unread = slices.Concat(f.Cuts, unread)
	}
	byLine := unitOf(from) == 1
	next := text{data: unread, flush: flush, fields: f.fields, modified: f.info.ModTime(), since: &f.since, carry: &f.Carry, name: string(f.Path), encoding: from, torn: flush == parse.End}
	err := b.add(next, func(used int) {
		carried := min(used, len(f.Cuts))
		f.Cuts, used = f.Cuts[carried:], used-carried
		f.pass(work[at:at+used], byLine)
		at += used
		if used > 0 {
			f.Unended = flush == parse.End && byLine && at == len(work) && work[at-1] != '\n' && work[at-1] != '\r' && f.Piece == 0
		}
	})
	f.keep(work, at)
	return err
}

// pass moves the cursor over some text.
func (f *file) pass(text []byte, byLine bool) {
	if seen, end := int64(len(f.Head)), min(f.Offset+int64(len(text)), headBytes); f.Offset <= seen && seen < end {
		f.Head = append(f.Head, text[seen-f.Offset:end-f.Offset]...)
	}
	f.Offset += int64(len(text))
	f.unsynced += f.Checkpoints.add(text, byLine)
}

// keep makes the window from work, in which the cursor stands at an index.
func (f *file) keep(work []byte, at int) {
	f.held = len(work) - at
	keep := work[max(at-tailBytes, 0):]
	if cap(f.window) > 4*len(keep) {
		f.window = nil
	}
	f.window = append(f.window[:0], keep...)
}
