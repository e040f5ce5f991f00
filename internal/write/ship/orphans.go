package ship

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A log may be rotated just before its directory is renamed. The files that this makes have no cursor to lead
// to them, and no pattern names them any more. These orphans are looked for once, when another directory has taken
// the name, and after its files have their cursors: it may be a copy, and then has the orphans' text as well.

// place is a directory's path, and the directoryKey that it had.
type place struct {
	dir string
	key uint64
}

// homeOf returns the log's directory in which a cursor's file was last seen, or nothing if the file was elsewhere.
func homeOf(c *cursor) place {
	dir := filepath.Dir(string(c.At))
	if len(c.Directories) == 0 || dir != filepath.Dir(string(c.Log)) {
		return place{}
	}
	return place{dir, c.Directories[len(c.Directories)-1]}
}

// departure is what is known about the renaming of a log's directory.
type departure struct {
	// way leads to the directory. A cursor forgets that once it has followed its file.
	way               cursor
	noticed, searched bool
}

// noteHomes lists the directories that a scan is to check.
func (t *tracker) noteHomes() {
	homes := maps.Clone(t.homes)
	maps.DeleteFunc(t.homes, func(_ place, d *departure) bool { return !d.noticed || d.searched })
	for i, c := range t.cursors() {
		if home := homeOf(c); home.key != 0 && t.homes[home] == nil && (i >= len(t.idle) || t.isSearchedFor(c)) {
			t.homes[home] = cmp.Or(homes[home], &departure{way: cursor{Family: c.Family, At: c.At, Directories: c.Directories}})
		}
	}
}

// adoptOrphans searches the logs' directories that have been renamed and replaced.
func (t *tracker) adoptOrphans() {
	listed := subdirectories{}
	for home, d := range t.homes {
		switch key := directoryKey(home.dir); {
		case key == 0, key == home.key:
			d.noticed, d.searched = false, false
		case !d.noticed: // perhaps in the middle of this look, so a whole one comes first
			d.noticed, t.moving[d.way.Family] = true, true
			t.report.notice("%s has been replaced by another directory. If a third had its name in between, that is not read", home.dir)
		case !d.searched:
			d.searched = true
			if dir := t.directoryOf(&d.way, listed); directoryKey(dir) == home.key {
				t.relocateMoved()
				d.searched = t.adoptFrom(dir, home)
			}
		}
	}
}

// orphan is an opened file with the path and lineage that it had before the renaming.
type orphan struct {
	*openedFile
	real string
}

// adoptFrom gives cursors to the orphans in the directory that a home has become, unless another look must come first.
func (t *tracker) adoptFrom(dir string, home place) (done bool) {
	var logs []filename
	for _, c := range t.cursors() {
		if filepath.Dir(string(c.Log)) == home.dir && t.patterns.match(c.Path) && !slices.Contains(logs, c.Log) {
			logs = append(logs, c.Log)
		}
	}
	// Those that go on from a cursor come first, since they may show what names the others have.
	heirs := t.orphansIn(dir, home.dir, func(c candidate) bool {
		return c.named != "" || c.owner != "" || slices.ContainsFunc(logs, func(log filename) bool { return isNumbered(c.path, log) })
	})
	slices.SortStableFunc(heirs, func(a, b orphan) int {
		return cmp.Or(cmp.Compare(a.claim(), b.claim()), a.info.ModTime().Compare(b.info.ModTime()), olderName(a.path, b.path, a.log))
	})
	present, unclaimed := map[uint64]bool{}, map[identity]bool{}
	for _, s := range heirs {
		present[s.id().Inode], s.named = true, ""
	}
	byKeptTime := func(a *openedFile) verdict { return t.byDeletedFile(a, true) }
	byBirth := func(a *openedFile) verdict { return t.byDeletedFile(a, false) }
	notTar := func(a *openedFile) verdict { // Tar archives are left to byNovelty.
		if a.file.isTar() {
			unclaimed[a.id().identity] = true
			return dismiss
		}
		return pass
	}
	for _, rule := range []func(*openedFile) verdict{t.byInode, notTar, byKeptTime, byBirth, t.byOpenFile, t.byTime, t.byContent, t.byRecord, t.byShorterCopy} {
		heirs = slices.DeleteFunc(heirs, func(s orphan) bool { return t.place(s, rule(s.openedFile)) })
	}
	for _, s := range heirs {
		unclaimed[s.id().identity] = true
		s.file.handle.Close()
	}
	for _, f := range t.files {
		if filepath.Dir(string(f.At)) == dir {
			t.learnOrphanName(filepath.Join(home.dir, filepath.Base(string(f.At))), f)
		}
	}
	if t.outdated { // The new directory's files of that name go first too.
		return false
	}
	// A file is taken before whatever may be a copy of it.
	rest := t.orphansIn(dir, home.dir, func(c candidate) bool {
		return c.wanted() && unclaimed[identityOf(c.info)] || tarName.MatchString(c.path)
	})
	slices.SortStableFunc(rest, func(a, b orphan) int {
		return cmp.Or(cmp.Compare(a.distance(), b.distance()), cmp.Compare(b.info.Size(), a.info.Size()), cmp.Compare(len(a.path), len(b.path)))
	})
	var waiting []*openedFile // the new directory's files that may yet get a cursor
	for _, s := range t.orphansIn(home.dir, home.dir, func(c candidate) bool { return c.wanted() && len(rest) > 0 }) {
		defer s.file.handle.Close()
		waiting = append(waiting, s.openedFile)
	}
	for _, s := range rest {
		t.place(s, t.byNovelty(s, home.dir, waiting))
	}
	for _, c := range t.cursors() { // No later run is to search again.
		if homeOf(c) == home && t.patterns.match(c.Path) && (c.Replaced || !present[c.Inode]) {
			c.Directories, t.batch.dirty = nil, true
		}
	}
	return true
}

// orphansIn opens some of a directory's files that are not being read, as if it had another path.
func (t *tracker) orphansIn(dir, as string, only func(candidate) bool) (found []orphan) {
	open := map[identity]bool{}
	for _, f := range t.files {
		open[f.identity] = true
	}
	entries, _ := os.ReadDir(dir) // it may have gone since
	for _, entry := range entries {
		was, real := filepath.Join(as, entry.Name()), filepath.Join(dir, entry.Name())
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() || open[identityOf(info)] || t.watches.isBeingSynced(was) {
			continue
		}
		if dir != as && (t.watches.nameOf(real) != "" || t.watches.lineageOf(real).owner != "") { // it is no orphan
			continue
		}
		c := candidate{path: was, named: t.watches.nameOf(was), info: info, lineage: t.watches.lineageOf(was)}
		if !only(c) {
			continue
		}
		c.path = real
		if a := t.openCandidate(c); a != nil {
			a.isOrphan = dir != as
			found, a.path, open[identityOf(info)] = append(found, orphan{a, real}), was, true
		}
	}
	return found
}

// place acts on a verdict, and reports whether there was one.
func (t *tracker) place(s orphan, v verdict) bool {
	switch v {
	case taken:
		s.path, s.named = s.real, ""
		t.take(s.openedFile)
		s.file.away = false
	case dismiss, revisit:
		s.file.handle.Close()
	}
	return v != pass
}

// byDeletedFile gives a generation the cursor of a deleted file that is still open, if it has the very same text,
// and either that file's time or a birth from before the deletion. Rotation leaves one such, and a second is new.
func (t *tracker) byDeletedFile(a *openedFile, byTime bool) verdict {
	for _, f := range t.files {
		if !a.mayBeLeftOf(f) || modifiedBefore(a.info, f.info.ModTime()) || byTime && !hasKeptTime(a.info, math.MaxInt64, f.info) || !byTime && a.born > changeOf(f.info).UnixNano() {
			continue
		}
		if isStart, length := a.isStartOf(f); isStart && f.isAllIn(a.file) {
			if p := a.file.matchPrefix(f.cursor); p.like == same {
				clear(t.dismissed)
				return t.succeed(a, f, p, length)
			}
		}
	}
	return pass
}

// byOpenFile leaves a generation without a cursor if an open file is shown to have its lines: its deleted source, or its copy in the new directory.
func (t *tracker) byOpenFile(a *openedFile) verdict {
	for _, f := range t.files {
		isGone := a.mayBeLeftOf(f)
		if !isGone && (f.remnant || string(f.At) != a.path || a.path == string(f.Log)) {
			continue
		}
		if isStart, length := a.isStartOf(f); isStart && t.hasSameLines(a, f.asOpenedFile(), length) {
			if isGone {
				t.learnOrphanName(a.path, f)
			}
			return dismiss
		}
	}
	return pass
}

// mayBeLeftOf reports whether an open file is deleted, and a has a name that rotation could have given its text.
func (a *openedFile) mayBeLeftOf(f *file) bool {
	return !f.remnant && deleted(f.info) && a.path != string(f.Log) && (f.Family == a.family || isNumbered(a.path, f.Log))
}

// isStartOf reports whether a has some text, and another file starts with all of it.
func (a *openedFile) isStartOf(f *file) (_ bool, length int64) {
	if len(a.head) == 0 || !headsAgree(a.head, f.Head) {
		return false, 0
	}
	isStart, end := a.file.isStartOf(f.content, math.MaxInt64)
	return isStart, end.offset
}

func (f *file) isAllIn(other *file) bool {
	isStart, _ := f.isStartOf(other.content, math.MaxInt64)
	return isStart
}

func (f *file) asOpenedFile() *openedFile {
	return &openedFile{candidate: candidate{path: string(f.At), info: f.info, lineage: lineage{log: f.Log}}, file: f, head: f.Head, born: f.Born}
}

// hasSameLines reports whether times show that an orphan, whose whole text of some length starts another file, has that file's lines.
// The text alone does not: it may be a banner, from a run that said no more.
func (t *tracker) hasSameLines(a, other *openedFile, length int64) bool {
	if hasKeptTime(a.info, cmp.Or(a.born, math.MaxInt64), other.info) || hasKeptTime(other.info, other.born, a.info) {
		return true
	}
	began := other.born
	if t.timedLines(a, length) > 0 { // Both files may be copies, which are younger than their lines.
		for c := range t.cursorsOf(a.log) {
			began = min(began, c.beginning())
		}
	}
	return t.isDated(a, &cursor{Began: began}, length)
}

// isStranger reports whether a is in the directory that has replaced a cursor's, which is still there to be searched,
// and has nothing but some length of text to tie it to that cursor. The cursor is then kept for the orphans.
func (t *tracker) isStranger(a *openedFile, c *cursor, length int64) bool {
	home := homeOf(c)
	if a.isOrphan || home.key == 0 || filepath.Dir(a.path) != home.dir || a.keptTimeOf(c) || a.isRecordedIn(c) {
		return false
	}
	if directoryKey(home.dir) == home.key || directoryKey(t.directoryOf(c, subdirectories{})) != home.key {
		return false
	}
	// A file that is older than its directory was copied there with its time, which tar cuts to whole seconds.
	if a.info.ModTime().Before(time.Unix(0, t.descriptors.birthAt(home.dir))) || t.timedLines(a, length) > 0 {
		return false
	}
	a.repeats = max(a.repeats, length)
	return true
}

// learnOrphanName notes the name that a file's log was rotated to before the renaming.
func (t *tracker) learnOrphanName(was string, f *file) {
	if t.watches.learn(was, f.Log) {
		t.moving[f.Family], t.outdated = true, true
		clear(t.dismissed)
	}
}

// byNovelty gives an orphan a new cursor, past the text that another file accounts for.
func (t *tracker) byNovelty(s orphan, home string, waiting []*openedFile) verdict {
	a, f := s.openedFile, s.file
	if len(a.head) == 0 && !a.original() {
		return dismiss
	}
	// A file that is younger than the new directory may have been made after the renaming, out of other files.
	// Its name then says nothing of what it holds.
	isLate := a.born > t.descriptors.birthAt(home) || a.born == 0 && f.packed
	isTar := f.isTar()
	if isTar && (isLate || a.named == "") {
		return t.byOrphanTar(s)
	} else if !a.wanted() || isTar && t.byTar(a) != pass {
		return dismiss
	}
	f.cursor = &cursor{Path: cmp.Or(a.named, a.owner), Log: a.log, Family: a.family, fileID: a.id(), At: filename(s.real), Seen: time.Now().UnixNano()}
	firstLine, _, _ := bytes.Cut(a.head, []byte("\n"))
	isAlike := func(family filename, head []byte) bool {
		return bytes.HasPrefix(head, firstLine) && (family == a.family || isNumbered(a.path, family) || isNumbered(string(family), a.log))
	}
	// A log's cursor passes only text that has another cursor already. A file that waits could fork from it, and skip the same.
	others := slices.DeleteFunc(slices.Clone(waiting), func(other *openedFile) bool { return a.original() || !isAlike(other.family, other.head) })
	for _, open := range t.files {
		if !open.remnant && isAlike(open.Family, open.Head) {
			others = append(others, open.asOpenedFile())
		}
	}
	var copied, equal int64
	for _, other := range others {
		isBeside := filepath.Dir(other.path) != home || deleted(other.info)
		isLog := a.original() && !isNumbered(a.path, other.log)
		// What follows a rotation is new, however like the old. And no generation is copied to its log's name.
		if isBeside && isLog || !isLate && !isBeside && !isLog && other.path == string(other.log) {
			continue
		}
		if other.file.isTar() != isTar {
			continue
		}
		shared := f.sharedWith(other.file.content)
		equal = max(equal, shared)
		isStart, end := f.isStartOf(other.file.content, math.MaxInt64)
		isCopy := isStart && t.hasSameLines(a, other, end.offset)
		switch {
		case isCopy && !isLog:
			t.report.notice("skipping %s, which is a copy of %s", s.real, other.path)
			return dismiss
		case isCopy && shared > copied:
			t.report.notice("skipping the %d bytes of %s that %s has too", shared, s.real, other.path)
			copied = shared
		case !isBeside:
			copied = max(copied, t.copiedLength(other, f, shared))
		}
	}
	text, err := f.open()
	if w := (walk{from: text}); copied > 0 && err == nil && w.to(copied) == nil {
		a.resume(f.cursor, prefixMatch{like: same, sent: checkpoints{w.at}, before: w.last})
	}
	if equal > f.Offset {
		t.report.notice("%s starts with %d bytes that were seen before, but nothing shows that they are the same lines: sending it from byte %d", s.real, equal, f.Offset)
	}
	return taken
}
