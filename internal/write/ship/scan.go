package ship

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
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
		t.undecided, t.looked = false, time.Now()
		for _, f := range slices.Clone(t.files) {
			if err := t.refresh(f); err != nil {
				return err
			}
		}
		candidates := t.list()
		for _, f := range t.files {
			if f.rotated && t.families[f.path] != f.Family {
				t.learnName(f.path, f.Family)
			}
		}
		t.match(candidates)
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

func (t *tracker) refresh(f *file) error {
	was, seen := f.info, len(f.Head)
	if !f.refresh() {
		return t.replaced(f)
	}
	t.batch.dirty = t.batch.dirty || len(f.Head) > seen
	if f.info.Size() == was.Size() && !unchanged(was, f.info) { // perhaps written again, so that its copies are no longer copies
		clear(t.dismissed)
	}
	return nil
}

// searchFor is how long after a file's loss its whole directory is searched for a copy.
const searchFor = time.Minute

// familyOf also knows the names that each log was seen to rotate to.
func (t *tracker) familyOf(path string) filename {
	family := familyOf(path)
	for _, w := range t.watches {
		if len(w.Shapes) > 0 && slices.Contains(w.Shapes, shapeOf(path, w.Family)) {
			return w.Family
		}
	}
	return family
}

// learnName notes that a log was rotated to a path, if that is no usual name.
// Other generations, which ship never saw, can then be known by theirs.
func (t *tracker) learnName(path string, family filename) {
	w, watched := t.watches[family]
	if !watched || path == string(w.Path) || filepath.Dir(path) != filepath.Dir(string(family)) || t.familyOf(path) == family {
		return
	}
	w.Shapes = append(w.Shapes[max(len(w.Shapes)+1-maxShapes, 0):], shapeOf(path, family))
	t.watches[family], t.families = w, nil
	t.moving[family], t.batch.dirty = true, true
	clear(t.dismissed)
}

const maxShapes = 8

// list returns the files that are not open and might be wanted: those that the
// patterns name, their rotated relatives, and the neighbours of a missing file.
func (t *tracker) list() []candidate {
	open := make(map[identity]*file, len(t.files))
	families := map[filename]bool{}
	for _, f := range t.files {
		open[f.identity], families[f.Family] = f, true
		f.rotated = true
	}
	var found []candidate
	var present []*file
	listed := map[string]bool{}
	known := t.families
	t.families = make(map[string]filename, len(known))
	family := func(path string) filename {
		f, ok := known[path]
		if !ok {
			f = t.familyOf(path)
		}
		t.families[path] = f
		return f
	}
	add := func(path string, named bool) {
		info, err := os.Stat(path)
		if err != nil && named && !errors.Is(err, fs.ErrNotExist) {
			t.report.problem(path, err)
		}
		if !named && errors.Is(err, fs.ErrNotExist) && families[family(path)] {
			t.moving[family(path)] = true
		}
		listed[path] = true
		if err != nil || !info.Mode().IsRegular() {
			return
		}
		if f := open[identityOf(info)]; f != nil {
			f.path, f.rotated = path, f.rotated && path != string(f.Path)
			present = append(present, f)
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
	searched := map[string]bool{} // directories in which a file may have any name
	for _, c := range t.idle {
		wanted := t.patterns.match(c.Path)
		families[c.Family] = families[c.Family] || wanted
		if wanted && (!t.scanned || c.Lost.IsZero() || time.Since(c.Lost) < searchFor) {
			searched[filepath.Dir(string(c.Family))] = true
		}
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
			if path := filepath.Join(dir, entry.Name()); !listed[path] && entry.Type().IsRegular() && (families[family(path)] || searched[dir]) {
				add(path, false)
			}
		}
	}
	for _, f := range present {
		if f.rotated {
			f.At, f.Rotated = filename(f.path), true
		}
	}
	return found
}
