package ship

import "time"

// A job that overwrites its log with the same words changes only its time, as touch does. Where
// nothing shows which it was, the log is sent again, since a repeat is better than a loss.

// mayBeRewritten reports whether a log that was read to its end has a later time and the same text, which
// one run of a job could have written again: it has not been seen to grow, and has no times. A long one must not be just touched.
func (t *tracker) mayBeRewritten(f *file) bool {
	switch size := f.info.Size(); {
	case !f.isLive(), f.packed, size == 0, size != f.Offset, size != f.End:
		return false
	case size >= longBytes && !f.lastWrite.Equal(f.info.ModTime()):
		return false
	case f.info.ModTime().UnixNano() <= f.Paused, f.Born == 0, f.Born > f.Paused, f.Paused > f.Seen+int64(staleAfter):
		return false
	case f.mayBeWritten(false): // A write sets the time before the size.
		return false
	}
	return t.timedLines(f.asOpenedFile(), f.Offset) == 0
}

func (t *tracker) readAgain(f *file) {
	t.report.notice("%s has been written again with the same text, or touched: sending it again", f.Path)
	f.moveTo(prefixMatch{like: shorter})
	f.window, f.held, f.auditing = nil, 0, audit{}
	f.End, f.Seen, t.batch.dirty = 0, time.Now().UnixNano(), true
}

// noteWrite keeps the evidence that a file's last change was no touch, which sets the time of access too. The next read destroys it.
func (f *file) noteWrite() {
	if modified := f.info.ModTime(); accessOf(f.info).Before(modified) && changeOf(f.info).Equal(modified) {
		f.lastWrite = modified
	}
}
