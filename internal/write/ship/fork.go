package ship

import (
	"bytes"
	"cmp"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// The files of a directory that has replaced another may be copies of the old ones, or the logs of a new
// release that starts with the same banner. Equal text cannot tell which, and only some times can.
// A copy and its source are two logs from then on, and each has a cursor.

// fork puts a file's new cursor past the text that it was copied with, if an open file has that text:
// its source in a directory that was replaced, or an earlier copy that is dated.
func (t *tracker) fork(a *openedFile) {
	var source *file
	var length, equal int64
	isTar := a.file.isTar()
	for _, old := range t.files {
		if old.remnant || deleted(old.info) || old.InTar != isTar {
			continue
		}
		if t.mayCopy(a, old.cursor) && old.isAllIn(a.file) { // It is a later copy of the same file.
			if shared := a.file.sharedWith(old.content); !t.isDatedCopy(a, old.cursor, shared) {
				a.repeats = max(a.repeats, shared)
			} else if shared > length {
				source, length, equal = old, shared, shared
			}
		}
		if !old.rotated || t.watches.isInOldDirectory(old.At) || old.Path != a.named && old.Path != a.owner && (!a.shaped || a.log != t.successorOf(old.cursor)) {
			continue
		}
		namesake := filepath.Base(string(old.At)) == filepath.Base(a.path)
		if !namesake && filepath.Dir(string(old.At)) == filepath.Dir(a.path) {
			continue
		}
		shared := a.file.sharedWith(old.content)
		if n := t.copiedLength(a, old, shared); n > length {
			source, length, equal = old, n, shared
		} else if namesake || shared >= old.Offset {
			a.repeats = max(a.repeats, shared)
		}
		old.away = old.away && !namesake
	}
	if source == nil {
		return
	}
	a.repeats = max(a.repeats, equal)
	text, err := a.file.open()
	w := walk{from: text}
	if err != nil || w.to(min(length, source.Offset)) != nil || source.matchPrefix(source.cursor).like != same {
		return
	}
	if length >= source.Offset && w.at != source.Checkpoints.last() { // it has changed since they were compared
		return
	}
	fresh := a.file.cursor
	a.repeats = 0
	if w.at.offset > 0 {
		a.resume(fresh, prefixMatch{like: same, sent: checkpoints{w.at}, before: w.last})
	}
	fresh.Order, fresh.Columns = source.Order, source.Columns
	if length >= source.Offset {
		fresh.Carry, fresh.Unended = source.Carry, source.Unended
	}
	// What both have, and is yet to be read, is read from the copy. Both cursors change in one commit.
	if length > source.Offset && source.skipTo(length) || length == source.Offset && len(source.Cuts) > 0 {
		fresh.Cuts, source.Cuts, source.Unended, source.Piece = source.Cuts, nil, false, 0
	}
	if equal > length {
		t.report.notice("%s is a copy of %s as far as byte %d. The rest is sent, and may repeat lines", a.path, source.At, length)
	}
}

// forkByTimes puts a new cursor past sent lines that only copying can have put into its file, whatever its name: they
// are many, their times are unique, and they were written to another log before the file was born.
// The source keeps its cursor, since its later lines may be in yet another file.
func (t *tracker) forkByTimes(a *openedFile) {
	fresh := a.file.cursor
	if fresh.Offset > 0 || len(fresh.Cuts) > 0 || len(a.head) == 0 || a.born == 0 || a.file.isTar() {
		return
	}
	for _, c := range t.cursors() {
		if c.Offset <= fresh.Offset || c.Log == a.log || c.InTar || len(c.Cuts) > 0 || !headsAgree(a.head, c.Head) || !t.patterns.match(c.Path) || c.Path == fresh.Path || t.mayCopy(a, c) {
			continue
		}
		p := a.file.compare(a.head, c)
		sent := p.sent.last().offset
		if p.like != same && !p.isShorterCopy() || sent <= fresh.Offset {
			continue
		}
		lines, _ := t.lineTimes(a, sent)
		isLate := func(l timedLine) bool { return !l.isBefore(a.born) }
		if current, _ := t.datesOf(a, c, sent); !current || len(lines) < manyLines || a.born < c.Seen || slices.ContainsFunc(lines, isLate) || !t.isUnique(a, sent) {
			continue
		}
		if p.like == same {
			fresh.Carry, fresh.Unended = c.Carry, c.Unended
		}
		a.resume(fresh, p)
		a.repeats = 0
		t.report.notice("skipping the %d bytes of %s that were sent from %s", sent, a.path, c.Path)
	}
}

// successorOf returns the real path that a cursor's log has now, if that is in another directory than the cursor's file.
func (t *tracker) successorOf(c *cursor) (log filename) {
	w := t.watches.byPath[c.Path]
	if w == nil || c.At == "" || filepath.Base(string(w.Log)) != filepath.Base(string(c.Log)) || filepath.Dir(string(w.Log)) == filepath.Dir(string(c.At)) {
		return ""
	}
	return w.Log
}

// replacingDirectories returns the directories in which a listing has found a file that succeeds a cursor's.
func (t *tracker) replacingDirectories(listed []candidate) (dirs []string) {
	fresh := map[filename]bool{}
	for _, c := range listed {
		if c.named != "" && !t.isDismissed(c) {
			fresh[filename(c.path)] = true
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	for _, c := range t.cursors() {
		if log := t.successorOf(c); fresh[log] {
			dirs = append(dirs, filepath.Dir(string(log)))
		}
	}
	return dirs
}

// learnNamesFromCopies learns the names that logs were rotated to in a copy of their directory, before ship saw them there.
// The old files keep their cursors, so none follows the text to such a name.
func (t *tracker) learnNamesFromCopies(opened []*openedFile) {
	if len(opened) == 0 || t.outdated {
		return
	}
	for _, old := range t.files {
		log := t.successorOf(old.cursor)
		if log == "" || old.remnant || len(old.Head) == 0 {
			continue
		}
		dir := filepath.Dir(string(log))
		seenThere := func(c *cursor) bool {
			return c.Log == log && c.Seen > old.Seen && len(c.Head) > 0 && filepath.Dir(string(c.At)) == dir
		}
		for _, a := range opened {
			if len(a.head) == 0 || !headsAgree(a.head, old.Head) || filepath.Dir(a.path) != dir || !a.mayBeRotatedCopyOf(old, log) || slices.ContainsFunc(t.cursors(), seenThere) {
				continue
			}
			if p := a.file.compare(a.head, old.cursor); (p.like == same || p.isShorterCopy()) && t.watches.learn(a.path, log) {
				t.moving[old.Family], t.outdated = true, true
				clear(t.dismissed)
			}
		}
	}
}

// mayBeRotatedCopyOf goes by a's name. One that the old directory has too may be another log's.
func (a *openedFile) mayBeRotatedCopyOf(old *file, log filename) bool {
	namesake := filename(filepath.Join(filepath.Dir(string(old.At)), filepath.Base(a.path)))
	isNew := namesake == old.At || missing(namesake)
	if a.named != "" {
		return isNumbered(a.path, log) && isNew
	}
	return isNumbered(a.path, log) || isNew
}

// copiedLength returns how many of the bytes that a shares with an old file are shown to have been copied from it.
func (t *tracker) copiedLength(a *openedFile, old *file, shared int64) int64 {
	if shared == 0 || a.born == 0 || a.born < old.Born || unitOf(encodingOf(t.encoding, a.head, a.file.marked)) > 1 || old.stat() != nil {
		return 0
	}
	early := t.linesBefore(a, shared, a.born)
	// A banner's date is from before the old file. A line with a time in that file's life was written once.
	stamped := slices.ContainsFunc(early, func(l timedLine) bool { return !l.isBefore(min(old.Born, cmp.Or(old.Seen, old.Born))) })
	// An archive or a fetched log is younger than its lines.
	hasAll := old.Offset > 0 && shared >= old.Offset
	stamped = stamped || hasAll && t.isDated(a, old.cursor, shared)
	untouched := a.info.ModTime().UnixNano() < a.born
	// A file that came with its directory may have been emptied since, and have its banner again.
	whole := untouched || shared == old.info.Size() || hasAll
	// What comes back to a name that has stood empty since ship started, or is long, is judged as if the old file were gone.
	restored := old.away && (t.scanned || old.Offset >= longBytes) && a.inPlaceOf(old.cursor) && hasAll && t.continues(a, old.cursor)
	if !stamped && !restored && !hasKeptTime(a.info, a.born, old.info) && (!whole || !cameWithDirectory(a, old)) {
		return 0
	}
	if untouched || old.info.ModTime().UnixNano() < a.born {
		return shared
	}
	// Both have been written to since, and perhaps with the same lines.
	var length int64
	if old.Paused < a.born && old.Offset == old.End {
		length = min(old.End, shared)
	}
	if len(early) > 0 && t.encoding == nil {
		length = max(length, early[len(early)-1].end)
	}
	return length
}

// cameWithDirectory reports whether a's directory is a copy of an old file's, in which no file has been made since.
func cameWithDirectory(a *openedFile, old *file) bool {
	dir, name := filepath.Split(a.path)
	oldDir, oldName := filepath.Split(string(old.At))
	is, err := os.Stat(dir)
	was, oldErr := os.Stat(oldDir)
	return err == nil && oldErr == nil && !os.SameFile(is, was) && name == oldName && hasKeptTime(is, a.born, was)
}

// hasKeptTime reports whether a file has another's time of modification, which is from before a birth. Tar keeps only whole seconds.
func hasKeptTime(info fs.FileInfo, born int64, from fs.FileInfo) bool {
	is, was := info.ModTime(), from.ModTime()
	return was.UnixNano() < born && (is.Equal(was) || is.Equal(was.Truncate(time.Second)))
}

// sharedWith returns the length of the whole lines with which two texts start.
func (c content) sharedWith(other content) (length int64) {
	ours, err := c.open()
	theirs, otherErr := other.open()
	if err != nil || otherErr != nil {
		return 0
	}
	our, their := make([]byte, compareBytes), make([]byte, compareBytes)
	for at := int64(0); ; at += compareBytes {
		n, _ := io.ReadFull(ours, our) // a failure only makes the result shorter
		m, _ := io.ReadFull(theirs, their)
		equal := 0
		for equal < min(n, m) && our[equal] == their[equal] {
			equal++
		}
		if i := bytes.LastIndexByte(our[:equal], '\n'); i >= 0 {
			length = at + int64(i) + 1
		}
		if equal < compareBytes {
			return length
		}
	}
}
