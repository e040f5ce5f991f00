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
)

// arrival is a candidate that has been opened, and has no cursor yet.
type arrival struct {
	candidate
	file *file
	head []byte
	born int64
}

func (a *arrival) id() fileID { return fileID{identityOf(a.info), a.born} }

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
	// A cursor goes to a rotated file, if one fits, before the log's new file.
	arrivals = t.apply(arrivals, func(a *arrival) int { return (a.distance() + 2) % 3 }, t.byInode, t.beingCompressed, t.byTime, t.byContent)
	// A backup takes the cursor only if rotation left no copy, and the longest backup first.
	arrivals = t.apply(arrivals, func(a *arrival) int { return -int(a.info.Size()) }, t.byRecord)
	// A file is taken before whatever may be a copy of it.
	t.apply(arrivals, (*arrival).distance, t.byElimination)
}

// apply runs rules over arrivals, by rank and then the oldest first, and returns those that all rules passed.
func (t *tracker) apply(arrivals []*arrival, rank func(*arrival) int, rules ...func(*arrival) verdict) []*arrival {
	slices.SortStableFunc(arrivals, func(a, b *arrival) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), a.info.ModTime().Compare(b.info.ModTime()), strings.Compare(a.path, b.path))
	})
	for _, rule := range rules {
		arrivals = slices.DeleteFunc(arrivals, func(a *arrival) bool {
			v := revisit // a new name has been learnt, so the families in this listing are out of date
			if t.families != nil {
				v = rule(a)
			}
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
	return arrivals
}

// distance counts the steps of rotation between a file and the original.
func (a *arrival) distance() int {
	switch {
	case a.original() && a.named != "" && !a.file.packed:
		return 0
	case !a.file.packed:
		return 1
	}
	return 2
}

// minCompressedBytes is the longest magic number of a compressed format.
const minCompressedBytes = 10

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
	if compressionSuffix.MatchString(c.path) && info.Size() < minCompressedBytes && !newContent(handle).packed { // too little to show that it is compressed
		handle.Close()
		return nil
	}
	c.info = info
	a := &arrival{candidate: c, born: birthOf(handle), file: &file{content: newContent(handle), info: info, lastData: time.Now()}}
	var text unpacked
	a.head, _, text, err = a.file.span(headBytes, headBytes)
	if err != nil && (t.follow || len(a.head) == 0) {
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
	a.file.marked = text.marked
	return a
}

// take starts reading a file that has its cursor.
func (t *tracker) take(a *arrival) {
	f := a.file
	t.idle = slices.DeleteFunc(t.idle, func(c *cursor) bool { return c == f.cursor })
	f.fileID, f.Replaced, f.Deleted, f.Lost = a.id(), false, false, time.Time{}
	f.At, f.Ended = filename(a.path), 0
	f.Head, f.Modified = a.head, a.info.ModTime().UnixNano()
	f.path, f.original, f.rotated = a.path, a.original() && f.Family == a.family, f.Path != a.named
	f.Packed = f.packed && withoutCompression(a.path) != a.path
	f.Rotated = f.rotated || !f.original && (f.Packed || generationSuffix.MatchString(a.path) || a.family != familyOf(a.path))
	f.fields, f.encoding = fieldsFor(f.cursor, t.fields), t.encoding
	t.files, t.moving[f.Family], t.batch.dirty = append(t.files, f), true, true
	if _, watched := t.watches[f.Family]; !watched && f.original && a.named != "" {
		t.watches[f.Family] = watch{Path: a.named, Family: f.Family, Since: t.looked}
	}
	t.learnName(a.path, f.Family)
	t.report.resolved(a.path)
}

// ownCursor returns the idle cursor that was last in a's inode. Device numbers
// may change when a machine restarts, and the time of birth then stands in.
func (t *tracker) ownCursor(a *arrival) *cursor {
	id := a.id()
	for _, c := range slices.Backward(t.idle) {
		if c.Inode != id.Inode || c.Replaced || c.Deleted || a.named == "" && !t.patterns.match(c.Path) && a.family != c.Family {
			continue
		}
		if c.Born != 0 && id.Born != 0 {
			if c.Born == id.Born {
				return c
			}
		} else if c.Device == id.Device && (len(c.Head) > 0 || strings.HasPrefix(a.path, stemOf(c.Family))) {
			return c
		}
	}
	return nil
}

// byInode gives a file the cursor that was in it, if its content still fits.
func (t *tracker) byInode(a *arrival) verdict {
	f, own := a.file, t.ownCursor(a)
	if own == nil {
		return pass
	}
	// Version 1 of the state counts an archive's headers as text. What it finished stays finished.
	oldArchive := isTar(own.Head) && (own.Finished == a.info.Size() || own.Offset == a.info.Size())
	if f.packed && (oldArchive || own.Finished == a.info.Size() && slices.Equal(a.head, own.Head)) {
		f.cursor, own.Finished = own, a.info.Size()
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

// byRecord gives a file the cursor that it was seen to be a copy of.
func (t *tracker) byRecord(a *arrival) verdict {
	return t.inherit(a, same, func(c *cursor) bool { return slices.Contains(c.Copies, a.id()) })
}

// byTime gives a copy the cursor of the file whose text and time of modification it has.
func (t *tracker) byTime(a *arrival) verdict { return t.inherit(a, same, a.keptTimeOf) }

// byContent gives a copy the cursor of the file that it was made from.
func (t *tracker) byContent(a *arrival) verdict {
	return t.inherit(a, same, func(c *cursor) bool { return !slices.Contains(c.Copies, a.id()) })
}

// byElimination deals with files that hold no cursor's place.
func (t *tracker) byElimination(a *arrival) verdict {
	w, watched := t.watches[a.family]
	if len(a.head) == 0 && (!a.original() || a.named == "") { // it may yet become a copy of anything
		return dismiss
	}
	if len(a.head) > 0 && (a.named != "" || watched) {
		if v := t.copiesOpenFile(a); v != pass {
			return v
		}
	}
	// This copy was made before the last lines were written. Those were read
	// from the original, and all of the copy with them.
	if v := t.inherit(a, shorter, nil); v != pass {
		return v
	}
	switch {
	case !a.file.packed && !a.file.holds(a.head, 0): // truncated since it was opened
		t.moving[a.family] = true
		return revisit
	case a.named != "":
		a.file.cursor = &cursor{Path: a.named, Family: a.family}
	case !watched || !t.patterns.match(w.Path) || a.info.ModTime().Before(w.Since):
		return dismiss
	default: // rotated before it was ever seen
		a.file.cursor = &cursor{Path: w.Path, Family: a.family}
	}
	return taken
}

// inherit gives a file an idle cursor to whose content it has the wanted
// likeness: the one that has read most, and of those the newest.
func (t *tracker) inherit(a *arrival, want likeness, only func(*cursor) bool) verdict {
	var best *cursor
	var bestEnd int64
	for _, c := range slices.Backward(t.idle) {
		if best != nil && c.Offset <= best.Offset || only != nil && !only(c) || !headsAgree(a.head, c.Head) || !t.mayInherit(a, c, want) {
			continue
		}
		switch like, before, end := a.file.compare(a.head, c); like {
		case undecided:
			return t.postpone(a)
		case want:
			best, bestEnd, a.file.window = c, end, before
		}
	}
	if best == nil {
		return pass
	}
	a.file.cursor, a.file.inherited = best, true
	best.Offset, best.Tail, best.Finished = bestEnd, xxh3.Hash(a.file.window), 0
	return taken
}
