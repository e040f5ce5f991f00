package ship

import "slices"

// An archive may be made of files that stay, and that have unread lines. Its cursor skips only text that
// has been sent, so those files go first. Each holds it up only until it has nothing more to give, or has passed the member's length.

// memberSource is an open file that an archive's member may have been made from.
type memberSource struct {
	file *file
	// length is the member's, and pauses what the file's were when that was measured.
	length int64
	pauses int
}

// mayLeaveStartTo reports whether a file's cursor may pass its first lines unsent, since another file has them too.
// An archive that has not begun would take that for proof that its member is sent.
func (f *file) mayLeaveStartTo(other *file) bool {
	return other.cursor != nil && other.Offset > 0 || !other.isTar() || f.isTar()
}

// sourcesOf returns the open files that may have yet to send a member's text. Only dated text could then be skipped.
func (t *tracker) sourcesOf(member *openedFile, length int64) (sources []memberSource) {
	for _, f := range t.files {
		isUnread := f.packed && f.Finished == 0 || !f.packed && f.info.Size() > f.Offset
		if isUnread && f.Offset < length && !f.remnant && !f.InTar && len(f.Head) > 0 && headsAgree(member.head, f.Head) && t.isDated(member, f.cursor, length) {
			sources = append(sources, memberSource{f, length, f.pauses})
		}
	}
	return sources
}

// awaitSources reports whether an archive may be read. Once its members' sources have been, it is judged again.
func (t *tracker) awaitSources(f *file) bool {
	if len(f.plan.sources) == 0 {
		return true
	}
	if slices.ContainsFunc(f.plan.sources, func(s memberSource) bool {
		return s.file.pauses == s.pauses && s.file.Offset < s.length && slices.Contains(t.files, s.file)
	}) {
		return false
	}
	f.plan = tarPlan{}
	isReady := t.planTar(f)
	f.plan.sources = nil
	return isReady
}
