package ship

import (
	"os"
	"slices"
)

// A plain file beside its archive was unpacked from it, or is the next generation, renamed
// onto the same name. No renamed file is born after its own last write, or after the log
// that followed it. Without one of those signs, the file is sent.

// isUnpackedFrom reports whether a is what decompressing an open file has made.
func (t *tracker) isUnpackedFrom(a *openedFile, source *file) bool {
	beside, keptTime := a.path == withoutCompression(string(source.At)), a.keptTimeOf(source.cursor)
	switch {
	case !source.Packed, a.file.packed:
		return false
	case a.born == 0:
		return beside && keptTime
	case a.born <= source.Born:
		return false
	case beside:
		// A program that starts again, or the next copy and truncation, makes such a file too.
		if !keptTime && !t.isNoTruncatedText(a, source) && t.timedLines(a, a.info.Size()) == 0 {
			if headsAgree(a.head, source.Head) {
				a.repeats = max(a.repeats, int64(min(len(a.head), len(source.Head))))
			}
			return false
		}
		return a.original() || t.isNoRenamedLog(a, nil)
	}
	return keptTime && a.born > source.Modified && a.info.ModTime().Nanosecond() != 0
}

// isNoTruncatedText reports whether a has a generation's name, and its log cannot have been copied to it and truncated:
// the log has other text from before a's birth, or was begun anew after the archive's last line, as renaming leaves it.
func (t *tracker) isNoTruncatedText(a *openedFile, archive *file) bool {
	return a.derived && !a.inTransit && !a.isNumberedLog() && slices.ContainsFunc(t.files, func(f *file) bool {
		if f.rotated || f.At != a.log || f.Born >= a.born || len(f.Head) > 0 && headsAgree(a.head, f.Head) {
			return false
		}
		w := t.watches.byPath[f.Path]
		return f.Modified < a.born || f.End > 0 && f.Paused != 0 && f.Paused < a.born || f.Born >= archive.Modified && w != nil && !w.Truncated
	})
}

// isNoRenamedLog reports whether a was born too late to have been written under its log's name.
func (t *tracker) isNoRenamedLog(a *openedFile, rivals []*openedFile) bool {
	return a.born > a.info.ModTime().UnixNano() ||
		slices.ContainsFunc(rivals, func(b *openedFile) bool { return b.path == string(a.log) && b.born < a.born }) ||
		slices.ContainsFunc(t.files, func(f *file) bool { return !f.rotated && f.At == a.log && f.Born < a.born })
}

// beingUnpacked holds back a file that was unpacked beside its archive, or has its time, until the archive has its cursor.
func (t *tracker) beingUnpacked(a *openedFile, rivals []*openedFile) verdict {
	isSource := func(b *openedFile) bool {
		if b == nil || !b.file.packed || b.born >= a.born || !headsAgree(a.head, b.head) {
			return false
		}
		modified := a.info.ModTime()
		keptTime := a.log == b.log && modified.Equal(b.info.ModTime()) && modified.Nanosecond() != 0 && a.born > modified.UnixNano()
		if withoutCompression(b.path) != a.path && !keptTime {
			return false
		}
		info, err := os.Stat(b.path) // an heir may have been renamed since it was seen
		return err == nil && os.SameFile(info, b.info)
	}
	if a.file.packed || a.original() || len(a.head) == 0 {
		return pass
	}
	awaited := slices.ContainsFunc(t.files, func(f *file) bool { return isSource(f.heir) })
	switch {
	case !awaited && !slices.ContainsFunc(rivals, isSource):
		return pass
	case !t.isNoRenamedLog(a, rivals):
		a.repeats = int64(len(a.head))
		return pass
	case awaited:
		return dismiss // until the deleted file's cursor falls idle
	}
	t.undecided = true
	return revisit
}
