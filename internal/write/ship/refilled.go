package ship

import "slices"

// A log that is copied and truncated, and gets the same lines again before ship looks, seems only to have grown.
// Its generation then passes for a lasting copy. Once the log is known to be truncated, such copies are sent.

// mayBeRefilled reports whether a log that rotation truncates may have lost a's text unseen, and been given the same again.
// Its cursor has then passed those lines once for two generations, so sending a makes up for it.
func (t *tracker) mayBeRefilled(a *arrival, source *file, length int64) bool {
	w := t.watches.byPath[source.Path]
	return w != nil && w.Truncated && t.mayBeSaidAgain(a, length)
}

// isRecordedCopy reports whether a was found to be a copy of an open file's text, and nothing since has put that in doubt.
func (t *tracker) isRecordedCopy(a *arrival, source *file) bool {
	i := slices.IndexFunc(source.Copies, func(known copied) bool { return known.fileID == a.id() })
	if i < 0 || t.hasOutgrownRecord(a, source) {
		return false
	}
	fromLog := !source.Rotated || a.born < source.Born
	return !fromLog || !t.mayBeRefilled(a, source, source.Copies[i].Length)
}

// showsTruncation reports whether a copy of a log's start is shorter than the log had been before it was made.
func (t *tracker) showsTruncation(a *arrival, source *file, length int64) bool {
	w, made := t.watches.byPath[source.Path], a.info.ModTime().UnixNano()
	compressedLater := a.file.packed && made > a.born // and so has lost the time of the copying
	if w == nil || w.Truncated || source.Rotated || a.born == 0 || compressedLater || !t.mayBeSaidAgain(a, length) {
		return false
	}
	return source.Paused != 0 && source.Paused < made && source.End > length ||
		slices.ContainsFunc(source.Copies, func(known copied) bool {
			return known.fileID != a.id() && known.Born < a.born && known.Born < made && known.Length > length
		})
}

// mayBeSaidAgain reports whether a crash loop could repeat the start of a generation.
func (t *tracker) mayBeSaidAgain(a *arrival, length int64) bool {
	return !isBackup(a.path) && length < longBytes && t.timedLines(a, length) == 0
}

// noteTruncated records that a cursor's log is truncated, so that its copies are judged again.
func (t *tracker) noteTruncated(c *cursor) {
	if w := t.watches.byPath[c.Path]; w != nil && !w.Truncated {
		w.Truncated, t.moving[c.Family], t.batch.dirty = true, true, true
		clear(t.dismissed)
	}
}
