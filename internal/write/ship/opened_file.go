package ship

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"
)

// openedFile is a candidate that has been opened, and has no cursor yet.
type openedFile struct {
	candidate
	file *file
	head []byte
	born int64
	// repeats is how many bytes at its start were sent before, perhaps from another file.
	repeats int64
	// inTransit says that it has a temporary name, or may be the copy of a generation that has. That is newer than any archive.
	inTransit bool
	// isOrphan says that it has left with its directory, and that its path is the one that it had.
	isOrphan bool
}

func (t *tracker) openCandidate(c candidate) *openedFile {
	complain := func(err error) {
		switch {
		case !c.wanted(), errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, io.ErrUnexpectedEOF) && (t.follow || c.named == ""): // One run does not wait for a file that it was to read by name.
			t.noteCutShort(c.path, c.info)
		default:
			t.report.problem(c.path, err)
		}
	}
	handle, err := t.descriptors.open(c.path)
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
	source, temporary := strings.CutSuffix(c.path, temporarySuffix)
	mayBePacked := withoutCompression(c.path) != c.path || c.archive != nil ||
		temporary && !missing(filename(source)) && (info.Size() == 0 || !content{handle: handle}.holds([]byte("\n"), info.Size()-1))
	if mayBePacked && info.Size() < minCompressedBytes && !newContent(handle).packed { // too little to show that it is compressed
		if c.wanted() && info.Size() > 0 && isArchive(filename(c.path)) {
			t.noteCutShort(c.path, info)
		}
		handle.Close()
		return nil
	}
	c.info = info
	a := &openedFile{candidate: c, born: handle.id.Born, file: &file{content: newContent(handle), info: info, lastData: time.Now()}}
	a.file.noteWrite()
	a.inTransit = temporary || !a.original() && c.derived && t.watches.lineageOf(string(c.log)+temporarySuffix).shaped && !missing(c.log+temporarySuffix)
	a.head, a.file.marked, err = a.file.head(info.Size())
	// An archive that is being appended to has finished parts, which may be shorter than a head.
	appending := errors.Is(err, io.ErrUnexpectedEOF) && slices.ContainsFunc(t.idle, func(own *cursor) bool {
		return a.hasInodeOf(own) && own.Rotated && len(own.Head) > 0 && bytes.HasPrefix(a.head, own.Head)
	})
	if err != nil && !appending && (t.follow || len(a.head) == 0) {
		switch {
		case errors.Is(err, errMoved):
			t.moving[c.family] = true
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
	return a
}

func (a *openedFile) id() fileID { return fileID{identityOf(a.info), a.born} }

// distance counts the steps of rotation between a file and the original.
func (a *openedFile) distance() int {
	switch {
	case isBackup(a.path):
		return 4
	case a.original() && !a.file.packed:
		return 0
	case !a.file.packed:
		return 1
	case a.archive == nil:
		return 2
	}
	return 3
}

// claim ranks the files that fit one cursor. Another instance's log may start with the same banner, so it comes after the generations.
func (a *openedFile) claim() int {
	switch {
	case a.inTransit && a.distance() == 1:
		return 4
	case a.named == "" && hasInstanceName(a.path, a.owner):
		return [...]int{4, 2, 3, 3, 5}[a.distance()]
	}
	return [...]int{4, 0, 1, 1, 5}[a.distance()]
}

// resume gives a file a cursor, at the place up to which its text is known to be sent.
func (a *openedFile) resume(c *cursor, p prefixMatch) {
	c.moveTo(p)
	a.file.cursor, a.file.window = c, p.before
}

// hasInodeOf reports whether a is the file that a cursor was last in. Device
// numbers may change when a machine restarts, and the time of birth then stands in.
func (a *openedFile) hasInodeOf(c *cursor) bool {
	id := a.id()
	if c.Born != 0 && id.Born != 0 {
		return c.Inode == id.Inode && c.Born == id.Born
	}
	return c.identity == id.identity && (len(c.Head) > 0 || strings.HasPrefix(a.path, stemOf(c.Family)))
}

// prefers chooses between cursors that have read the same text. Files choose the
// oldest first, so one that has neither's name leaves the newer to those after it.
func (a *openedFile) prefers(c, other *cursor) bool {
	if a.compresses(c) != a.compresses(other) {
		return a.compresses(c)
	}
	if a.distance() == 1 { // Plain generations choose before archives, which are older.
		return c.Born > other.Born
	}
	return c.Born < other.Born
}
