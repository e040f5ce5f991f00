package ship

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// maxLooks bounds a scan of files that keep moving.
const maxLooks = 5

// scan notices truncations, and opens the files that have appeared. It looks
// again for as long as something changes: a listing taken in the middle of a
// rotation can show a log's new file and miss the old one, which goes first.
// A log that is still moving at the end is not read until the next scan.
func (t *tracker) scan() error {
	moved := false
	for look := 0; look == 0 || len(t.moving) > 0 && look < maxLooks; look++ {
		moved = moved || len(t.moving) > 0
		clear(t.moving)
		for _, f := range slices.Clone(t.files) {
			if f.refresh() {
				continue
			}
			if err := t.replaced(f); err != nil {
				return err
			}
		}
		t.match(t.list())
	}
	if moved {
		for _, f := range t.files {
			f.stat()
		}
		slices.SortStableFunc(t.files, olderFirst)
	}
	err := t.settle()
	t.scanned = true
	return err
}

// list returns the files that are not open and might be wanted: those that the
// patterns name, and their rotated relatives.
func (t *tracker) list() []candidate {
	open := make(map[identity]*file, len(t.files))
	families := map[filename]bool{}
	for _, f := range t.files {
		open[f.identity], families[f.Family] = f, true
		f.rotated = true
	}
	var found []candidate
	listed := map[string]bool{}
	known := t.families
	t.families = make(map[string]filename, len(known))
	family := func(path string) filename {
		f, ok := known[path]
		if !ok {
			f = familyOf(path)
		}
		t.families[path] = f
		return f
	}
	add := func(path string, named bool) {
		info, err := os.Stat(path)
		if err != nil && named && !errors.Is(err, fs.ErrNotExist) {
			t.report.problem(path, err)
		}
		if !named && errors.Is(err, fs.ErrNotExist) {
			t.moving[family(path)] = true
		}
		if listed[path] = true; err != nil || !info.Mode().IsRegular() {
			return
		}
		if f := open[identityOf(info)]; f != nil {
			f.path, f.rotated = path, f.rotated && path != string(f.Path)
			return
		}
		c := candidate{path: path, info: info}
		if named {
			c.named = filename(path)
			if real, err := filepath.EvalSymlinks(path); err == nil {
				c.path = real
			}
		}
		c.family = family(c.path)
		families[c.family] = families[c.family] || named
		if old, ok := t.dismissed[identityOf(info)]; !ok || old.Name() != info.Name() || !unchanged(old, info) {
			found = append(found, c)
		}
	}
	for _, pattern := range t.patterns {
		for _, path := range expand(pattern) {
			add(path, true)
		}
	}
	for _, c := range t.idle {
		families[c.Family] = families[c.Family] || t.patterns.match(c.Path)
	}
	for _, w := range t.watches {
		families[w.Family] = families[w.Family] || t.patterns.match(w.Path)
	}
	dirs := map[string]bool{}
	for f, wanted := range families {
		if wanted {
			dirs[filepath.Dir(string(f))] = true
		}
	}
	for dir := range dirs {
		entries, _ := os.ReadDir(dir) // rotation may have taken the directory too
		for _, entry := range entries {
			// While ship was stopped, a file may have been renamed to anything.
			if path := filepath.Join(dir, entry.Name()); !listed[path] && entry.Type().IsRegular() && (families[family(path)] || !t.scanned && len(t.idle) > 0) {
				add(path, false)
			}
		}
	}
	return slices.DeleteFunc(found, func(c candidate) bool {
		own := t.ownCursor(identityOf(c.info))
		return !families[c.family] && (own == nil || !t.patterns.match(own.Path))
	})
}
