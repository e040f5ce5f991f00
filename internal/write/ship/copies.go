package ship

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Equal text never shows that two files are one: a program that crashes at its
// start writes the same lines in every generation of its log. So a file counts
// as a copy only if its text fits, and rotation could have made it:
//
//   - A copy is born after its source, and while its source exists.
//   - Rotation copies only the file that is being written. After that, it only
//     renames and compresses, and it never compresses twice.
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
func (t *tracker) kinship(a *arrival, c *cursor) kinship {
	_, otherLog := t.watches[a.family]
	switch {
	case a.family == c.Family && (a.file.packed || a.named == c.Path || familyOf(string(c.Path)) == c.Path):
		return likely
	case a.family == c.Family, otherLog && !isNumbered(a.path, c.Family), filepath.Dir(a.path) != filepath.Dir(string(c.Family)):
		return unrelated
	case a.file.packed, a.named == "", isNumbered(a.path, c.Family):
		return possible
	}
	return unrelated
}

// couldBeMadeFrom reports whether rotation has a step that leads from a cursor's file to a.
func (a *arrival) couldBeMadeFrom(c *cursor) bool {
	if a.born != 0 && a.born < c.Born {
		return false
	}
	return !c.Rotated || a.file.packed && !c.Packed
}

// inPlaceOf reports whether a has the name under which a cursor's file was written.
func (a *arrival) inPlaceOf(c *cursor) bool { return a.path == string(c.Family) || a.named == c.Path }

// keptTimeOf reports whether a has the time of modification of a cursor's
// file, which gzip, logrotate, rsync and "cp -p" all carry over.
func (a *arrival) keptTimeOf(c *cursor) bool {
	return identityOf(a.info) != c.identity && a.info.ModTime().UnixNano() == c.Modified
}

// mayInherit reports whether a may take an idle cursor, provided that its text fits.
func (t *tracker) mayInherit(a *arrival, c *cursor, want likeness) bool {
	kin := t.kinship(a, c)
	switch {
	case len(a.head) == 0, len(c.Head) == 0, kin == unrelated:
		return false
	case kin == possible && stillExists(c): // it is only that this run did not ask for it
		return false
	case slices.Contains(c.Copies, a.id()):
		return true
	case a.inPlaceOf(c) && (c.Replaced || want == shorter): // what follows a truncation is new, however like the old
		return false
	case a.path == string(c.Family) && c.Rotated:
		return false
	case want == shorter && (c.Rotated || kin == possible && a.named == "" && !a.file.packed):
		return false
	case a.keptTimeOf(c):
		return true
	case a.named == "" && a.info.ModTime().Before(t.watches[c.Family].Since) && a.info.ModTime().UnixNano() < c.Modified:
		return false // an older generation, which nobody asked for
	case c.Ended != 0 && a.born > c.Ended:
		return a.inPlaceOf(c) && !c.Rotated
	case kin == likely && c.Ended == 0 && !t.knownGone(c) && a.path == string(c.At): // the whole directory may have been restored from a backup
		return a.born == 0 || a.born >= c.Born
	}
	return a.couldBeMadeFrom(c)
}

// stillExists reports whether an idle cursor's file is where it was last seen.
func stillExists(c *cursor) bool {
	info, err := os.Stat(string(cmp.Or(c.At, c.Path)))
	if err != nil || c.Replaced || c.Deleted || identityOf(info) != c.identity {
		return false
	}
	handle, err := os.Open(string(cmp.Or(c.At, c.Path)))
	if err != nil {
		return false
	}
	defer handle.Close()
	return c.Born == 0 || birthOf(handle) == c.Born
}

// knownGone reports whether an idle cursor's file has ended, and is not just out of reach.
func (t *tracker) knownGone(c *cursor) bool {
	return c.Replaced || c.Deleted || slices.ContainsFunc(t.files, func(f *file) bool { return f.Family == c.Family && !f.inherited })
}

// beingCompressed holds back a file while the plain file that it is made from
// still stands beside it. Until then, it could pass for any generation.
func (t *tracker) beingCompressed(a *arrival) verdict {
	path := withoutCompression(a.path)
	if path == a.path || !a.file.packed {
		return pass
	}
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return pass
	}
	open := slices.IndexFunc(t.files, func(f *file) bool { return f.identity == identityOf(info) })
	if open < 0 && a.named != "" && !t.patterns.match(filename(path)) {
		return pass // only the compressed file was asked for
	}
	handle, err := os.Open(path)
	if err != nil {
		return pass
	}
	defer handle.Close()
	isStart, _ := a.file.isStartOf(newContent(handle))
	switch {
	case !isStart, a.born != 0 && a.born < birthOf(handle):
		return pass
	case open >= 0:
		t.reportCopy(a, t.files[open])
		return dismiss
	}
	return revisit
}

// copiesOpenFile sets aside what may be a copy of an open file. Once the source
// is truncated or deleted, the copy takes over its cursor.
func (t *tracker) copiesOpenFile(a *arrival) verdict {
	result := pass
	for _, source := range t.files {
		kin := t.kinship(a, source.cursor)
		known := slices.Contains(source.Copies, a.id())
		if !known && (kin == unrelated || a.path == string(source.Family) || !a.couldBeMadeFrom(source.cursor)) {
			continue
		}
		source.stat()
		isStart, length := a.file.isStartOf(source.content)
		if !isStart {
			if !source.intact() { // truncated since this scan began
				t.moving[source.Family], t.moving[a.family] = true, true
				return revisit
			}
			continue
		}
		// A source that changed after the copy, and is no longer, was emptied and written again.
		rewritten := length == source.info.Size() && source.info.ModTime().After(a.info.ModTime())
		byNames := kin == likely && source.original && !source.Rotated && !a.file.packed
		bornTogether := a.born != 0 && a.born == source.Born
		switch {
		case deleted(source.info) && !rewritten:
			return dismiss
		case !rewritten && (known || byNames && !bornTogether):
			return t.setAside(a, source)
		case time.Since(changeOf(a.info)).Abs() < t.patience:
			result, t.undecided = revisit, true
		}
	}
	return result
}

func (t *tracker) reportCopy(a *arrival, source *file) {
	if !t.follow && a.named != "" {
		t.report.notice("skipping %s, which is a copy of %s", a.named, source.Path)
	}
}

// setAside remembers that a is a copy of source, for as long as both exist.
func (t *tracker) setAside(a *arrival, source *file) verdict {
	t.reportCopy(a, source)
	// Truncating a file that was empty when last seen would go unnoticed.
	if len(source.Head) == 0 {
		return revisit
	}
	if !slices.Contains(source.Copies, a.id()) {
		source.Copies = append(source.Copies[max(len(source.Copies)+1-maxCopies, 0):], a.id())
		t.batch.dirty = true
	}
	return dismiss
}
