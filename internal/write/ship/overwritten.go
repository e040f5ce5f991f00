package ship

import "slices"

// madeAt returns when a's text may have been copied from a cursor's file, or 0
// if that is not known. That is a's birth, unless a is older than the cursor's
// file and has been overwritten since: "cp" and ">" keep their target's inode.
//
// A late time of modification is no sign of that, since a program may go on
// writing to a generation that has been renamed. So the file must be named as the log's
// copy, and have been seen with other text or share lines that carry their own times.
// A file that the user named may be a log of its own, which a job has rewritten with the same text.
func (t *tracker) madeAt(a *openedFile, c *cursor) int64 {
	modified := a.info.ModTime().UnixNano()
	if a.born == 0 || a.born >= c.Born || modified <= c.Born || t.kinship(a, c) != likely {
		return a.born
	}
	if (a.named == "" || isBackup(a.path)) && headsAgree(a.head, c.Head) && t.spansLifeOf(a, c, int64(min(len(a.head), len(c.Head)))) {
		return modified
	}
	if a.named != "" {
		return a.born
	}
	if t.heldOtherText(a) || modified > c.Seen && headsAgree(a.head, c.Head) && t.timedLines(a, int64(min(len(a.head), len(c.Head)))) > 0 {
		return modified
	}
	return a.born
}

// spansLifeOf reports whether a's lines before an offset have two different times from the life of a cursor's file.
// Lines like those are written once: no banner has them, and no crash loop says them again.
func (t *tracker) spansLifeOf(a *openedFile, c *cursor, offset int64) bool {
	lines, _ := t.lineTimes(a, offset)
	first := slices.IndexFunc(lines, c.wasBornBy)
	return first >= 0 && lines[len(lines)-1].time > lines[first].time
}

// heldOtherText reports whether a has lost the text that was read from it, or has served as a copy before.
func (t *tracker) heldOtherText(a *openedFile) bool {
	return slices.ContainsFunc(t.idle, func(c *cursor) bool { return c.Replaced && a.hasInodeOf(c) || a.isRecordedIn(c) }) ||
		slices.ContainsFunc(t.files, func(f *file) bool { return a.isRecordedIn(f.cursor) })
}
