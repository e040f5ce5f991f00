package ship

import (
	"cmp"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Undated text never shows that two files are one: a program that crashes at its start
// writes the same lines in every generation of its log. So such a file counts as a copy only
// if its text fits, its source has gone or been truncated, and rotation could have made it:
//
//   - A copy is made after its source is born, and while its source exists.
//   - Rotation copies only the file that is being written. After that, it only
//     renames and compresses, and it never compresses twice to one name. But a
//     generation that is overwritten may first have been copied to the next number.
//   - A cursor goes to one file. A second file with the same text is new.

// copyPatience is how long a file that may be a copy must rest beside its
// source to count as a file of its own. Rotation removes a source at once.
const copyPatience = 5 * time.Second

// maxCopies bounds the lasting copies, such as backups, that a cursor remembers.
const maxCopies = 64

// kinship is what names say about a file being a copy of a cursor's.
type kinship int

const (
	unrelated kinship = iota
	possible
	likely
)

// kinship compares names. Dated files such as app-20270105.log share a family,
// and often a first line, but rotation never makes one from another.
func (t *tracker) kinship(a *openedFile, c *cursor) kinship {
	plain := withoutCompression(a.path)
	dir, _ := filepath.Split(string(c.Log))
	switch {
	case slices.Contains(a.ancestors, c.At), c.isTemporary() && !a.original() && strings.HasPrefix(string(c.At), string(a.log)):
		return likely
	case c.isTemporary() && a.file.packed && filepath.Dir(a.path) == filepath.Dir(string(c.At)) && !slices.Contains(a.ancestors, c.Log):
		return possible
	case !c.Rotated && c.At != "" && c.At != c.Log && !a.file.packed && a.named != c.Path:
		return unrelated // its name is a generation's, or that of another log such as worker-1
	case a.inPlaceOf(c), slices.Contains(a.ancestors, c.Log), a.shaped && a.log == c.Log:
		return likely
	case a.compresses(c), a.file.packed && withoutGeneration(plain) == withoutGeneration(string(c.Log)):
		return likely
	case a.file.packed && a.shaped && a.log == t.watches.lineageOf(string(c.Log)).log: // c was taken for a log before the name was learnt
		return likely
	case !strings.HasPrefix(a.path, dir) || strings.Contains(a.path[len(dir):], "/"):
		if isNumbered(t.watches.asIfBeside(a.path, c.Log), c.Log) {
			return possible
		}
		return unrelated
	case isNumbered(a.path, c.Log), a.file.packed && c.Rotated && shapeAfter(dir, plain) == shapeAfter(dir, string(c.At)):
		return possible
	case !a.watched && (a.file.packed || a.named == "" && a.family != c.Family):
		return possible
	}
	return unrelated
}

// couldBeMadeFrom reports whether rotation has a step that leads from a cursor's file to a.
func (t *tracker) couldBeMadeFrom(a *openedFile, c *cursor) bool {
	if c.Replaced && a.mayBeShiftedFrom(c) {
		return true
	}
	if made := t.madeAt(a, c); made != 0 && made < c.Born {
		return false
	}
	if a.file.packed {
		return !c.Rotated || !c.Packed || a.mayCopyArchive(c) || a.compresses(c)
	}
	return !c.Rotated || slices.Contains(a.ancestors, c.At) || c.isTemporary() && !a.original()
}

// mayBeShiftedFrom reports whether a could be a rotated file's copy under a higher number, made so that the file can be overwritten.
func (a *openedFile) mayBeShiftedFrom(c *cursor) bool {
	from, to := shortNumber.FindStringSubmatch(withoutCompression(string(c.At))), shortNumber.FindStringSubmatch(withoutCompression(a.path))
	return c.Rotated && from != nil && to != nil && from[1] == string(c.Log) && to[1] == from[1] && a.log == c.Log &&
		olderName(a.path, string(c.At), c.Log) < 0 && a.info.ModTime().UnixNano() >= c.Modified
}

// isTemporary reports whether a cursor's file was last seen on its way to another name.
func (c *cursor) isTemporary() bool { return strings.HasSuffix(string(c.At), temporarySuffix) }

// inPlaceOf reports whether a has the name under which a cursor's file was written.
func (a *openedFile) inPlaceOf(c *cursor) bool { return a.path == string(c.Log) || a.named == c.Path }

// compresses reports whether a has the name that compressing a cursor's file would give.
func (a *openedFile) compresses(c *cursor) bool {
	return a.file.packed && a.path != string(c.At) && withoutCompression(a.path) == string(c.At)
}

// isRecordedIn reports whether a was once found to be a copy of a cursor's file.
func (a *openedFile) isRecordedIn(c *cursor) bool {
	return slices.ContainsFunc(c.Copies, func(known copied) bool { return known.fileID == a.id() })
}

// keptTimeOf reports whether a has the time of modification of a cursor's
// file, which gzip, logrotate, rsync and "cp -p" all carry over.
func (a *openedFile) keptTimeOf(c *cursor) bool {
	is, was := a.info.ModTime(), time.Unix(0, c.Modified)
	restored := a.path == string(c.At) && is.Equal(was.Truncate(time.Second)) // tar keeps only whole seconds
	return a.id() != c.fileID && (is.Equal(was) || restored)
}

// mayInherit reports whether a may take an idle cursor, provided that its text fits.
func (t *tracker) mayInherit(a *openedFile, c *cursor, want likeness) bool {
	kin := t.kinship(a, c)
	switch {
	case len(a.head) == 0, len(c.Head) == 0, kin == unrelated, !t.asksFor(a, c):
		return false
	case kin == possible && t.stillExists(c): // it is only that this run did not ask for it
		return false
	case a.isRecordedIn(c):
		return true
	case a.inPlaceOf(c) && (c.Replaced || want == shorter): // what follows a truncation is new, however like the old
		return false
	case a.path == string(c.Log) && c.Rotated:
		return false
	case want == shorter && a.compresses(c): // it was written to while it was being compressed
		return t.couldBeMadeFrom(a, c)
	case want == shorter && (!c.Replaced || c.Rotated && !slices.Contains(a.ancestors, c.At) || kin == possible && a.named == "" && !a.file.packed):
		return false
	case a.keptTimeOf(c):
		return true
	case a.named == "" && modifiedBefore(a.info, t.watches.sinceOf(c)) && modifiedBefore(a.info, time.Unix(0, c.Modified)):
		return false // an older generation, which nobody asked for
	case c.Ended != 0 && t.madeAt(a, c) > c.Ended:
		return a.inPlaceOf(c) && !c.Rotated
	case kin == likely && c.Ended == 0 && !t.knownGone(c) && a.path == string(c.At): // the whole directory may have been restored from a backup
		return a.born == 0 || a.born >= c.Born
	}
	return t.couldBeMadeFrom(a, c)
}

// descends reports whether a file that may inherit a cursor, and has its text, holds the same lines.
func (t *tracker) descends(a *openedFile, c *cursor) bool {
	switch {
	case a.isRecordedIn(c), a.keptTimeOf(c):
		return true
	case a.inPlaceOf(c) && c.Deleted: // its file was seen to end, with nothing in its place
		a.repeats = c.Offset
		return false
	case a.inPlaceOf(c) && (!c.Rotated || a.file.packed == c.Packed), a.named != "" && t.kinship(a, c) == possible && !isNumbered(t.watches.asIfBeside(a.path, c.Log), c.Log):
		return t.continues(a, c)
	}
	return true
}

// stillExists reports whether an idle cursor's file is where it was last seen.
func (t *tracker) stillExists(c *cursor) bool {
	info, err := os.Stat(string(cmp.Or(c.At, c.Path)))
	if err != nil || c.Replaced || c.Deleted || identityOf(info) != c.identity {
		return false
	}
	f, id, err := t.descriptors.openFile(string(cmp.Or(c.At, c.Path)))
	if err != nil {
		return false
	}
	f.Close()
	return c.Born == 0 || id.Born == c.Born
}

// knownGone reports whether an idle cursor's file has ended, and is not just out of reach.
func (t *tracker) knownGone(c *cursor) bool {
	return c.Replaced || c.Deleted || slices.ContainsFunc(t.files, func(f *file) bool { return f.Log == c.Log && !f.inherited })
}

// beingCompressed holds back a file while the plain file that it is made from
// still stands beside it. Until then, it could pass for any generation.
func (t *tracker) beingCompressed(a *openedFile) verdict {
	path := withoutCompression(strings.TrimSuffix(a.path, temporarySuffix))
	if path == a.path || !a.file.packed || len(a.head) == 0 {
		return pass
	}
	t.descriptors.pause()
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return pass
	}
	open := slices.IndexFunc(t.files, func(f *file) bool { return f.identity == identityOf(info) })
	if open < 0 && a.named != "" && !t.patterns.match(filename(path)) {
		return pass // only the compressed file was asked for
	}
	handle, err := t.descriptors.open(path)
	if err != nil {
		return pass
	}
	defer handle.Close()
	source := newContent(handle)
	if isStart, _ := a.file.isStartOf(source, compareBytes); !isStart || a.born != 0 && a.born < handle.id.Born {
		return pass
	}
	if open < 0 || t.stillGrowing(a) {
		return revisit
	}
	if isStart, _ := a.file.isStartOf(source, math.MaxInt64); !isStart {
		return pass
	}
	t.reportCopy(a, t.files[open])
	return dismiss
}

// largeBytes is a size at which comparing a file at every scan would hold up the others.
const largeBytes = 4 << 20

// stillGrowing reports whether a large file that starts like another should rest before they are compared in full.
func (t *tracker) stillGrowing(a *openedFile) bool {
	return t.follow && a.info.Size() > largeBytes && time.Since(changeOf(a.info)).Abs() < quietAfter
}

// copiesOpenFile holds back what may be a copy of an open file. If the source is truncated
// or deleted within copyPatience, the copy takes over its cursor. Otherwise it is sent.
func (t *tracker) copiesOpenFile(a *openedFile) verdict {
	result := pass
	for _, source := range t.files {
		if source.Family != a.family && !headsAgree(a.head, source.Head) {
			continue
		}
		kin := t.kinship(a, source.cursor)
		known := a.isRecordedIn(source.cursor)
		mayBeInTheMaking := a.isNamedAfter(source.cursor) || a.mayBeShiftedFrom(source.cursor) || a.keptTimeOf(source.cursor) ||
			filepath.Base(a.path) == filepath.Base(string(source.At)) && a.mayBeInOldDirectoryOf(source) ||
			withoutCompression(a.path) == withoutCompression(string(source.At)) && a.file.packed != source.packed
		// A file with the log's own name is no copy, but one that is being unpacked has yet to get its archive's time.
		isLog := a.path == string(source.Log) && (!source.Packed || !t.stillGrowing(a))
		if kin == unrelated && (a.mayBeInOldDirectoryOf(source) || t.mayBeCompressing(a, source)) {
			kin = possible
		}
		if source.remnant || !known && (source.heir != nil && !isBackup(a.path) || kin == unrelated || isLog || !t.couldBeMadeFrom(a, source.cursor) && !mayBeInTheMaking) {
			continue
		}
		_ = source.stat() // a failure shows again in the comparison
		isStart, end := a.file.isStartOf(source.content, compareBytes)
		if isStart && t.stillGrowing(a) {
			return revisit
		} else if isStart {
			isStart, end = a.file.isStartOf(source.content, math.MaxInt64)
		}
		if !isStart {
			if errors.Is(source.stat(), errMoved) || !source.intact() { // truncated since this scan began
				t.moving[source.Family], t.moving[a.family] = true, true
				return revisit
			}
			continue
		}
		rewritten := source.isRewrittenSince(a, end.offset)
		// Version 1 of the state skipped the copies of a live log, and kept no record of them.
		skipped := slices.Contains(source.Copies, copied{a.id(), end.offset, end.sum}) || kin == likely && source.isLive() && changeOf(a.info).Before(t.batch.state.upgraded)
		// Earlier releases also took another host's log for a copy.
		skipped = skipped && (a.log == source.Log || filepath.Dir(a.path) == filepath.Dir(string(source.Log)))
		switch {
		case deleted(source.info) && !rewritten:
			return dismiss
		case skipped && !rewritten:
			return t.setAside(a, source, end)
		case time.Since(changeOf(a.info)).Abs() < t.patience:
			result, t.undecided = revisit, true
		default:
			a.repeats = end.offset
		}
	}
	return result
}

// mayBeCompressing reports whether a, whatever its name, is a new archive that starts with an open log's own text.
func (t *tracker) mayBeCompressing(a *openedFile, source *file) bool {
	return a.file.packed && !source.packed && len(source.Head) > 0 && t.isUnique(a, timesBytes)
}

// isRewrittenSince reports whether a file was emptied and written again: it has changed after a, which is its start and has some length, and is no longer.
func (f *file) isRewrittenSince(a *openedFile, length int64) bool {
	if f.packed && a.isNamedAfter(f.cursor) {
		length = a.info.Size()
	}
	return length == f.info.Size() && f.info.ModTime().After(a.info.ModTime())
}

func (t *tracker) reportCopy(a *openedFile, source *file) {
	if !t.follow && a.named != "" {
		t.report.notice("skipping %s, which is a copy of %s", a.named, source.Path)
	}
}

// setAside remembers that a is a copy of source, for as long as both exist.
func (t *tracker) setAside(a *openedFile, source *file, end checkpoint) verdict {
	t.reportCopy(a, source)
	// Truncating a file that was empty when last seen would go unnoticed.
	if len(source.Head) == 0 {
		return revisit
	}
	if record := (copied{a.id(), end.offset, end.sum}); !slices.Contains(source.Copies, record) {
		if t.follow && a.isNumberedBeside(source.cursor) && !a.isRecordedIn(source.cursor) {
			t.report.notice("skipping %s for as long as it is a copy of %s", a.named, source.Path)
		}
		others := slices.DeleteFunc(source.Copies, func(known copied) bool { return known.fileID == a.id() })
		source.Copies = append(others[max(len(others)+1-maxCopies, 0):], record)
		t.batch.dirty = true
	}
	return dismiss
}
