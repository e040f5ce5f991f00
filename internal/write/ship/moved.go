package ship

import (
	"maps"
	"os"
	"path/filepath"
)

// A log's directory may be renamed, and another put in its place. The old files are still
// to be read, since a program may have them open. This file finds them, and fork.go deals with the new.

// findMoved looks for the files of some cursors where their directory may have gone: under
// another name in the same place, or below such a parent. It returns the paths that it finds.
func findMoved(dir string, sought []*cursor) map[*cursor]string {
	found, stems, born := map[*cursor]string{}, map[filename]bool{}, sought[0].Born
	byInode := map[uint64]*cursor{}
	for _, c := range sought {
		byInode[c.Inode], born = c, min(born, c.Born)
		stems[familyOf(filepath.Base(string(c.At)))], stems[familyOf(filepath.Base(string(c.Log)))] = true, true
	}
	for level, below := dir, ""; len(found) == 0 && level != filepath.Dir(level); level, below = filepath.Dir(level), filepath.Join(filepath.Base(level), below) {
		// A renaming changes the parent, so most directories need not be read.
		parent := filepath.Dir(level)
		if info, err := os.Stat(parent); err != nil || changeOf(info).UnixNano() < born {
			continue
		}
		siblings, _ := os.ReadDir(parent) // what cannot be listed holds nothing that could be read
		for _, sibling := range siblings {
			if !sibling.IsDir() || sibling.Name() == filepath.Base(level) {
				continue
			}
			if info, err := sibling.Info(); err != nil || changeOf(info).UnixNano() < born {
				continue
			}
			other := filepath.Join(parent, sibling.Name(), below)
			entries, _ := os.ReadDir(other)
			for _, entry := range entries {
				if !stems[familyOf(entry.Name())] {
					continue
				}
				if info, err := entry.Info(); err == nil && byInode[identityOf(info).Inode] != nil {
					found[byInode[identityOf(info).Inode]] = filepath.Join(other, entry.Name())
				}
			}
		}
	}
	return found
}

// findAllMoved is findMoved for cursors in any directories. One that has
// nothing in its place may come back, and its cursors wait for that.
func findAllMoved(sought []*cursor) map[*cursor]string {
	byDir, found := map[string][]*cursor{}, map[*cursor]string{}
	for _, c := range sought {
		dir := filepath.Dir(string(c.At))
		byDir[dir] = append(byDir[dir], c)
	}
	for dir, cursors := range byDir {
		if filepath.IsAbs(dir) && (!missing(filename(dir)) || dir != filepath.Dir(string(cursors[0].Log))) {
			maps.Copy(found, findMoved(dir, cursors))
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
	for _, path := range findAllMoved(sought) {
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
	found := findAllMoved(sought)
	for _, f := range t.files {
		if info, err := os.Stat(found[f.cursor]); found[f.cursor] != "" && err == nil && os.SameFile(info, f.info) {
			f.path, t.batch.dirty = found[f.cursor], true
			f.relocate()
		}
	}
}
