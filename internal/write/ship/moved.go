package ship

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
)

// A log's directory may be renamed, and another put in its place. The old files are still
// to be read, since a program may have them open. This file finds them, and fork.go deals with the new.

// stepsTo returns the names that lead from the root to a directory.
func stepsTo(dir string) []string {
	return strings.FieldsFunc(dir, func(r rune) bool { return r == filepath.Separator })
}

// noteDirectories records which directories lead to a file, unless it has just left them.
func (f *file) noteDirectories() {
	var keys []uint64
	dir := "/"
	for _, name := range stepsTo(filepath.Dir(string(f.At))) {
		dir = filepath.Join(dir, name)
		keys = append(keys, directoryKey(dir))
	}
	if info, err := os.Stat(string(f.At)); err == nil && os.SameFile(info, f.info) {
		f.Directories, f.Sought = keys, false
	}
}

// subdirectories holds the names in the directories that one search has listed, by their keys.
type subdirectories map[string]map[uint64]string

func (s subdirectories) of(parent string) map[uint64]string {
	if s[parent] == nil {
		s[parent] = map[uint64]string{}
		entries, _ := os.ReadDir(parent) // what cannot be listed holds nothing that could be read
		for _, entry := range entries {
			if entry.IsDir() {
				s[parent][directoryKey(filepath.Join(parent, entry.Name()))] = entry.Name()
			}
		}
	}
	return s[parent]
}

// follow returns the present path of the directory in which a cursor's file was. It lists a
// parent only where a name has lost its directory, and enters no other than the one that had the name.
func (s subdirectories) follow(c *cursor) string {
	dir := "/"
	for i, name := range stepsTo(filepath.Dir(string(c.At))) {
		if i < len(c.Directories) && c.Directories[i] != 0 && directoryKey(filepath.Join(dir, name)) != c.Directories[i] {
			name = cmp.Or(s.of(dir)[c.Directories[i]], name)
		}
		dir = filepath.Join(dir, name)
	}
	return dir
}

// awaitsHome reports whether a cursor's log has nothing in the place of its directory, which may come back.
func (c *cursor) awaitsHome() bool {
	home := filepath.Dir(string(c.Log))
	return isWithin(filepath.Dir(string(c.At)), home) && missing(filename(home))
}

// findMoved returns the paths of those cursors' files whose directory, or a parent, has another name.
func (t *tracker) findMoved(sought []*cursor) map[*cursor]string {
	listed, byDir := subdirectories{}, map[string]map[uint64]*cursor{}
	for _, c := range sought {
		if len(c.Directories) == 0 || c.awaitsHome() {
			continue
		}
		if dir := t.directoryOf(c, listed); dir != filepath.Dir(string(c.At)) {
			if byDir[dir] == nil {
				byDir[dir] = map[uint64]*cursor{}
			}
			byDir[dir][c.Inode] = c
		}
	}
	found := map[*cursor]string{}
	for dir, byInode := range byDir {
		entries, _ := os.ReadDir(dir) // it may have gone since
		for _, entry := range entries {
			if !entry.Type().IsRegular() {
				continue
			}
			if info, err := entry.Info(); err == nil && byInode[identityOf(info).Inode] != nil {
				found[byInode[identityOf(info).Inode]] = filepath.Join(dir, entry.Name())
			}
		}
	}
	return found
}

// movedDirectories returns the directories, other than their logs', in which idle cursors' files are or were last.
// Those that a listing has found need no search.
func (t *tracker) movedDirectories(listed []candidate) (dirs []string) {
	inodes := map[uint64]bool{}
	for _, c := range listed {
		inodes[identityOf(c.info).Inode] = true
	}
	var sought []*cursor
	for _, c := range t.idle {
		if !t.isSearchedFor(c) || c.At == "" {
			continue
		}
		if dir := filepath.Dir(string(c.At)); dir != filepath.Dir(string(c.Log)) {
			dirs = append(dirs, dir)
		}
		if !c.Replaced && !c.Deleted && !inodes[c.Inode] && !t.stillExists(c) {
			sought = append(sought, c)
		}
	}
	for _, path := range t.findMoved(sought) {
		dirs = append(dirs, filepath.Dir(path))
	}
	return dirs
}

// relocateMoved finds the open files that have left with their directories.
func (t *tracker) relocateMoved() {
	var sought []*cursor
	for _, f := range t.files {
		if !f.rotated || f.remnant || deleted(f.info) {
			continue
		}
		if info, err := os.Stat(string(f.At)); err != nil || !os.SameFile(info, f.info) {
			sought = append(sought, f.cursor)
		}
	}
	found := t.findMoved(sought)
	for _, f := range t.files {
		if info, err := os.Stat(found[f.cursor]); found[f.cursor] != "" && err == nil && os.SameFile(info, f.info) {
			f.path, t.batch.dirty = found[f.cursor], true
			f.relocate()
		}
	}
}
