package ship

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/line"
)

// scan notices truncations, and opens the files that have appeared.
func (t *tracker) scan() error {
	for _, f := range slices.Clone(t.files) {
		if info, err := f.handle.Stat(); err == nil {
			f.info = info
		}
		if !f.intact() {
			if err := t.replaced(f); err != nil {
				return err
			}
		}
	}
	candidates := t.list()
	slices.SortStableFunc(candidates, olderFirst)

	// Inodes settle most cases, so they go before any likeness. A file is opened
	// before its copies are judged, and plain copies before compressed ones.
	before := len(t.files)
	rank := map[*file]int{}
	passes := []func(*candidate) bool{
		func(c *candidate) bool { return t.ownCursor(identityOf(c.info)) != nil },
		(*candidate).original,
		func(c *candidate) bool { return !strings.HasSuffix(c.path, ".gz") },
		func(*candidate) bool { return true },
	}
	done := make([]bool, len(candidates))
	for _, wanted := range passes {
		for i := range candidates {
			if c := &candidates[i]; !done[i] && wanted(c) {
				done[i] = true
				if f := t.consider(c); f != nil {
					t.files, rank[f] = append(t.files, f), i
				}
			}
		}
	}
	slices.SortFunc(t.files[before:], func(a, b *file) int { return cmp.Compare(rank[a], rank[b]) })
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
		if listed[path] = true; err != nil || !info.Mode().IsRegular() {
			return
		}
		if f := open[identityOf(info)]; f != nil {
			f.rotated = f.rotated && path != string(f.Path)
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
		if old, ok := t.dismissed[identityOf(info)]; !ok || old.Name() != info.Name() || old.Size() != info.Size() || !old.ModTime().Equal(info.ModTime()) {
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
			if path := filepath.Join(dir, entry.Name()); !listed[path] && (families[family(path)] || !t.scanned && len(t.idle) > 0) {
				add(path, false)
			}
		}
	}
	return slices.DeleteFunc(found, func(c candidate) bool {
		own := t.ownCursor(identityOf(c.info))
		return !families[c.family] && (own == nil || !t.patterns.match(own.Path))
	})
}

// ownCursor returns the idle cursor that was last in the given inode.
func (t *tracker) ownCursor(id identity) *cursor {
	for _, c := range slices.Backward(t.idle) {
		if c.identity == id && !c.Replaced {
			return c
		}
	}
	return nil
}

// consider opens a candidate if it is to be read, under the right cursor.
func (t *tracker) consider(c *candidate) *file {
	handle, err := os.Open(c.path)
	if err != nil {
		if c.named != "" && !errors.Is(err, fs.ErrNotExist) {
			t.report.problem(c.path, err)
		}
		return nil
	}
	// If rotation has moved the name since the listing, the next scan will see it.
	info, err := handle.Stat()
	if err != nil || !os.SameFile(info, c.info) || slices.ContainsFunc(t.files, func(f *file) bool { return f.identity == identityOf(info) }) {
		handle.Close()
		return nil
	}
	if _, watched := t.watches[c.family]; !watched && c.named != "" && c.original() {
		t.watches[c.family] = watch{Path: c.named, Family: c.family, Since: time.Now()}
		t.batch.dirty = true
	}
	f := &file{content: newContent(handle), info: info, lastData: time.Now()}
	if settled := t.place(f, c); f.cursor == nil {
		if handle.Close(); settled {
			t.dismissed[identityOf(info)] = info
		}
		return nil
	}
	t.idle = slices.DeleteFunc(t.idle, func(c *cursor) bool { return c == f.cursor })
	f.rotated = f.Path != c.named
	f.identity, f.Replaced, f.Lost = identityOf(info), false, time.Time{}
	f.fields = t.fields
	if !slices.ContainsFunc(t.fields, func(field line.Field) bool { return field.Name == FileField }) {
		f.fields = append(slices.Clip(t.fields), line.Field{Name: FileField, Value: string(f.Path)})
	}
	t.report.resolved(c.path)
	t.batch.dirty = t.batch.dirty || f.Offset > 0
	return f
}

// place gives f its cursor: the one that was in it, the one that was in the
// file it is a copy of, or a new one. It gives none to a file that is not to be
// read, and then reports whether that is settled for as long as nothing changes.
func (t *tracker) place(f *file, c *candidate) (settled bool) {
	head, _, _, err := f.span(headBytes, headBytes)
	if err != nil && (t.follow || !errors.Is(err, io.ErrUnexpectedEOF) || len(head) == 0) {
		if c.named != "" && (!t.follow || !errors.Is(err, io.ErrUnexpectedEOF)) {
			t.report.problem(c.path, err)
		}
		return true
	}
	if own := t.ownCursor(identityOf(f.info)); own != nil {
		if f.packed && own.Finished == f.info.Size() && slices.Equal(head, own.Head) {
			f.cursor = own
			return true
		}
		switch like, before, _ := f.compare(head, own); like {
		case same:
			f.cursor, f.window = own, before
			return true
		case undecided:
			return true
		}
		own.Replaced = true
		clear(t.dismissed)
	}
	if adopted, decided := t.adopt(f, c, head); adopted || !decided {
		return true
	}
	if !c.original() {
		if copied, sure := t.copiesOpenFile(f, c); copied {
			return sure
		}
	}
	if c.named != "" {
		f.cursor = &cursor{Path: c.named, Family: c.family}
	} else if w, ok := t.watches[c.family]; ok && !f.info.ModTime().Before(w.Since) {
		f.cursor = &cursor{Path: w.Path, Family: c.family} // rotated before it was ever seen
	}
	return true
}

// mayCopy reports whether, going by names, f could hold a cursor's content.
// Dated files such as app-20270105.log share a family, and often a first line,
// but rotation never makes one from another.
func mayCopy(f *file, c *candidate, of *cursor) bool {
	return of.Family == c.family && (f.packed || c.named == of.Path || familyOf(string(of.Path)) == of.Path)
}

// adopt looks for an idle cursor of the family whose content f holds.
func (t *tracker) adopt(f *file, c *candidate, head []byte) (adopted, decided bool) {
	if len(head) == 0 {
		return false, true
	}
	var best *cursor
	var bestEnd int64
	for _, idle := range slices.Backward(t.idle) {
		// What follows a truncation is new, however much it looks like the old.
		if !mayCopy(f, c, idle) || (c.original() || c.named == idle.Path) && idle.Replaced {
			continue
		}
		like, before, end := f.compare(head, idle)
		if like == undecided {
			return false, false
		}
		if like == same || like == shorter && best == nil && !c.original() && c.named != idle.Path {
			best, bestEnd, f.window = idle, end, before
		}
		if like == same {
			break
		}
	}
	if best == nil {
		return false, true
	}
	// A copy that ends before the cursor was made before the last lines were
	// written. Those were read from the original, and all of the copy with them.
	f.cursor = best
	f.Offset, f.Tail, f.Head, f.Finished = bestEnd, xxh3.Hash(f.window), f.Head[:min(int64(len(f.Head)), bestEnd)], 0
	return true, true
}

// copiesOpenFile reports whether f may be a copy that rotation is making of an
// open file. It must wait until the original is truncated or deleted, and then
// it takes over the cursor.
func (t *tracker) copiesOpenFile(f *file, c *candidate) (copied, sure bool) {
	for _, open := range t.files {
		if !mayCopy(f, c, open.cursor) {
			continue
		}
		if f.isStartOf(open.content) {
			if !t.follow && c.named != "" && f.info.Size() > 0 {
				t.report.notice("skipping %s, which is a copy of %s", c.named, open.Path)
			}
			return true, true
		}
		if !open.intact() { // truncated since this scan began
			return true, false
		}
	}
	return false, false
}
