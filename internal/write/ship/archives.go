package ship

import (
	"io/fs"
	"slices"
	"strings"
)

// A compressed file is usually finished, but a program may write its log that way, and
// have it rotated. A name cannot tell which: app.log.1.gz may come from app.log.gz, or
// from an app.log that nobody asked for. So an archive has generations once it has changed.

func isArchive(path filename) bool { return withoutCompression(string(path)) != string(path) }

// noteArchive looks at a file that was asked for, and reports whether it is an archive that has just proved to be written to.
func (l *watchlist) noteArchive(named filename, info fs.FileInfo) (news bool) {
	w, modified := l.byPath[named], info.ModTime().UnixNano()
	switch {
	case w == nil, w.Written, !isArchive(w.Log), w.Modified == modified:
		return false
	case w.Modified == 0:
		w.Modified, l.changed = modified, true
		return false
	}
	return l.setWritten(w)
}

// noteRotatedArchive is noteArchive for a file that was asked for by one name, and now has another path.
func (l *watchlist) noteRotatedArchive(named filename, path string) (news bool) {
	w := l.lineageOf(path).archive
	return w != nil && w.Path == named && !w.Written && l.setWritten(w)
}

func (l *watchlist) setWritten(w *watch) bool {
	w.Written = true
	l.invalidate()
	return true
}

// traceArchive finds the nearest archive that a path is named after: app.log.gz becomes app.log.gz.1 or app.log.1.gz.
func (l *watchlist) traceArchive(path string, from *lineage) {
	suffix := filename(strings.TrimPrefix(path, withoutCompression(path)))
	for _, ancestor := range from.ancestors {
		for _, name := range []filename{ancestor, ancestor + suffix} {
			if w := l.archives[name]; w != nil && string(name) != path && from.archive == nil {
				from.archive = w
			}
		}
	}
	if w := from.archive; w != nil && !from.derived {
		from.family = familyOf(string(w.Log))
		if w.Written || slices.Contains(from.ancestors, w.Log) {
			from.log = filename(withoutCompression(string(w.Log)))
			from.ancestors = append(slices.Clone(from.ancestors), w.Log)
		}
	}
}

// isNamedAfter reports whether a is named as a generation of the archive that a cursor was last in.
func (a *openedFile) isNamedAfter(c *cursor) bool { return a.archive != nil && a.archive.Log == c.At }

// mayCopyArchive reports whether rotation may have copied a from a cursor's archive, which it then truncates.
func (a *openedFile) mayCopyArchive(c *cursor) bool {
	return a.isNamedAfter(c) && a.archive.Written && !missing(c.At)
}
