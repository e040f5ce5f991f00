package ship

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A tar archive never goes on from a log's cursor: that its first file is a log says nothing of its other
// files, which nobody may have asked for. So an archive is either sent whole, because the user named it,
// or it is left unread. If it starts with a log's text it is left unread, and the run says so and fails.

var tarName = regexp.MustCompile(`\.(tgz|tar(\.\w+)?)$`)

// member is one of an archive's files.
type member struct {
	name     string
	modified time.Time
	head     []byte
	// text is all of it, and can be read only while the member is visited.
	text io.Reader
}

// members visits an archive's files that have some text, as far as the archive can be read.
func (c content) members(yield func(member) bool) {
	text, _ := c.open() // A failure leaves no archive.
	archive, isArchive := text.Reader.(*tarText)
	pauseBetweenFiles(text.Reader)
	for isArchive {
		rest := &stickyReader{from: archive}
		head, _ := io.ReadAll(io.LimitReader(rest, headBytes)) // rest keeps the error
		if len(head) > 0 && archive.header != nil {
			if !yield(member{archive.header.Name, archive.header.ModTime, head, io.MultiReader(bytes.NewReader(head), rest)}) {
				return
			}
		}
		if _, err := io.Copy(io.Discard, rest); !errors.Is(err, errNextFile) {
			return
		}
	}
}

// byTar holds back the tar archives that are not to be sent. It runs once the logs have their cursors.
func (t *tracker) byTar(a *openedFile) verdict {
	for m := range a.file.members {
		if c := t.logThatStarts(a, m); c != nil {
			c.Archive, t.batch.dirty = filename(a.path), true
			t.reportUnreadTar(a.path, "starts with the text of", c.Path)
			return dismiss
		}
		if log := t.unseenLogIn(a, m); log != "" && a.named == "" {
			t.reportUnreadTar(a.path, "may have lines of", log)
			return dismiss
		}
		break
	}
	if a.named != "" || t.followsTar(a) {
		return pass
	}
	if a.wanted() && len(a.head) > 0 && !slices.ContainsFunc(t.files, func(f *file) bool { return f.startsLike(a.head) }) {
		t.reportUnreadTar(a.path, "may have lines of", a.owner)
	}
	return dismiss
}

// followsTar reports whether an archive may be a generation of a log that is itself a tar archive.
func (t *tracker) followsTar(a *openedFile) bool {
	return slices.ContainsFunc(t.cursors(), func(c *cursor) bool { return c.Tar && (c.Log == a.log || c.startsLike(a.head)) })
}

func (c *cursor) startsLike(head []byte) bool { return len(c.Head) > 0 && headsAgree(head, c.Head) }

// logThatStarts returns the cursor of a log with whose text an archive's first member starts, or nil.
// An archive that nobody named matters only if it may be what has become of a log that is gone.
func (t *tracker) logThatStarts(a *openedFile, first member) *cursor {
	for _, c := range slices.Backward(t.idle) {
		mayBeRotated := t.patterns.match(c.Path) && !t.stillExists(c) && !modifiedBefore(a.info, time.Unix(0, c.Modified)) &&
			(c.Archive != "" || c.Lost.IsZero() || time.Since(c.Lost) < searchFor)
		if c.InTar || !c.startsLike(first.head) || a.named == "" && !mayBeRotated {
			continue
		}
		if a.file.firstMember().matchPrefix(c).like != different {
			return c
		}
	}
	for _, f := range t.files {
		if f.InTar || f.remnant || !f.startsLike(first.head) || a.named == "" && (!deleted(f.info) || f.Rotated) {
			continue
		}
		if isStart, _ := a.file.firstMember().isStartOf(f.content, math.MaxInt64); isStart || f.isAllIn(a.file) {
			return f.cursor
		}
	}
	return nil
}

// firstMember returns the text of an archive's first file.
func (c content) firstMember() content {
	c.onlyFirst = true
	return c
}

// unseenLogIn returns the name of a log that this run asks for, if a member has that name or a generation's, and text that no cursor knows.
func (t *tracker) unseenLogIn(a *openedFile, m member) filename {
	dir, name := filepath.Dir(a.path), filepath.Clean("/"+m.name)
	was := filepath.Join(dir, filepath.Base(name))
	if !a.isOrphan && !strings.HasSuffix(was, name) || slices.ContainsFunc(t.cursors(), func(c *cursor) bool { return c.startsLike(m.head) }) {
		return ""
	}
	from := t.watches.lineageOf(was)
	log := cmp.Or(t.watches.nameOf(was), from.owner)
	if since, asked := t.watches.askedSince(log); !asked || m.modified.Before(since.Truncate(time.Second)) || modifiedBefore(a.info, since) {
		return ""
	}
	return log
}

// byOrphanTar is byTar for an archive that was made in a log's directory after that was renamed, so that nobody has named it.
func (t *tracker) byOrphanTar(s orphan) verdict {
	for m := range s.file.members {
		log := t.unseenLogIn(s.openedFile, m)
		for _, c := range t.idle {
			if c.startsLike(m.head) && t.patterns.match(c.Path) && !t.stillExists(c) {
				log = c.Path
			}
		}
		if log != "" {
			t.reportUnreadTar(s.real, "may have lines of", log)
			break
		}
	}
	return dismiss
}

func (t *tracker) reportUnreadTar(path, relation string, log filename) {
	t.report.lost = true
	t.report.once("leaving %s unread: it is a tar archive that %s %s, and any lines that only it has are not sent. "+
		"To send them, unpack the log into its directory under a rotated name, such as NAME.1, and move the archive away", path, relation, log)
}

// reportSentMembers tells of the logs in an archive that is about to be sent whole.
func (t *tracker) reportSentMembers(a *openedFile) {
	sent := slices.DeleteFunc(t.cursors(), func(c *cursor) bool { return c.Offset == 0 || c.InTar })
	if len(sent) == 0 {
		return
	}
	slices.SortStableFunc(sent, func(a, b *cursor) int { return cmp.Compare(a.Offset, b.Offset) })
	for m := range a.file.members {
		w := walk{from: unpacked{Reader: m.text}}
		for _, c := range sent {
			if !c.startsLike(m.head) {
				continue
			}
			t.report.once("%s in %s starts as %s does. A tar archive is sent whole, so lines may repeat", m.name, a.path, c.Path)
			if w.to(c.Offset) == nil && w.at == c.Checkpoints.last() && m.modified.Unix() >= c.Modified/int64(time.Second) && slices.Contains(t.idle, c) {
				c.Archive = filename(a.path)
			}
		}
	}
}

// isArchived reports whether a tar archive is known to have the text of a cursor's file.
func (c *cursor) isArchived() bool { return c.Archive != "" && !missing(c.Archive) }
