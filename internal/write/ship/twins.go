package ship

import (
	"regexp"
	"slices"
)

// worker-1 may be what rotation made of worker, or the log of a second worker
// that says the same. If the user named both, its name does not make it a copy.

var (
	// instanceSuffix is a number that is too short to be a date, perhaps before an extension.
	instanceSuffix = regexp.MustCompile(`[._-]\d{1,7}(\.[A-Za-z]+)?$`)
	// extensionAndNumber ends a name such as app.log.1, which programs leave to rotation.
	extensionAndNumber = regexp.MustCompile(`[^/]\.[A-Za-z]+\.\d+$`)
)

// isNumberedBeside reports whether a is asked for by a numbered name, other than a cursor's.
func (a *openedFile) isNumberedBeside(c *cursor) bool {
	return a.named != "" && !a.inPlaceOf(c) && a.path != string(c.At) &&
		(!isArchive(filename(a.path)) || a.isNamedAfter(c)) && instanceSuffix.MatchString(withoutCompression(a.path))
}

// wasLog reports whether text has been sent under a's name, and never moved on from there, not even into an archive.
func (t *tracker) wasLog(a *openedFile) bool {
	return slices.ContainsFunc(t.cursors(), func(c *cursor) bool { return c.Path == a.named && string(c.At) == a.path && c.heirBorn == 0 })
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
