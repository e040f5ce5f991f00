package ship

import (
	"cmp"
	"errors"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

// A renamed directory may be packed into a tar archive before ship has looked there. The archive is
// then read for the logs in it, past the text that other files account for.

var tarName = regexp.MustCompile(`\.(tgz|tar(\.\w+)?)$`)

// member is one of an archive's files, and its place in the archive's text.
type member struct {
	name       string
	modified   time.Time
	start, end int64
}

// members lists an archive's files, as far as it can be read.
func (c content) members() (all []member) {
	text, _ := c.open() // A failure leaves no archive.
	archive, isArchive := text.Reader.(*tarText)
	pauseBetweenFiles(text.Reader)
	for at := int64(0); isArchive; {
		n, err := io.Copy(io.Discard, archive)
		if !errors.Is(err, errNextFile) || archive.header == nil {
			break
		}
		all, at = append(all, member{archive.header.Name, archive.header.ModTime, at, at + n}), at+n
	}
	return all
}

// byMembers gives an archive a cursor that skips what was not asked for in a log's directory, and what is sent from elsewhere.
func (t *tracker) byMembers(s orphan, home string) verdict {
	var c *cursor
	var skips [][2]int64
	sources := t.cursors()
	for _, m := range s.file.members() {
		was := filepath.Join(home, filepath.Base(m.name))
		from, named, sent := t.watches.lineageOf(was), t.watches.nameOf(was), m.end-m.start
		if named != "" || s.named != "" || from.owner != "" && !m.modified.Before(from.since.Truncate(time.Second)) {
			sent = t.accountFor(s, m, &sources)
		}
		if last := len(skips) - 1; last >= 0 && skips[last][1] == m.start {
			skips[last][1] += sent
		} else if sent > 0 {
			skips = append(skips, [2]int64{m.start, m.start + sent})
		}
		if c == nil && sent < m.end-m.start {
			c = &cursor{Path: cmp.Or(s.named, named, from.owner), Log: from.log, Family: from.family, Seen: time.Now().UnixNano()}
		}
	}
	if c == nil {
		return dismiss
	}
	s.file.cursor, c.Skips, c.Sifted = c, skips, true
	return taken
}

// accountFor returns how much of a member is shown to be the text of one of some cursors. An undated one uses its source up.
func (t *tracker) accountFor(s orphan, m member, sources *[]*cursor) (sent int64) {
	inner := &openedFile{candidate: candidate{info: s.info}, file: &file{content: s.file.content}}
	inner.file.skip = m.start
	inner.head, _, _ = inner.file.span(min(m.end-m.start, headBytes), headBytes) // After a failure, all of it is sent.
	var equal int64
	for i, c := range *sources {
		if len(c.Head) == 0 || !headsAgree(inner.head, c.Head) {
			continue
		}
		var shared int64
		if open := slices.IndexFunc(t.files, func(f *file) bool { return f.cursor == c }); open >= 0 {
			shared = min(inner.file.sharedWith(t.files[open].content), m.end-m.start)
		} else if inner.file.matchPrefix(c).like == same {
			shared = min(c.Offset, m.end-m.start)
		}
		if shared > sent && t.isDated(inner, c, shared) {
			sent = shared
		} else if shared == m.end-m.start && m.modified.Unix() == c.Modified/int64(time.Second) { // Tar keeps whole seconds.
			*sources = slices.Delete(*sources, i, i+1)
			return shared
		}
		equal = max(equal, shared)
	}
	if equal > sent {
		t.report.notice("%s in %s starts with %d bytes that were seen before, but nothing shows that they are the same lines: sending it from byte %d", m.name, s.real, equal, sent)
	}
	return sent
}

// skipMembers moves an archive's cursor over what it is to skip there.
func (f *file) skipMembers() {
	if len(f.Skips) > 0 && f.Offset >= f.Skips[0][0] {
		f.skipTo(f.Skips[0][1]) // A failure shows again at the next read.
		f.Skips = f.Skips[1:]
	}
}
