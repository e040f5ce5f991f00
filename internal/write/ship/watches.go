package ship

import (
	"cmp"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// maxShapes bounds the unusual names that are remembered for a log.
const maxShapes = 8

// watchlist knows which logs have been asked for, and so which log a path is a
// generation of. Any name that the user gives is a log, whatever it looks like.
type watchlist struct {
	patterns patterns
	byPath   map[filename]*watch
	// since says, for each glob and each file that was awaited, when it was first asked for.
	since map[filename]time.Time
	// aliases are the names by which the patterns know each real directory.
	aliases map[string]string
	changed bool // since the state was last told

	// These are made from the above when they are needed.
	byLog    map[filename]*watch
	archives map[filename]*watch // those with a compressed name, which byLog lacks
	shaped   []*watch
	homes    map[string][]string // for each old directory, the directories of the logs that are rotated into it
	lineages map[string]lineage
	previous map[string]lineage // those of the listing before
}

// lineage is what names say about where a file comes from.
type lineage struct {
	family    filename
	ancestors []filename
	// log is the real path under which its text was written. It is the file's
	// own unless derived is set, and shaped says that the name is an unusual one.
	log             filename
	derived, shaped bool
	// watched says that the log is one that has been named, in any run.
	watched bool
	// owner, if set, is the name by which this run asks for the file as a
	// generation, provided that it has changed since.
	owner filename
	since time.Time
	// archive is the watch of a compressed file that it is named after, if there is one.
	archive *watch
}

func newWatchlist(s *state, asked patterns) *watchlist {
	l := &watchlist{patterns: asked, byPath: map[filename]*watch{}, since: map[filename]time.Time{}}
	for _, w := range s.Watches {
		if w.Log == "" {
			l.since[w.Path] = w.Since
		} else {
			l.byPath[w.Path] = &w
		}
	}
	// Version 1 of the state has no globs, but the logs that they found show which it was given.
	for _, pattern := range asked {
		found := func(w watch) bool { return patterns{pattern}.match(w.Path) }
		if !s.upgraded.IsZero() && l.byPath[filename(pattern)] == nil && slices.ContainsFunc(s.Watches, found) {
			l.since[filename(pattern)] = s.upgraded
		}
	}
	return l
}

func (l *watchlist) describe(s *state) {
	s.Watches = s.Watches[:0]
	for _, w := range l.byPath {
		s.Watches = append(s.Watches, *w)
	}
	for pattern, since := range l.since {
		s.Watches = append(s.Watches, watch{Path: pattern, Since: since})
	}
}

// invalidate forgets what was worked out from the watches.
func (l *watchlist) invalidate() {
	l.byLog, l.shaped, l.lineages, l.previous, l.changed = nil, nil, nil, nil, true
}

// begin starts a listing, and returns the real directories that the patterns name.
func (l *watchlist) begin(now time.Time, globs listing) []string {
	aliases, seen := map[string]string{}, map[string]bool{}
	for _, pattern := range l.patterns {
		if _, known := l.since[filename(pattern)]; !known && l.byPath[filename(pattern)] == nil {
			l.since[filename(pattern)] = now
			l.invalidate()
		}
		if parent := filepath.Dir(pattern); !seen[parent] {
			seen[parent] = true
			for _, dir := range globs.expand(parent) {
				if real, err := filepath.EvalSymlinks(dir); err == nil {
					aliases[real] = dir
				}
			}
		}
	}
	l.previous, l.lineages = l.lineages, nil
	if !maps.Equal(aliases, l.aliases) {
		l.aliases, l.previous = aliases, nil
	}
	return slices.Collect(maps.Keys(aliases))
}

// askedSince returns when a name was first asked for, by itself or by one of this run's globs.
func (l *watchlist) askedSince(path filename) (first time.Time, ok bool) {
	if w := l.byPath[path]; w != nil && l.patterns.match(path) {
		return w.Since, true
	}
	if since, awaited := l.since[path]; awaited && slices.Contains(l.patterns, string(path)) {
		return since, true
	}
	for _, pattern := range l.patterns {
		since, known := l.since[filename(pattern)]
		if known && (patterns{pattern}).match(path) && (!ok || since.Before(first)) {
			first, ok = since, true
		}
	}
	return first, ok
}

// nameOf returns the name by which this run asks for a real path, if it does.
func (l *watchlist) nameOf(real string) filename {
	dir, base := filepath.Split(real)
	if name := filename(filepath.Join(cmp.Or(l.aliases[filepath.Clean(dir)], dir), base)); l.patterns.match(name) {
		return name
	}
	if w := l.ofLog(filename(real)); w != nil && l.patterns.match(w.Path) {
		return w.Path
	}
	return ""
}

// isBeingSynced reports whether a path is a log's next version, which will get the log's name.
func (l *watchlist) isBeingSynced(path string) bool {
	if !strings.HasPrefix(filepath.Base(path), ".") {
		return false
	}
	parts := rsyncName.FindStringSubmatch(path)
	return parts != nil && l.byPath[filename(parts[1]+parts[2])] != nil
}

// sinceOf returns since when a cursor's log has been shipped, or zero.
func (l *watchlist) sinceOf(c *cursor) time.Time {
	since, _ := l.askedSince(c.Path)
	return since
}

// watch notes that a name which was asked for leads to a real path. It reports
// whether that may make generations of files that were none before.
func (l *watchlist) watch(named, real filename) (news bool) {
	w := l.byPath[named]
	switch {
	case w != nil && w.Log == real, w != nil && isArchive(real) && !isArchive(w.Log):
		return false
	case w == nil:
		since, _ := l.askedSince(named) // begin has noted its pattern
		l.byPath[named] = &watch{Path: named, Log: real, Since: since}
		delete(l.since, named)
	default: // a link has moved on, perhaps past files that were never seen
		dir := filepath.Dir(string(real))
		for !strings.HasPrefix(string(w.Log), strings.TrimSuffix(dir, "/")+"/") && dir != filepath.Dir(dir) {
			dir = filepath.Dir(dir)
		}
		// Version 1 of the state kept only an ancestor of the old target.
		like := targetsOf(filename(dir), real)
		if (like == targetsOf(filename(dir), w.Log) || slices.Contains(ancestorsOf(string(real)), w.Log)) && !slices.Contains(w.Targets, like) {
			w.Targets = appendShape(w.Targets, like)
		}
		w.Log = real
	}
	l.invalidate()
	return true
}

func appendShape[T any](shapes []T, shape T) []T {
	return append(shapes[max(len(shapes)+1-maxShapes, 0):], shape)
}

// hasTarget reports whether a path differs only in its numbers from those that a link has had.
func (w *watch) hasTarget(path filename) bool {
	return slices.ContainsFunc(w.Targets, func(like targets) bool { return targetsOf(like.Under, path) == like })
}

func targetsOf(dir, path filename) targets {
	return targets{dir, shapeAfter(string(dir), string(path))}
}

// learn notes that a log was rotated to a path, and reports whether that is a
// new kind of name. Generations that ship never saw can then be known by theirs.
func (l *watchlist) learn(path string, log filename) bool {
	w := l.ofLog(log)
	path = l.asIfBeside(path, log)
	from := l.lineageOf(path)
	if w == nil || path == string(log) || path == string(w.Path) || filepath.Dir(path) != filepath.Dir(string(log)) ||
		from.shaped || from.log == log || from.log != filename(withoutCompression(path)) || slices.Contains(from.ancestors, log) {
		return false
	}
	w.Shapes = appendShape(w.Shapes, shapeOf(path, log))
	l.invalidate()
	return true
}

// forget drops the watches of logs that are gone, and that no cursor needs.
func (l *watchlist) forget(needed map[filename]bool) {
	maps.DeleteFunc(l.byPath, func(path filename, w *watch) bool { return !needed[path] && !needed[w.Log] && missing(path) })
	l.invalidate()
}

// ofLog returns the watch of the log with a real path, or nil.
func (l *watchlist) ofLog(log filename) *watch {
	l.index()
	return l.byLog[log]
}

func (l *watchlist) oldDirectoriesOf(log filename) []filename {
	if w := l.ofLog(log); w != nil {
		return w.OldDirs
	}
	return nil
}

// asIfBeside moves a path from one of a log's old directories to the log's own. It leaves any other as it is.
func (l *watchlist) asIfBeside(path string, log filename) string {
	if dirs := l.oldDirectoriesOf(log); len(dirs) == 0 || !slices.Contains(dirs, filename(filepath.Dir(path))) {
		return path
	}
	return string(inDirectory(filepath.Dir(string(log)), filename(path)))
}

func (l *watchlist) isInOldDirectory(path filename) bool {
	l.index()
	return len(l.homes[filepath.Dir(string(path))]) > 0
}

func (l *watchlist) index() {
	if l.byLog != nil {
		return
	}
	l.byLog, l.archives = make(map[filename]*watch, len(l.byPath)), map[filename]*watch{}
	l.homes = map[string][]string{}
	for _, path := range slices.Sorted(maps.Keys(l.byPath)) {
		w, index := l.byPath[path], l.byLog
		if isArchive(w.Log) {
			index = l.archives
		}
		if other := index[w.Log]; other == nil || !l.patterns.match(other.Path) {
			index[w.Log] = w
		}
		for _, dir := range w.OldDirs {
			if home := filepath.Dir(string(w.Log)); !slices.Contains(l.homes[string(dir)], home) {
				l.homes[string(dir)] = append(l.homes[string(dir)], home)
			}
		}
		if len(w.Shapes)+len(w.Targets) > 0 {
			l.shaped = append(l.shaped, w)
		}
	}
}

func (l *watchlist) lineageOf(path string) lineage {
	l.index()
	if l.lineages == nil {
		l.lineages = make(map[string]lineage, len(l.previous))
	}
	from, ok := l.lineages[path]
	if !ok {
		from, ok = l.previous[path]
	}
	if !ok {
		from, ok = l.traceOldDirectory(path)
	}
	if !ok {
		from = l.traceName(path)
	}
	l.lineages[path] = from
	return from
}

// traceName takes the farthest ancestor that is watched for the log, and the nearest that is asked
// for as the owner. The file is wanted from when the first of them was asked for.
func (l *watchlist) traceName(path string) lineage {
	from := lineage{family: familyOf(path), ancestors: ancestorsOf(path), log: filename(withoutCompression(path))}
	own := func(name filename) {
		since, asked := l.askedSince(name)
		if asked && (from.owner == "" || since.Before(from.since)) {
			from.owner, from.since = cmp.Or(from.owner, name), since
		}
	}
	from.watched = l.byLog[from.log] != nil
	for _, ancestor := range from.ancestors {
		if w := l.byLog[ancestor]; w != nil {
			from.log, from.derived, from.watched = ancestor, true, true
			own(w.Path)
		}
	}
	for _, ancestor := range from.ancestors {
		dir, name := filepath.Split(string(ancestor))
		if alias, ok := l.aliases[filepath.Clean(dir)]; ok {
			own(filename(filepath.Join(alias, name)))
		}
	}
	l.traceArchive(path, &from)
	if from.archive != nil && from.archive.Written {
		own(from.archive.Path)
	}
	for _, w := range l.shaped {
		switch {
		case path != string(w.Log) && slices.Contains(w.Shapes, shapeOf(path, w.Log)):
			from.family, from.log, from.derived, from.shaped, from.watched = familyOf(string(w.Log)), w.Log, true, true, true
			own(w.Path)
		case w.hasTarget(filename(path)), slices.ContainsFunc(from.ancestors, w.hasTarget):
			own(w.Path)
		}
	}
	return from
}

// directories returns where the generations of the logs that this run asks for may lie.
func (l *watchlist) directories() (dirs []string) {
	for _, w := range l.byPath {
		if !l.patterns.match(w.Path) {
			continue
		}
		dirs = append(dirs, filepath.Dir(string(w.Log)))
		for _, dir := range w.OldDirs {
			dirs = append(dirs, string(dir))
		}
		for _, like := range w.Targets {
			below := strings.ReplaceAll(filepath.Dir(filepath.Join(".", string(like.Shape))), "#", "[0-9]*")
			found, _ := fs.Glob(os.DirFS(string(like.Under)), below) // a malformed pattern names nothing
			for _, dir := range found {
				dirs = append(dirs, filepath.Join(string(like.Under), dir))
			}
		}
	}
	return dirs
}
