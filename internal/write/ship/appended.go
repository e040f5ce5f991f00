package ship

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// Rotation may append each generation to one file, as "gzip -c app.log >> old.gz" does.
// So what is added to a rotated file is first tried against the cursors of its log.

// hasUntriedText reports whether a rotated file has changed since it was read to its end, and no scan has cleared what follows.
func (f *file) hasUntriedText() bool {
	if !f.Rotated || f.remnant || f.Offset == 0 || f.Offset != f.End || f.held > 0 || f.tried == f.End {
		return false
	}
	info, err := f.handle.Stat()
	return err == nil && info.ModTime().UnixNano() != f.Paused
}

// tryAppended looks at what has been added to rotated files.
func (t *tracker) tryAppended() {
	for _, f := range t.files {
		if f.hasUntriedText() && !t.moving[f.Family] {
			t.skipAppended(f)
		}
		if f.unsearched && f.Rotated && f.Finished != f.info.Size() && f.mayCollect() {
			t.findAppended(f)
		}
	}
}

var numberedName = regexp.MustCompile(`\d(\.[A-Za-z]+)?$`)

// mayCollect reports whether a file's name has no number, and so can serve for one generation after another.
func (f *file) mayCollect() bool { return !numberedName.MatchString(withoutCompression(string(f.At))) }

// skipAppended moves a rotated file's cursor over a generation that has been appended to it, as far as that was sent.
// While the generation's own file may be about to go, it leaves the text untried.
func (t *tracker) skipAppended(f *file) {
	added, fresh := f.content, time.Since(changeOf(f.info)).Abs() < t.patience
	added.skip = f.Offset
	if added.isEmpty() {
		f.tried = f.End
		return
	}
	for _, c := range slices.Backward(t.idle) {
		if !t.mayBeAppended(c, f) || c.Modified < f.Paused {
			continue
		}
		p := added.matchPrefix(c)
		if p.like == undecided && fresh {
			t.undecided = true
			return
		}
		// A program may go on writing to a plain generation, and say what it said in the next.
		end := f.Offset + p.sent.last().offset
		fits := p.like == same || p.isShorterCopy()
		// So may a later generation, if the file has changed since this one was seen to end.
		isLate := c.Ended != 0 && c.Ended < f.Modified
		if fits && (!f.Packed || isLate) && t.timedLines(&openedFile{candidate: candidate{info: f.info}, file: f, head: f.Head}, end) == 0 {
			t.reportGrowth(f, c)
		} else if fits && f.skipTo(end) {
			f.Carry, f.Unended, f.End, f.Paused = c.Carry, c.Unended && p.like == same, f.Offset, 0
			t.idle, t.batch.dirty = slices.DeleteFunc(t.idle, func(other *cursor) bool { return other == c }), true
			t.skipAppended(f)
			return
		}
	}
	for _, source := range t.files {
		if source == f || source.Log != f.Log || source.Packed || source.remnant || len(source.Head) == 0 {
			continue
		}
		isStart, end := added.isStartOf(source.content, compareBytes)
		if isStart && (end.offset > 0 || f.packed) && (fresh || t.follow && deleted(source.info)) {
			t.undecided = true
			return
		} else if isStart && end.offset > 0 {
			t.reportGrowth(f, source.cursor)
		}
	}
	f.tried, f.unsearched = f.End, true
}

func (t *tracker) reportGrowth(f *file, like *cursor) {
	t.report.notice("%s has grown by text that was seen in %s, but nothing shows that they are the same lines: sending all of it", f.path, like.Path)
}

// mayBeAppended reports whether an idle cursor's file may have ended by being appended to f.
func (t *tracker) mayBeAppended(c *cursor, f *file) bool {
	return c.Log == f.Log && (!c.Rotated || c.isTemporary()) && c.Offset > 0 && (c.Replaced || c.Deleted || !t.stillExists(c))
}

// findAppended looks in a file's unread text for the start of a known generation, which
// may follow some that ship never saw. Reading stops there, as at an end.
func (t *tracker) findAppended(f *file) {
	f.unsearched, f.stopAt = false, 0
	var heads [][]byte
	for _, c := range t.idle {
		if t.mayBeAppended(c, f) {
			heads = append(heads, c.Head)
		}
	}
	for _, source := range t.files {
		if source.Log == f.Log && !source.Rotated && len(source.Head) > 0 && time.Since(changeOf(f.info)).Abs() < t.patience {
			heads = append(heads, source.Head)
		}
	}
	unread := f.content
	unread.skip = f.position()
	for _, head := range heads {
		if at := unread.lastLineThatStarts(head); at > 0 && (f.stopAt == 0 || unread.skip+at < f.stopAt) {
			f.stopAt = unread.skip + at
		}
	}
}

func (c content) isEmpty() bool {
	text, err := c.open()
	return errors.Is(err, io.EOF) || err == nil && isAtEnd(text)
}

// isAtEnd tries to read a byte.
func isAtEnd(text io.Reader) bool {
	_, err := io.ReadFull(text, make([]byte, 1))
	return errors.Is(err, io.EOF)
}

// lastLineThatStarts returns the last place after a newline at which the text has head, or ends with the start of it, or else 0.
func (c content) lastLineThatStarts(head []byte) (found int64) {
	text, err := c.open()
	wanted, buffer, start := append([]byte("\n"), head...), make([]byte, 0, compareBytes), int64(0)
	for err == nil {
		var n int
		n, err = io.ReadFull(text, buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+n]
		if i := bytes.LastIndex(buffer, wanted); i >= 0 {
			found = start + int64(i) + 1
		}
		kept := copy(buffer, tail(buffer, len(head)))
		start, buffer = start+int64(len(buffer)-kept), buffer[:kept]
	}
	for i := len(buffer) - 1; i >= 0; i-- {
		if bytes.HasPrefix(wanted, buffer[i:]) && (found == 0 || i < len(buffer)-1) {
			found = start + int64(i) + 1
		}
	}
	return found
}

// stop delivers the text in work up to stopAt, and leaves the rest untried.
func (t *tracker) stop(f *file, work []byte) error {
	err := f.deliver(t.batch, work[:int64(len(f.window))+f.stopAt-f.position()], parse.End)
	f.End, f.Paused, f.tried, f.stopAt, f.text, f.opened = f.Offset, 0, 0, 0, nil, nil
	t.undecided = true
	return err
}

// skipTo moves the cursor to an offset, and reports whether the text could be read that far.
func (f *file) skipTo(offset int64) bool {
	rest := f.content
	rest.skip = f.Offset
	text, err := rest.open()
	if err != nil {
		return false
	}
	w := walk{from: text, at: f.Checkpoints.last(), last: slices.Clone(tail(f.window[:len(f.window)-f.held], tailBytes))}
	if w.to(offset) != nil {
		return false
	}
	f.Checkpoints, f.Offset = append(f.Checkpoints, w.at), offset
	f.window, f.held, f.text, f.opened, f.Finished = w.last, 0, nil, nil, 0
	return true
}
