package ship

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// likeness is how a file's text compares with what a cursor has read.
type likeness int

const (
	different likeness = iota
	// undecided: the file is being written or changed, and cannot be judged yet.
	undecided
	// shorter: it ends before what was seen, and differs at no checkpoint.
	shorter
	same
)

// prefixMatch is what reading a text from its start has shown about a cursor.
type prefixMatch struct {
	like likeness
	// sent are the checkpoints up to which the text is, byte for byte, what the cursor has passed.
	sent checkpoints
	// ambiguous says that a shorter text has whole lines after the last of them.
	ambiguous bool
	before    []byte   // up to tailBytes before the last of them
	rest      unpacked // if the text is the same, what follows the cursor
	err       error    // why it is undecided
}

func headsAgree(a, b []byte) bool { return bytes.HasPrefix(a, b) || bytes.HasPrefix(b, a) }

// compare is matchPrefix for a text that starts with head, which also has to fit what the cursor has seen and not read.
func (c content) compare(head []byte, cur *cursor) prefixMatch {
	seen := cur.Head
	if cur.Tail != 0 {
		seen = trimZeros(seen)
	}
	if !headsAgree(head, seen) {
		return prefixMatch{like: different}
	}
	p := c.matchPrefix(cur)
	if p.like == same && len(head) < len(seen) {
		p.like = shorter
	}
	return p
}

// isShorterCopy reports whether a text that ends early matches far enough to count as a copy.
func (p prefixMatch) isShorterCopy() bool {
	matched := p.sent.last().offset
	return p.like == shorter && matched > 0 && (!p.ambiguous || matched >= longBytes)
}

// matchPrefix reads c's text for as long as it is what a cursor has passed.
func (c content) matchPrefix(cur *cursor) prefixMatch {
	text, err := c.open()
	if err != nil {
		return prefixMatch{like: undecided, err: err}
	}
	w := &walk{from: text}
	if cur.Tail != 0 {
		return c.matchByTail(w, cur)
	}
	p := prefixMatch{like: same, rest: text}
	var copyEnd checkpoint // the last that the text has reached
	var beforeCopyEnd []byte
	copyEnds := cur.copyEnds()
	for _, goal := range cur.Checkpoints {
		for ; err == nil && len(copyEnds) > 0 && copyEnds[0].offset < goal.offset; copyEnds = copyEnds[1:] {
			err = w.to(copyEnds[0].offset)
			if w.at == copyEnds[0] {
				copyEnd, beforeCopyEnd = w.at, slices.Clone(w.last)
			}
		}
		if err == nil {
			err = w.to(goal.offset)
		}
		if w.at != goal {
			p.like = different
			break
		}
		p.sent, p.before = append(p.sent, goal), append(p.before[:0], w.last...)
	}
	if p.like == same {
		return p
	}
	// Zeros that nothing follows are room for text, and no difference.
	matched := max(p.sent.last().offset, copyEnd.offset)
	for err == nil && w.textEnd <= matched {
		err = w.to(w.at.offset + compareBytes)
	}
	if errors.Is(err, io.EOF) {
		if copyEnd.offset > p.sent.last().offset && copyEnd.offset == w.textEnd { // it may lie inside a line
			p.sent, p.before = append(p.sent, copyEnd), beforeCopyEnd
		}
		p.like, p.ambiguous = shorter, w.lineEnd > p.sent.last().offset
	} else if err != nil {
		p.like, p.err = undecided, err
	}
	return p
}

// copyEnds returns where a cursor's known copies end, in order.
func (c *cursor) copyEnds() (ends []checkpoint) {
	for _, known := range c.Copies {
		ends = append(ends, checkpoint{known.Length, known.Sum})
	}
	slices.SortFunc(ends, func(a, b checkpoint) int { return cmp.Compare(a.offset, b.offset) })
	return ends
}

// matchByTail is for a cursor from version 1 of the state, which knows only the
// bytes at the two ends of what it passed. It gets its first checkpoint here.
func (c content) matchByTail(w *walk, cur *cursor) prefixMatch {
	switch err := w.to(cur.Offset); {
	case err != nil && !errors.Is(err, io.EOF):
		return prefixMatch{like: undecided, err: err}
	case w.at.offset < cur.Offset || xxh3.Hash(w.last) != cur.Tail:
		return prefixMatch{like: different}
	case !c.packed && w.textEnd < cur.Offset: // version 1 passed zeros that the writer had yet to fill
		end := w.textEnd
		text, _ := c.open() // a plain file's cannot fail
		w = &walk{from: text}
		if err := w.to(end); err != nil {
			return prefixMatch{like: undecided, err: err}
		}
	}
	p := prefixMatch{like: same, before: w.last, rest: w.from}
	if w.at.offset > 0 {
		p.sent = checkpoints{w.at}
	}
	return p
}

// walk reads a text from its start, and sums it.
type walk struct {
	from unpacked
	at   checkpoint
	last []byte // up to tailBytes before at
	// textEnd follows the last byte that was not zero, and lineEnd the last newline.
	textEnd, lineEnd int64
	buffer           []byte
}

// to reads up to an offset. It returns an error only if it stops short.
func (w *walk) to(offset int64) error {
	for w.at.offset < offset {
		want := int(min(offset-w.at.offset, compareBytes))
		w.buffer = slices.Grow(w.buffer[:0], want)[:want]
		n, err := w.from.Read(w.buffer)
		data := w.buffer[:n]
		if text := trimZeros(data); len(text) > 0 {
			w.textEnd = w.at.offset + int64(len(text))
		}
		if i := bytes.LastIndexByte(data, '\n'); i >= 0 {
			w.lineEnd = w.at.offset + int64(i) + 1
		}
		w.at, w.last = w.at.after(data), keepLast(w.last, data, tailBytes)
		if err != nil && w.at.offset < offset {
			return err
		}
	}
	return nil
}

// moveTo puts a cursor at the end of what a prefix match has shown to be sent.
func (c *cursor) moveTo(p prefixMatch) {
	if p.like != same {
		c.Finished, c.Piece, c.Unended = 0, 0, false
	}
	c.Checkpoints, c.Offset, c.Tail = p.sent, p.sent.last().offset, 0
}

// clockGrain is the coarsest step of a file system's times.
const clockGrain = 2 * time.Second

// versionOf returns a number that any later change to a file will alter, or 0
// if the file changed too lately for that.
func versionOf(info fs.FileInfo, taken time.Time) int64 {
	if changed := changeOf(info); taken.Sub(changed) > clockGrain {
		return changed.UnixNano()
	}
	return 0
}

// isCheckedAt reports whether a cursor's file has not changed since it was last compared with the checkpoints.
func (c *cursor) isCheckedAt(info fs.FileInfo) bool {
	return c.Checked != 0 && c.Checked == changeOf(info).UnixNano()
}

// audit reads an open file again, a part at each scan, for as long as the file
// changes. That finds a rewriting which left alone the bytes that each read checks.
type audit struct {
	at, goal checkpoint
	version  int64 // of the file, when the audit began
}

// audit reads up to budget bytes, and reports false if the file is not what was sent.
func (f *file) audit(budget int64, looked time.Time) bool {
	if f.packed || f.remnant || f.isCheckedAt(f.info) {
		return true
	}
	a := &f.auditing
	if a.at.offset == 0 {
		a.goal, a.version = f.Checkpoints.last(), versionOf(f.info, looked)
	}
	w := walk{from: f.plainFrom(a.at.offset), at: a.at}
	err := w.to(a.at.offset + min(a.goal.offset-a.at.offset, budget))
	if err != nil || w.at.offset < a.goal.offset {
		a.at = w.at
		return !errors.Is(err, io.EOF)
	}
	a.at = checkpoint{}
	if w.at == a.goal {
		f.Checked = a.version
	}
	return w.at == a.goal
}
