package ship

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/line"
)

// arrival is a candidate that has been opened, and has no cursor yet.
type arrival struct {
	candidate
	file *file
	head []byte
}

// verdict is what a rule makes of an arrival.
type verdict int

const (
	pass    verdict = iota // on to the next rule
	taken                  // the file has its cursor
	dismiss                // not to be read, for as long as nothing changes
	revisit                // not to be read yet: look again at the next scan
)

// match opens the candidates that are to be read, each under the right cursor.
//
// Each rule sees every file before the next rule sees any, from the surest to
// the weakest. Otherwise a half-written copy, whose few bytes look like the
// start of anything, could take a cursor that another file matches exactly.
func (t *tracker) match(candidates []candidate) {
	var arrivals []*arrival
	seen := map[identity]bool{}
	for _, c := range candidates {
		if id := identityOf(c.info); !seen[id] {
			if a := t.openCandidate(c); a != nil {
				arrivals, seen[id] = append(arrivals, a), true
			}
		}
	}
	// A file is taken before whatever may be a copy of it.
	slices.SortStableFunc(arrivals, func(a, b *arrival) int { return cmp.Compare(a.distance(), b.distance()) })

	for _, rule := range []func(*arrival) verdict{t.byInode, t.byContent, t.byElimination} {
		arrivals = slices.DeleteFunc(arrivals, func(a *arrival) bool {
			v := rule(a)
			switch v {
			case taken:
				t.take(a)
			case dismiss:
				t.dismissed[identityOf(a.info)] = a.info
				fallthrough
			case revisit:
				a.file.handle.Close()
			}
			return v != pass
		})
	}
}

// distance counts the steps of rotation between a file and the original.
func (a *arrival) distance() int {
	switch {
	case a.original():
		return 0
	case !a.file.packed:
		return 1
	}
	return 2
}

func (t *tracker) openCandidate(c candidate) *arrival {
	complain := func(err error) {
		// A followed file that ends too soon is still being compressed.
		if c.named != "" && !errors.Is(err, fs.ErrNotExist) && (!t.follow || !errors.Is(err, io.ErrUnexpectedEOF)) {
			t.report.problem(c.path, err)
		}
	}
	handle, err := os.Open(c.path)
	if err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			t.moving[c.family] = true
		}
		complain(err)
		return nil
	}
	info, err := handle.Stat()
	if err != nil || !os.SameFile(info, c.info) {
		t.moving[c.family] = true
		handle.Close()
		return nil
	}
	if strings.HasSuffix(c.path, ".gz") && info.Size() < 2 { // too little to show that it is compressed
		handle.Close()
		return nil
	}
	c.info = info
	a := &arrival{candidate: c, file: &file{content: newContent(handle), info: info, lastData: time.Now()}}
	if a.head, _, _, err = a.file.span(headBytes, headBytes); err != nil && (t.follow || len(a.head) == 0) {
		switch {
		case a.file.packed:
			t.dismissed[identityOf(info)] = info
			complain(err)
		case errors.Is(err, io.EOF): // truncated just now
			t.moving[c.family] = true
		default:
			complain(err)
		}
		handle.Close()
		return nil
	}
	if _, watched := t.watches[c.family]; !watched && c.named != "" && c.original() {
		t.watches[c.family] = watch{Path: c.named, Family: c.family, Since: time.Now()}
		t.batch.dirty = true
	}
	return a
}

// take starts reading a file that has its cursor.
func (t *tracker) take(a *arrival) {
	f := a.file
	t.idle = slices.DeleteFunc(t.idle, func(c *cursor) bool { return c == f.cursor })
	f.identity, f.Replaced, f.Lost = identityOf(a.info), false, time.Time{}
	f.rotated, f.fields = f.Path != a.named, t.fields
	if !slices.ContainsFunc(t.fields, func(field line.Field) bool { return field.Name == FileField }) {
		f.fields = append(slices.Clip(t.fields), line.Field{Name: FileField, Value: string(f.Path)})
	}
	f.path, f.original, f.start = a.path, a.original() && f.Family == a.family, a.head
	t.files, t.moving[f.Family] = append(t.files, f), true
	t.report.resolved(a.path)
	t.batch.dirty = t.batch.dirty || f.Offset > 0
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

// byInode gives a file the cursor that was in it, if its content still fits.
func (t *tracker) byInode(a *arrival) verdict {
	f, own := a.file, t.ownCursor(identityOf(a.info))
	if own == nil {
		return pass
	}
	if f.packed && own.Finished == a.info.Size() && slices.Equal(a.head, own.Head) {
		f.cursor = own
		return taken
	}
	switch like, before, _ := f.compare(a.head, own); like {
	case same:
		f.cursor, f.window = own, before
		return taken
	case undecided:
		return t.postpone(a)
	}
	own.Replaced = true
	clear(t.dismissed)
	return pass
}

// postpone deals with a file that could not be read as far as its size promised.
func (t *tracker) postpone(a *arrival) verdict {
	if info, err := a.file.handle.Stat(); a.file.packed || err != nil || unchanged(a.info, info) {
		return dismiss
	}
	t.moving[a.family] = true
	return revisit
}

// byContent gives a copy the cursor of the file that it was made from.
func (t *tracker) byContent(a *arrival) verdict { return t.adopt(a, same) }

// byElimination deals with files that hold no cursor's place.
func (t *tracker) byElimination(a *arrival) verdict {
	if !a.original() {
		if len(a.head) == 0 { // it may yet become a copy of anything
			return dismiss
		}
		if v := t.copiesOpenFile(a); v != pass {
			return v
		}
		// This copy was made before the last lines were written. Those were read
		// from the original, and all of the copy with them.
		if v := t.adopt(a, shorter); v != pass {
			return v
		}
	}
	if a.named != "" {
		a.file.cursor = &cursor{Path: a.named, Family: a.family}
		return taken
	}
	if w, ok := t.watches[a.family]; ok && !a.info.ModTime().Before(w.Since) {
		a.file.cursor = &cursor{Path: w.Path, Family: a.family} // rotated before it was ever seen
		return taken
	}
	return dismiss
}

// mayCopy reports whether, going by names, a file could hold a cursor's content.
// Dated files such as app-20270105.log share a family, and often a first line,
// but rotation never makes one from another.
func (a *arrival) mayCopy(of *cursor) bool {
	return of.Family == a.family && (a.file.packed || a.named == of.Path || familyOf(string(of.Path)) == of.Path)
}

// adopt gives a file the newest idle cursor whose content it has the wanted likeness to.
func (t *tracker) adopt(a *arrival, want likeness) verdict {
	for _, c := range slices.Backward(t.idle) {
		// What follows a truncation is new, however much it looks like the old.
		inPlace := a.original() || a.named == c.Path
		if len(a.head) == 0 || !a.mayCopy(c) || inPlace && (c.Replaced || want == shorter) {
			continue
		}
		switch like, before, end := a.file.compare(a.head, c); like {
		case undecided:
			return t.postpone(a)
		case want:
			a.file.cursor, a.file.window = c, before
			c.Offset, c.Tail, c.Head, c.Finished = end, xxh3.Hash(before), c.Head[:min(int64(len(c.Head)), end)], 0
			return taken
		}
	}
	return pass
}

// copiesOpenFile sets aside what may be a copy that rotation is making of an
// open file. Once the original is truncated or deleted, it takes over the cursor.
func (t *tracker) copiesOpenFile(a *arrival) verdict {
	for _, open := range t.files {
		if !a.mayCopy(open.cursor) {
			continue
		}
		if a.file.isStartOf(open.content) {
			if !t.follow && a.named != "" && a.info.Size() > 0 {
				t.report.notice("skipping %s, which is a copy of %s", a.named, open.Path)
			}
			// Truncating a file that was empty when last seen would go unnoticed.
			if len(open.start) == 0 {
				return revisit
			}
			return dismiss
		}
		if !open.intact() { // truncated since this scan began
			t.moving[a.family] = true
			return revisit
		}
	}
	return pass
}
