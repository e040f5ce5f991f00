package ship

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// maxLooks bounds a scan of files that keep moving.
	maxLooks = 5
	// auditBytes is how much a look reads again of all the files that grow, but
	// each may have minAuditBytes.
	auditBytes    = 1 << 20
	minAuditBytes = 64 << 10
)

// scan notices truncations, and opens the files that have appeared. It looks
// again for as long as something changes: a listing taken in the middle of a
// rotation can show a log's new file and miss the old one, which goes first.
// A log that is still moving at the end is not read until the next scan.
func (t *tracker) scan() error {
	moved := false
	t.began = time.Now()
	t.noteHomes()
	var possibleCopies []candidate
	if !t.scanned {
		possibleCopies = t.seekCopiesOfEmptyLogs()
	}
	for look := 0; look == 0 || len(t.moving) > 0 && look < maxLooks; look++ {
		moved = moved || len(t.moving) > 0
		clear(t.moving)
		t.undecided, t.looked = false, time.Now()
		for _, f := range slices.Clone(t.files) {
			if err := t.refresh(f); err != nil {
				return err
			}
		}
		t.findStrayed()
		candidates := t.list()
		for _, f := range t.files {
			if f.rotated {
				t.learnName(f)
			}
		}
		t.learnOldDirectories()
		t.match(candidates)
		if !t.outdated && (len(t.moving) == 0 || look == maxLooks-1) {
			t.adoptOrphans()
			t.seekOldDirectories()
		}
	}
	if moved {
		for _, f := range t.files {
			_ = f.stat() // the next scan deals with a failure
		}
		sortOldestFirst(t.files)
	}
	for _, a := range possibleCopies {
		t.reportPossibleCopy(a)
	}
	t.reportDoubtful()
	t.tryAppended()
	t.judgeCutShort()
	t.reportTrimmed()
	err := t.settle()
	t.lastScan = t.looked.UnixNano()
	t.scanned, t.batch.dirty, t.watches.changed = true, t.batch.dirty || t.watches.changed, false
	return err
}

func (t *tracker) refresh(f *file) error {
	was, seen := f.info, len(f.Head)
	if errors.Is(f.stat(), errMoved) {
		t.retire(f)
		return nil
	}
	budget := max(auditBytes/int64(len(t.files)), minAuditBytes)
	if f.info.Size() == was.Size() && !unchanged(was, f.info) { // perhaps written again, so that its copies are no longer copies
		clear(t.dismissed)
		if f.position() == was.Size() {
			f.auditing, budget = audit{}, math.MaxInt64
		}
	}
	if f.mayHaveBeenEmptied(f.info) {
		t.unsettle(f)
	}
	if !f.refresh(was) || !f.audit(budget, t.looked) {
		return t.replaced(f)
	}
	if seen == 0 && len(f.Head) > 0 && f.isTar() { // It was taken while it was empty, and has yet to be judged.
		f.Head = nil
		return t.replaced(f)
	}
	if t.mayBeRewritten(f) {
		t.readAgain(f)
		t.unsettle(f)
	}
	t.batch.dirty = t.batch.dirty || len(f.Head) > seen
	return nil
}

// learnName notes the name that a file has been rotated to.
func (t *tracker) learnName(f *file) {
	if t.watches.learn(f.path, f.Log) || t.watches.noteRotatedArchive(f.Path, f.path) {
		t.moving[f.Family], t.outdated = true, true
		clear(t.dismissed)
	}
}

// learnTemporaryName notes that a log is rotated through its name and ".tmp", if such a file is older than
// the log. A younger one may be the log's next version, and is no generation.
func (t *tracker) learnTemporaryName(path string) {
	log, temporary := strings.CutSuffix(path, temporarySuffix)
	if !temporary || !t.watches.lineageOf(log).watched || t.watches.lineageOf(path).shaped {
		return
	}
	if born := t.descriptors.birthAt(path); born != 0 && born < t.descriptors.birthAt(log) && t.watches.learn(path, filename(log)) {
		clear(t.dismissed)
	}
}

// searchFor is how long after a file's loss its whole directory is searched for a copy.
const searchFor = time.Minute

// isSearchedFor reports whether an idle cursor's file is still looked for under any name.
func (t *tracker) isSearchedFor(c *cursor) bool {
	return (!t.scanned || c.Lost.IsZero() || time.Since(c.Lost) < searchFor) && t.patterns.match(c.Path)
}

// candidate is a file in a listing.
type candidate struct {
	path  string // with no symbolic links
	named filename
	info  fs.FileInfo
	lineage
}

// original reports whether the file is a log that was asked for, and no generation of another.
func (c *candidate) original() bool { return c.named != "" && c.path == string(c.log) }

// wanted reports whether the file is to be sent, unless it repeats another.
func (c *candidate) wanted() bool {
	return c.named != "" || c.owner != "" && !modifiedBefore(c.info, c.since)
}

// relocate records where a listing has found an open file.
func (f *file) relocate() {
	if f.path != f.located {
		f.At, f.located = filename(f.path), f.path
		if real, err := filepath.EvalSymlinks(f.path); err == nil {
			f.At = filename(real)
		}
		f.noteDirectories()
	}
	if f.rotated {
		f.Rotated = true
	} else if f.At == f.Log && !f.Packed { // it has its own name, perhaps again
		f.Rotated = false
	}
}

// list returns the files that are not open and might be wanted: those that the
// patterns name, their rotated relatives, and the neighbours of a missing file.
func (t *tracker) list() []candidate {
	open := make(map[identity]*file, len(t.files))
	families := map[filename]bool{}
	unlinked := map[string][]filename{} // by directory, the logs of the open files that are deleted
	failed := map[string]bool{}
	defer t.noteUnlisted(failed)
	globs := newListing(func(path string, err error) {
		failed[path] = true
		t.report.problem(path, err)
	})
	dirs := t.watches.begin(t.looked, globs)
	for _, f := range t.files {
		open[f.identity], families[f.Family], f.rotated = f, true, true
		dir := filepath.Dir(string(f.Log))
		dirs = append(dirs, dir)
		if !f.remnant && deleted(f.info) {
			unlinked[dir] = append(unlinked[dir], f.Log)
		}
	}
	var found []candidate
	var present []*file
	listed := map[string]bool{}
	add := func(path string, named bool) fs.FileInfo {
		t.descriptors.pause()
		info, err := os.Stat(path)
		switch {
		case err == nil:
		case !errors.Is(err, fs.ErrNotExist) && (named || t.watches.lineageOf(path).owner != ""):
			globs.failed(path, err)
		case named && isLink(path):
			globs.failed(path, err)
		case errors.Is(err, fs.ErrNotExist) && !named && families[t.watches.lineageOf(path).family]:
			t.moving[t.watches.lineageOf(path).family] = true
		}
		listed[path] = true
		if err != nil || !info.Mode().IsRegular() {
			return info
		}
		if f := open[identityOf(info)]; f != nil {
			if named && t.watches.noteArchive(filename(path), info) {
				clear(t.dismissed)
			}
			f.path, f.rotated = path, f.rotated && path != string(f.Path)
			present = append(present, f)
			return info
		}
		c := candidate{path: path, info: info}
		if named {
			t.descriptors.pause()
			real, err := filepath.EvalSymlinks(path)
			if errors.Is(err, fs.ErrNotExist) { // it has just moved
				t.moving[familyOf(path)] = true
				return info
			} else if err != nil {
				real = path
			}
			c.named, c.path = filename(path), real
			news := t.watches.watch(c.named, filename(real))
			if t.watches.noteArchive(c.named, info) || news {
				clear(t.dismissed)
			}
		}
		found = append(found, c)
		return info
	}
	for _, pattern := range t.patterns {
		for _, path := range globs.expand(pattern) {
			if t.skipped.hasLog(path) || path != pattern && (t.watches.isBeingSynced(path) || isStateFile(path, t.stateDir)) {
				listed[path] = true
				continue
			}
			switch info := add(path, true); {
			case info == nil, info.IsDir(), info.Mode().IsRegular():
			case path != pattern:
				t.report.once("skipping %s, which is no file: a pipe is read only if it is named by itself", path)
			case info.Mode()&fs.ModeNamedPipe != 0 && !slices.Contains(t.pipes, path):
				t.pipes = append(t.pipes, path)
			}
		}
	}
	for _, c := range found {
		families[t.watches.lineageOf(c.path).family] = true
		dirs = append(dirs, filepath.Dir(c.path))
	}
	searched := map[string]bool{} // directories in which a file may have any name
	for _, c := range t.idle {
		if dir := filepath.Dir(string(c.Log)); t.patterns.match(c.Path) {
			families[c.Family], dirs = true, append(dirs, dir)
			if t.isSearchedFor(c) {
				searched[dir] = true
				for _, old := range t.watches.oldDirectoriesOf(c.Log) {
					searched[string(old)] = true
				}
			}
		}
	}
	dirs = append(dirs, t.watches.directories()...)
	read := func(dir string) {
		t.descriptors.pause()
		entries, _ := os.ReadDir(dir) // rotation may have taken the directory too
		for _, entry := range entries {
			path := filepath.Join(dir, entry.Name())
			if entry.Type().IsRegular() {
				t.learnTemporaryName(path)
			}
			if listed[path] || !entry.Type().IsRegular() {
				continue
			}
			t.reportUnreadableGeneration(path, entry)
			from := t.watches.lineageOf(path)
			families[from.family] = families[from.family] || from.owner != ""
			// What rotation has made of a deleted file must be seen before the log's next file passes for a longer copy of it.
			mayBeHeir := func(log filename) bool { return isNumbered(path, log) }
			if families[from.family] || searched[dir] || slices.ContainsFunc(unlinked[dir], mayBeHeir) {
				add(path, false)
			}
		}
	}
	slices.Sort(dirs)
	for _, dir := range slices.Compact(dirs) {
		read(dir)
	}
	if slices.ContainsFunc(found, func(c candidate) bool { return !t.isDismissed(c) }) {
		t.relocateMoved()
	}
	for _, dir := range append(t.movedDirectories(found), t.replacingDirectories(found)...) {
		if !searched[dir] {
			searched[dir] = true
			read(dir)
		}
	}
	for _, f := range present {
		f.relocate()
	}
	for _, f := range t.files {
		f.Deleted = f.Deleted || deleted(f.info) && !listed[string(f.Path)]
	}
	for i := range found {
		found[i].lineage = t.watches.lineageOf(found[i].path)
	}
	t.outdated = false
	return slices.DeleteFunc(found, t.isDismissed)
}

// reportUnreadableGeneration tells of a generation that rotation has compressed in a way that ship cannot read.
func (t *tracker) reportUnreadableGeneration(path string, entry fs.DirEntry) {
	switch suffix := filepath.Ext(path); suffix {
	case ".zip", ".lz4", ".7z", ".Z":
		info, err := entry.Info()
		from := t.watches.lineageOf(strings.TrimSuffix(path, suffix) + ".gz")
		if err == nil && from.owner != "" && !modifiedBefore(info, from.since) {
			t.report.once("skipping %s, which may have lines of %s that were never sent: %v", path, from.owner, errUnknownPacking)
		}
	}
}

// noteUnlisted takes the paths that a listing could not look at. Those of the one before are no longer problems.
func (t *tracker) noteUnlisted(failed map[string]bool) {
	for path := range t.unlisted {
		if !failed[path] {
			t.report.resolved(path)
		}
	}
	t.unlisted = failed
}

func (t *tracker) isDismissed(c candidate) bool {
	old, ok := t.dismissed[identityOf(c.info)]
	return ok && old.Name() == c.info.Name() && unchanged(old, c.info) && changeOf(old).Equal(changeOf(c.info))
}
