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
	if a.named != "" || a.born == 0 || a.born >= c.Born || modified <= c.Born || t.kinship(a, c) != likely {
		return a.born
	}
	if t.heldOtherText(a) || modified > c.Seen && headsAgree(a.head, c.Head) && t.timedLines(a, int64(min(len(a.head), len(c.Head)))) > 0 {
		return modified
	}
	return a.born
}

// heldOtherText reports whether a has lost the text that was read from it, or has served as a copy before.
func (t *tracker) heldOtherText(a *openedFile) bool {
	return slices.ContainsFunc(t.idle, func(c *cursor) bool { return c.Replaced && a.hasInodeOf(c) || a.isRecordedIn(c) }) ||
		slices.ContainsFunc(t.files, func(f *file) bool { return a.isRecordedIn(f.cursor) })
}
