package ship

import (
	"slices"
	"time"
)

// A program may go on writing to a log that has been deleted, and only a descriptor that is still open can read those lines.

// awaitsWriter reports whether a deleted file that is silent must stay open. Where the system does not say if it has a
// writer, it stays until the program writes to a later file, or for writerPatience, since it may take up room for nothing.
func (t *tracker) awaitsWriter(f *file) bool {
	if f.packed {
		return false
	}
	if has, known := f.handle.hasWriter(); known {
		if has {
			t.report.once("%s has been deleted, but a program still has it open for writing: its lines can be sent only while this run lasts", f.Path)
		}
		return has
	}
	if t.writerHasMovedOn(f) {
		return false
	}
	if time.Since(f.lastData) < writerPatience {
		return true
	}
	t.report.notice("closing a deleted file of %s after an hour of silence: if a program still has it open, its later lines are lost", f.Path)
	return false
}

// writerHasMovedOn reports whether a later file of the same log has been written since f was.
func (t *tracker) writerHasMovedOn(f *file) bool {
	return slices.ContainsFunc(t.files, func(next *file) bool {
		return next != f && next.Log == f.Log && next.isLive() && len(next.Head) > 0 && !next.info.ModTime().Before(f.info.ModTime())
	})
}

// reportLeftWriter fails a run that ends while a program has a deleted log open. A hidden one shows itself by writing there.
func (t *tracker) reportLeftWriter(f *file) {
	if !deleted(f.info) || f.packed {
		return
	}
	has, known := f.handle.hasWriter()
	if !known { // The deletion sets only the time of change, and a write sets both.
		has = changeOf(f.info).Equal(f.info.ModTime()) && !t.writerHasMovedOn(f)
	}
	if has {
		t.report.loss("%s has been deleted, and what its program goes on to write there can no longer be read", f.Path)
	}
}
