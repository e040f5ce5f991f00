package ship

import (
	"regexp"
	"slices"
	"time"
)

// worker-1 may be what rotation made of worker, or the log of a second worker
// that says the same. If the user named both, its name does not make it a copy.

var (
	// instanceSuffix is a number that is too short to be a date, perhaps before an extension.
	instanceSuffix = regexp.MustCompile(`[._-]\d{1,7}(\.[A-Za-z]+)?$`)
	// instanceName has such a number after a sign that logrotate does not use for one, as in worker-1 and worker_2.log.
	instanceName = regexp.MustCompile(`^(.*)[_-]\d{1,5}(\.[A-Za-z]+)?$`)
	// extensionAndNumber ends a name such as app.log.1, which programs leave to rotation.
	extensionAndNumber = regexp.MustCompile(`[^/]\.[A-Za-z]+\.\d+$`)
)

// isNumberedBeside reports whether a is asked for by a numbered name, other than a cursor's.
func (a *openedFile) isNumberedBeside(c *cursor) bool {
	return a.named != "" && !a.inPlaceOf(c) && a.path != string(c.At) &&
		(!isArchive(filename(a.path)) || a.isNamedAfter(c)) && instanceSuffix.MatchString(withoutCompression(a.path))
}

// isNumberedLog reports whether a is asked for by a name that a program might write to, such as worker-1.
func (a *openedFile) isNumberedLog() bool {
	return a.named != "" && !a.shaped && instanceSuffix.MatchString(a.path) && !extensionAndNumber.MatchString(a.path)
}

// wasLog reports whether text has been sent under a's name, and never moved on from there, not even into an archive.
func (t *tracker) wasLog(a *openedFile) bool {
	return slices.ContainsFunc(t.cursors(), func(c *cursor) bool { return c.Path == a.named && string(c.At) == a.path && c.heirBorn == 0 })
}

// mayBeTwinOf reports whether a file that repeats the start of an open one may be a log of its own.
// A copy that rotation is making loses nothing by that, since its source is soon truncated.
func (t *tracker) mayBeTwinOf(a *openedFile, source *file, length int64) bool {
	if a.named != "" && a.isNamedAfter(source.cursor) && !isBackup(a.path) {
		return true
	}
	if !a.isNumberedBeside(source.cursor) {
		return false
	}
	if t.wasLog(a) {
		return true
	}
	// A short date makes such a name too, but no twin has a line that its neighbour wrote before it began.
	if !a.shaped && instanceName.ReplaceAllString(a.path, "$1$2") == string(source.Log) {
		return !slices.ContainsFunc(t.linesBefore(a, length, a.born-int64(time.Second)), source.wasBornBy)
	}
	return (!extensionAndNumber.MatchString(a.path) || a.grewSlowly()) && t.timedLines(a, length) == 0
}

// slowestCopy is fewer bytes a second than any disk copies.
const slowestCopy = 256 << 10

// grewSlowly reports whether a was written to for longer than making a copy takes.
func (a *openedFile) grewSlowly() bool {
	copying := copyPatience + time.Duration(a.info.Size()/slowestCopy)*time.Second
	return a.born != 0 && a.info.ModTime().Sub(time.Unix(0, a.born)) > copying
}

// hasOutgrownRecord reports whether a file that passed for a copy of an open one has since behaved as a log does.
func (t *tracker) hasOutgrownRecord(a *openedFile, source *file) bool {
	return a.isNumberedBeside(source.cursor) && !a.file.packed && a.grewSlowly() && t.timedLines(a, a.info.Size()) == 0
}

// mayEcho reports whether a file with the text that a cursor's file has lost may be
// a log of its own, which now says what its neighbour said before.
func (t *tracker) mayEcho(a *openedFile, c *cursor) bool {
	if !a.isNumberedBeside(c) || extensionAndNumber.MatchString(withoutCompression(a.path)) || a.isRecordedIn(c) || !t.wasLog(a) {
		return false
	}
	writtenSince := c.Ended != 0 && a.info.ModTime().UnixNano() > c.Ended
	if writtenSince || c.Offset > 0 && t.timedLines(a, c.Offset) == 0 {
		a.repeats = max(a.repeats, min(c.Offset, a.info.Size()))
		return true
	}
	return false
}
