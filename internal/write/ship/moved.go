package ship

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A log's directory may be copied, and the copy put in its place by a rename or
// a link, while the old one is kept. A program may still write to either file,
// so each gets a cursor. A new directory with a new run's equal text looks much
// the same, so the copy must have the old time of modification, or else
// share lines that carry their own times and be older than the change of places.

// byMovedDirectory gives a copy a cursor of its own, past what it shares with an open file that had its name.
func (t *tracker) byMovedDirectory(a *arrival) verdict {
	for _, old := range slices.Backward(t.files) {
		c := old.cursor
		if !old.rotated || old.remnant || deleted(old.info) || c.Path != a.named && c.Path != a.owner ||
			filepath.Base(string(c.At)) != filepath.Base(a.path) || len(a.head) == 0 || len(c.Head) == 0 || !headsAgree(a.head, c.Head) || a.born < c.Born {
			continue
		}
		if !a.keptTimeOf(c) && (!a.wasPutInPlace(c.Path) || t.timedLines(a, max(c.Offset, int64(len(c.Head)))) == 0) {
			a.repeats = max(a.repeats, min(c.Offset, a.info.Size()))
			continue
		}
		p := a.file.compare(a.head, c)
		if p.like == undecided {
			return t.postpone(a, p.err)
		}
		if p.like == same && old.hasMoreToSend() {
			t.undecided = true
			return revisit
		}
		shared := p.sent.last().offset
		if shared == 0 || p.like == different && t.timedLines(a, shared) < manyLines {
			a.repeats = max(a.repeats, shared)
			continue
		}
		if p.like != same && (p.doubtful || p.like == different) {
			t.report.notice("%s is a copy of the file that had its name as far as byte %d. The rest is sent, and may repeat lines", a.path, shared)
		}
		p.sent = slices.Clone(p.sent)
		a.resume(&cursor{Path: c.Path, Log: a.log, Family: a.family, Seen: c.Seen, Carry: c.Carry, Unended: c.Unended}, p)
		// Nothing that is made from now on is the old file's heir.
		c.Rotated, c.Ended = true, time.Now().UnixNano()
		return taken
	}
	return pass
}

// hasMoreToSend reports whether a file has text that will soon pass its cursor.
func (f *file) hasMoreToSend() bool {
	if f.packed {
		return f.opened == nil || f.text != nil
	}
	end, err := f.textEnd(f.position(), f.info.Size())
	return err == nil && end > f.position() && !isWide(f.Head) || f.held > 0 && time.Since(f.lastData) < 2*quietAfter
}

// wasPutInPlace reports whether a directory or link on the way to a name was renamed or made after a was born.
func (a *arrival) wasPutInPlace(name filename) bool {
	for dir := filepath.Dir(string(name)); dir != filepath.Dir(dir) && a.born != 0; dir = filepath.Dir(dir) {
		info, err := os.Lstat(dir)
		if err != nil {
			return false
		}
		// A directory's two times move together when its entries change, but not when it is renamed.
		if changed := changeOf(info); changed.UnixNano() > a.born && (info.Mode()&fs.ModeSymlink != 0 || changed.After(info.ModTime())) {
			return true
		}
	}
	return false
}
