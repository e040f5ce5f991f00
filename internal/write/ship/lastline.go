package ship

import (
	"bytes"
	"cmp"
	"os"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

const (
	// writerPatience is how long after its last write a file that a program has
	// open is expected to get the rest of its last line.
	writerPatience = time.Hour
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
	if t.follow && !f.rotated && !f.Packed {
		return false, nil
	}
	if t.follow && time.Since(f.lastData) <= staleAfter {
		return !deleted(f.info), nil
	}
	// A deleted file, which the next run cannot open, waits only for as long as this one keeps it.
	last := deleted(f.info) && (!t.follow || time.Since(f.lastData) > deletedGrace)
	if !last && (!f.Packed && f.mayBeWritten() || t.awaitsSuccessor(f)) {
		f.waiting = cmp.Or(f.waiting, time.Now())
		if !t.follow && time.Since(f.waiting) < 2*quietAfter && time.Since(f.info.ModTime()) < 2*quietAfter {
			t.undecided = true
			return true, nil
		}
		if !t.follow && !f.toldWaiting {
			f.toldWaiting = true
			t.report.notice("the last line of %s is still being written, and waits for the next run", f.path)
		}
		return false, nil
	}
	if f.endsInsideLine() && t.mayBeTorn(f) && t.generationAfter(f) != nil {
		t.report.notice("%s ends inside a line, and nothing shows that the log goes on with the rest: sending that part by itself", f.path)
	}
	return false, f.deliver(t.batch, f.window, parse.End)
}

// mayBeWritten reports whether more of a file is to be expected. Where the system
// does not say if it has a writer, that is while it changes, or ends at a block.
func (f *file) mayBeWritten() bool {
	has, known := true, false
	_ = f.handle.use(func(open *os.File) error { has, known = hasWriter(open); return nil }) // a failure leaves it unknown
	was := f.info
	if f.stat() != nil || !unchanged(was, f.info) {
		return true
	}
	age := time.Since(f.info.ModTime()).Abs()
	if !known && f.info.Size()%blockBytes != 0 {
		return age < quietAfter
	}
	return has && age < writerPatience
}

// passCutsOn moves the start of a line that a rotation interrupted to the start
// of the next generation. Both cursors change in one commit.
func (t *tracker) passCutsOn(f *file) bool {
	next := t.unreadSuccessor(f)
	if next == nil || !t.areInOrder(f.Log) || f.endsInsideLine() && !t.goesOnIn(f, next) {
		return false
	}
	held := tail(f.window, f.held)
	next.Cuts, f.Cuts = slices.Concat(f.Cuts, held, next.Cuts), nil
	f.pass(held, true)
	f.keep(f.window, len(f.window))
	t.batch.dirty = true
	return true
}

// endsInsideLine reports whether a file holds back text that has no newline.
func (f *file) endsInsideLine() bool { return f.held > 0 && !bytes.HasSuffix(f.window, []byte("\n")) }

// generationAfter returns the first generation after a file that has text, or nil.
func (t *tracker) generationAfter(f *file) *file {
	if f.isLive() && !f.Packed {
		return nil
	}
	for _, next := range t.files[slices.Index(t.files, f)+1:] {
		if next.Log == f.Log && len(next.Head) > 0 {
			return next
		}
	}
	return nil
}

// unreadSuccessor is generationAfter, if something can still be put before its text.
func (t *tracker) unreadSuccessor(f *file) *file {
	if next := t.generationAfter(f); next != nil && next.position() == 0 && !next.remnant {
		return next
	}
	return nil
}

// areInOrder reports whether a log's generations are surely read as they were written. That is
// in doubt if a compressor has given one of them a new time, and their names show another order.
func (t *tracker) areInOrder(log filename) bool {
	rotated := slices.DeleteFunc(slices.Clone(t.files), func(f *file) bool { return f.Log != log || f.isLive() || deleted(f.info) })
	return !slices.ContainsFunc(rotated, (*file).isRestamped) ||
		slices.IsSortedFunc(rotated, func(a, b *file) int { return olderName(a.path, b.path, log) })
}

// liveFileOf returns the file under the name of the log that f was rotated from, or nil.
func (t *tracker) liveFileOf(f *file) *file {
	if i := slices.IndexFunc(t.files, func(live *file) bool { return live != f && live.Log == f.Log && live.isLive() }); i >= 0 {
		return t.files[i]
	}
	return nil
}

// awaitsSuccessor reports whether the rest of a rotated file's last line may yet be the first text of its emptied log.
func (t *tracker) awaitsSuccessor(f *file) bool {
	live := t.liveFileOf(f)
	return live != nil && len(live.Head) == 0 && t.generationAfter(f) == nil && (!f.endsInsideLine() || t.mayBeTorn(f)) && live.mayBeWritten()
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
	earlier := f.Marks[:len(f.Marks)-1]
	before, _, err := f.span(earlier.last().offset, tailBytes)
	if err != nil {
		return false
	}
	t.report.notice("the last line of %s was sent before it was finished: sending it again, whole", f.path)
	f.moveTo(proof{like: shorter, sent: earlier})
	f.window, f.held, f.auditing, f.text, f.opened = before, 0, audit{}, nil, nil
	t.batch.dirty = true
	return true
}
