package ship

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// A log's directory may move under another parent while ship is stopped. Nothing leads there, so it is
// searched for once, when another has taken its place: where programs have their files open, and then outwards from where the directory was.

// maxSearchedNames bounds that search, however many directories are sought.
const maxSearchedNames = 50_000

// findStrayed looks for the directories of idle cursors that are no longer under their parents.
func (t *tracker) findStrayed() {
	sought, listed := map[uint64]bool{}, subdirectories{}
	var near []string
	var strays []*cursor
	for _, c := range t.idle {
		if len(c.Directories) == 0 || c.Sought || c.Deleted && t.scanned || !t.isSearchedFor(c) || c.awaitsHome() {
			continue
		}
		if key := c.Directories[len(c.Directories)-1]; key != 0 && directoryKey(t.directoryOf(c, listed)) != key {
			sought[key], near, strays = true, append(near, filepath.Dir(string(c.Log))), append(strays, c)
		}
	}
	found := findDirectories(sought, near)
	maps.Copy(t.strayed, found)
	for _, c := range strays {
		c.Sought, t.batch.dirty = found[c.Directories[len(c.Directories)-1]] == "", true
	}
}

// directoryOf returns the present path of the directory in which a cursor's file was.
func (t *tracker) directoryOf(c *cursor, listed subdirectories) string {
	if len(c.Directories) > 0 {
		key := c.Directories[len(c.Directories)-1]
		if dir := t.strayed[key]; dir != "" && directoryKey(dir) == key {
			return dir
		}
	}
	return listed.follow(c)
}

// findDirectories returns the paths of some directories by their keys, as far as they are in use or near others.
func findDirectories(sought map[uint64]bool, near []string) map[uint64]string {
	if len(sought) == 0 {
		return nil
	}
	found, devices, seen := map[uint64]string{}, map[uint64]bool{}, map[string]bool{}
	var queue []string
	check := func(dir string) bool { // Another mount's server may be dead, and no renaming leads there.
		if !devices[deviceOf(dir)] {
			return false
		}
		if key := directoryKey(dir); sought[key] {
			found[key] = dir
		}
		return true
	}
	visit := func(dir string) {
		if !seen[dir] && check(dir) {
			queue = append(queue, dir)
		}
		seen[dir] = true
	}
	for _, dir := range near {
		devices[deviceOf(dir)] = true
		visit(dir)
	}
	for _, dir := range directoriesInUse() {
		check(dir)
	}
	for budget := maxSearchedNames; len(queue) > 0 && len(found) < len(sought) && budget > 0; queue = queue[1:] {
		visit(filepath.Dir(queue[0]))
		entries := firstEntries(queue[0], min(budget, maxSearchedNames/10))
		budget -= 1 + len(entries)
		for _, entry := range entries {
			if entry.IsDir() {
				visit(filepath.Join(queue[0], entry.Name()))
			}
		}
	}
	return found
}

// firstEntries lists a part of a directory. What cannot be listed holds nothing that could be read.
func firstEntries(dir string, n int) []os.DirEntry {
	f, err := os.Open(dir)
	if err != nil {
		return nil
	}
	defer f.Close()
	entries, _ := f.ReadDir(n)
	return entries
}

// directoriesInUse returns those of the files that programs have open for writing, as far as they can be seen.
func directoriesInUse() (dirs []string) {
	for _, path := range openDescriptors() {
		link, _ := os.Readlink(path) // It may have been closed since.
		if info, err := os.Lstat(path); err == nil && filepath.IsAbs(link) && info.Mode()&0o200 != 0 {
			dirs = append(dirs, filepath.Dir(link))
		}
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}
