package ship

import (
	"bytes"
	"cmp"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

const (
	// writerPatience is how long after its last write a file that a program has
	// open is expected to get the rest of its last line.
	writerPatience = time.Hour
	// scriptPatience is the same for a followed log that nobody has open. A script opens its log for each write.
	scriptPatience = 30 * time.Second
	// blockBytes divides the size of a file whose writer flushes only full buffers.
	blockBytes = 1024
)

// deliverLast delivers the text at the end of a file that is quiet. A last line with no newline may belong to
// the event before it, so that waits for it, unless the wait would be long.
func (t *tracker) deliverLast(f *file, work []byte) error {
	flush := parse.Quiet
	if !bytes.HasSuffix(bytes.TrimRight(work, "\x00"), []byte("\n")) { // Wide text pads its newline.
		flush = parse.More
	}
	if err := f.deliver(t.batch, work, flush); err != nil || f.held+len(f.Cuts) == 0 {
		return err
	}
	soon, err := t.endText(f)
	if err != nil || soon || flush == parse.Quiet || f.held == 0 {
		return err
	}
	return f.deliver(t.batch, f.window, parse.Quiet)
}

// endText deals with what is held at a file's end: a line with no newline, or the first cuts of
// a container's line. It is sent if no more of it will come. soon says that this will be known within seconds.
func (t *tracker) endText(f *file) (soon bool, _ error) {
	if t.passCutsOn(f) {
		return false, nil
	}
	torn := f.endsInsideLine() && t.mayBeTorn(f)
	if torn {
		t.noteTorn(f)
	}
	followed := t.follow && !f.rotated && !f.Packed
	if followed && (time.Since(f.info.ModTime()).Abs() < f.reopenPatience() || f.mayBeWritten(true)) {
		return false, nil
	}
	silence := time.Since(f.lastData)
	if followed {
		silence = max(silence, time.Since(f.info.ModTime()))
	}
	if t.follow && silence <= staleAfter {
		return !deleted(f.info), nil
	}
	// A deleted file, which the next run cannot open, waits only for as long as this one keeps it.
	last := deleted(f.info) && (!t.follow || time.Since(f.lastData) > deletedGrace)
	if !last && !f.Packed && f.mayBeWritten(false) {
		f.waiting = cmp.Or(f.waiting, time.Now())
		if !t.follow && time.Since(f.waiting) < 2*quietAfter && time.Since(f.info.ModTime()) < 2*quietAfter {
			t.undecided = true
			return true, nil
		}
		return false, nil
	}
	if t.keepCuts(f) {
		return false, nil
	}
	if torn {
		t.report.notice("%s ends inside a line, whose rest may start the truncated log: sending each part by itself, with %s=true", f.path, parse.CutField)
	}
	return false, f.deliver(t.batch, f.window, parse.End)
}

// reopenPatience is how long a program that has closed a log may take to come back for what is held at its end.
func (f *file) reopenPatience() time.Duration {
	last := f.window[bytes.LastIndexByte(f.window, '\n')+1:]
	switch {
	case !f.endsInsideLine(): // the first cuts of a container's line
		return writerPatience
	case string(last) == "}", string(last) == "]": // the end of an indented document, which must stay with the rest
		return 0
	}
	return scriptPatience
}

// mayBeWritten reports whether more of a file is to be expected. Where the system does not say
// if it has a writer, one is assumed if the caller can wait, the file changes, or it ends at a block.
func (f *file) mayBeWritten(canWait bool) bool {
	has, known := f.handle.hasWriter()
	was := f.info
	if f.stat() != nil || !unchanged(was, f.info) {
		return true
	}
	age := time.Since(f.info.ModTime()).Abs()
	if !known && !canWait && f.info.Size()%blockBytes != 0 {
		return age < quietAfter
	}
	return has && age < writerPatience
}

// passCutsOn moves the cuts of a container's line that a rotation interrupted to
// the start of the next generation. Both cursors change in one commit.
func (t *tracker) passCutsOn(f *file) bool {
	next := t.unreadSuccessor(f)
	if next == nil || f.endsInsideLine() || !t.areInOrder(f.Log) {
		return false
	}
	next.Cuts, t.batch.dirty = slices.Concat(f.takeCuts(), next.Cuts), true
	return true
}

// endsInsideLine reports whether a file holds back text that has no newline.
func (f *file) endsInsideLine() bool { return f.held > 0 && !bytes.HasSuffix(f.window, []byte("\n")) }

// unreadSuccessor returns the first generation after a file that has text, if something can still be put before that.
// Where a copied directory has left that text in two files, it is the one that is read from its start.
func (t *tracker) unreadSuccessor(f *file) *file {
	if f.isLive() && !f.Packed {
		return nil
	}
	var first *file
	for _, next := range t.files[slices.Index(t.files, f)+1:] {
		if next.Log != f.Log || len(next.Head) == 0 || next.position() > 0 && next.mirrors(f) {
			continue
		}
		first = cmp.Or(first, next)
		if (next == first || next.mirrors(first)) && next.position() == 0 && !next.remnant {
			return next
		}
	}
	return nil
}

// mirrors reports whether two files start alike, and are in different directories.
func (f *file) mirrors(other *file) bool {
	return filepath.Dir(string(f.At)) != filepath.Dir(string(other.At)) && headsAgree(f.Head, other.Head)
}

// areInOrder reports whether a log's generations are surely read as they were written. That is
// in doubt if a compressor has given one of them a new time, and their names show another order.
func (t *tracker) areInOrder(log filename) bool {
	rotated := slices.DeleteFunc(slices.Clone(t.files), func(f *file) bool { return f.Log != log || f.isLive() || deleted(f.info) })
	return !slices.ContainsFunc(rotated, (*file).isRestamped) ||
		slices.IsSortedFunc(rotated, func(a, b *file) int { return olderName(a.path, b.path, log) })
}

// mayBeTorn reports whether a file was made from its log by copying, so that the log may go on with its last line.
// The parts are never joined: a buffer that is flushed between the copy and the truncation is lost without a trace.
func (t *tracker) mayBeTorn(f *file) bool {
	i := slices.IndexFunc(t.files, func(live *file) bool { return live != f && live.Log == f.Log && live.isLive() })
	if i < 0 || unitOf(encodingOf(f.encoding, f.Head, f.marked)) > 1 {
		return false
	}
	live := t.files[i]
	return min(f.Born, f.info.ModTime().UnixNano()) > live.Born
}

// reopenLine goes back to the start of a last line that was sent with no newline
// and has now grown, so that it is stored whole. It reports whether it did.
func (t *tracker) reopenLine(f *file, unread []byte) bool {
	if !f.Unended || len(unread) == 0 {
		return false
	}
	f.Unended = false
	if unread[0] == '\n' || unread[0] == '\r' || f.remnant {
		return false
	}
	earlier := f.Checkpoints[:len(f.Checkpoints)-1]
	before, _, err := f.span(earlier.last().offset, tailBytes)
	if err != nil {
		return false
	}
	t.report.notice("the last line of %s was sent before it was finished: sending it again, whole", f.path)
	f.moveTo(prefixMatch{like: shorter, sent: earlier})
	f.window, f.held, f.auditing, f.text, f.opened = before, 0, audit{}, nil, nil
	t.batch.dirty = true
	return true
}
