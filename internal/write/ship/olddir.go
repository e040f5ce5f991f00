package ship

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Rotation may put a log's generations into another directory, as logrotate's "olddir" does. The
// kernel says where an open file has gone, and a file that was not open is sought one directory down.
// The log's watch remembers that directory, whose files then count as if they lay beside the log.

// learnOldDirectories asks where the open files are that have left their logs' directories.
func (t *tracker) learnOldDirectories() {
	for _, f := range t.files {
		if !f.rotated || f.remnant || homeOf(f.cursor).key == 0 {
			continue
		}
		var path string
		_ = f.handle.use(func(open *os.File) error { path = linkOf(open); return nil }) // A failure leaves it unknown.
		t.learnOldDirectory(f.cursor, strings.TrimSuffix(path, " (deleted)"))
	}
}

// seekOldDirectories looks for the files of the cursors that a scan has left idle, before they are reported as lost.
func (t *tracker) seekOldDirectories() {
	below := map[string][]string{}
	for _, c := range t.idle {
		if c.Rotated && !c.isTemporary() || !t.isSearchedFor(c) {
			continue
		}
		home := filepath.Dir(string(c.Log))
		if _, listed := below[home]; !listed {
			below[home] = filesBelow(home)
		}
		if i := slices.IndexFunc(below[home], func(path string) bool { return t.isRotatedTo(c, path) }); i >= 0 {
			t.learnOldDirectory(c, below[home][i])
		}
	}
}

// seekCopiesOfEmptyLogs lists what may be generations of logs that were empty at the last run, and have changed since.
// They may have been copied and truncated, which leaves their cursors in place, and no text to know the copy by.
func (t *tracker) seekCopiesOfEmptyLogs() (found []candidate) {
	below := map[string][]string{}
	for _, c := range t.idle {
		if len(c.Head) > 0 || c.At != c.Log || !c.Lost.IsZero() || !t.patterns.match(c.Path) {
			continue
		}
		log, err := os.Stat(string(c.Log))
		if err != nil || identityOf(log) != c.identity || log.ModTime().UnixNano() == c.Modified {
			continue
		}
		home := filepath.Dir(string(c.Log))
		if _, listed := below[home]; !listed {
			below[home] = filesBelow(home)
		}
		for _, path := range below[home] {
			if !strings.HasPrefix(filepath.Base(path), filepath.Base(string(c.Log))) || !mayBeInOldDirectory(path, c.Log) {
				continue
			}
			if info, err := os.Stat(path); err == nil && info.Size() > 0 && info.ModTime().UnixNano() > c.Modified && !info.ModTime().After(log.ModTime()) {
				found = append(found, candidate{path: path, info: info, lineage: lineage{log: c.Log}})
			}
		}
	}
	return found
}

// reportPossibleCopy fails a run that leaves such a file out. It is not sent, since it may be a backup or another program's.
func (t *tracker) reportPossibleCopy(a candidate) {
	isOpen := slices.ContainsFunc(t.files, func(f *file) bool { return f.identity == identityOf(a.info) })
	if isOpen || t.patterns.match(filename(a.path)) || slices.Contains(t.watches.oldDirectoriesOf(a.log), filename(filepath.Dir(a.path))) {
		return
	}
	t.report.loss("skipping %s, which may have lines of %s that were never sent. If rotation puts files into that directory, name those too", a.path, a.log)
}

// learnOldDirectory notes that a cursor's text has been found at a path, if rotation has put it there.
func (t *tracker) learnOldDirectory(c *cursor, path string) {
	w, dir := t.watches.ofLog(c.Log), filepath.Dir(path)
	if w == nil || slices.Contains(w.OldDirs, filename(dir)) || !mayBeInOldDirectory(path, c.Log) || directoryKey(dir) == homeOf(c).key {
		return
	}
	w.OldDirs = appendShape(w.OldDirs, filename(dir))
	t.watches.invalidate()
	t.moving[c.Family], t.outdated = true, true
	clear(t.dismissed)
}

// isRotatedTo reports whether the file at a path is an idle cursor's own, or has its text under a generation's name.
func (t *tracker) isRotatedTo(c *cursor, path string) bool {
	if !mayBeInOldDirectory(path, c.Log) || t.watches.isInOldDirectory(filename(path)) {
		return false
	}
	info, err := os.Stat(path)
	if err != nil || modifiedBefore(info, t.watches.sinceOf(c)) && info.ModTime().Unix() < c.Modified/1e9 {
		return false
	}
	a := t.openCandidate(candidate{path: path, info: info})
	if a == nil {
		return false
	}
	defer a.file.handle.Close()
	p := a.file.compare(a.head, c)
	return p.like == same || p.isShorterCopy()
}

// mayBeInOldDirectory reports whether a path is named as a log's generation, in a directory that has no log of that name.
func mayBeInOldDirectory(path string, log filename) bool {
	if !strings.Contains(filepath.Base(path), filepath.Base(stemOf(log))) || filepath.Dir(path) == filepath.Dir(string(log)) {
		return false
	}
	there := inDirectory(filepath.Dir(path), log)
	return (slices.Contains(ancestorsOf(path), there) || isNumbered(path, there)) && missing(there)
}

func (a *openedFile) mayBeInOldDirectoryOf(f *file) bool { return mayBeInOldDirectory(a.path, f.Log) }

// inDirectory returns the path that a file's name would have in a directory.
func inDirectory(dir string, path filename) filename {
	return filename(filepath.Join(dir, filepath.Base(string(path))))
}

// filesBelow lists the files in a directory's subdirectories. It enters no other mount, whose server may be dead.
func filesBelow(dir string) (paths []string) {
	entries, _ := os.ReadDir(dir) // If nothing is found, the file is reported as lost.
	for _, entry := range entries {
		if sub := filepath.Join(dir, entry.Name()); entry.IsDir() && deviceOf(sub) == deviceOf(dir) {
			files, _ := os.ReadDir(sub)
			for _, file := range files {
				if file.Type().IsRegular() {
					paths = append(paths, filepath.Join(sub, file.Name()))
				}
			}
		}
	}
	return paths
}

// traceOldDirectory returns the lineage that a file in an old directory would have beside its log, if it has one.
func (l *watchlist) traceOldDirectory(path string) (_ lineage, ok bool) {
	for _, home := range l.homes[filepath.Dir(path)] {
		if from := l.traceName(string(inDirectory(home, filename(path)))); from.derived {
			from.ancestors = append(ancestorsOf(path), from.ancestors...)
			return from, true
		}
	}
	return lineage{}, false
}
