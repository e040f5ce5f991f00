package ship

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A tar archive has one cursor, but each member is a file of its own. That the first is a log's text says
// nothing of the others. So each is judged alone: whose is it, and how much of it has been sent?
// The cursor never comes back, so it skips only text that a checksum shows to be sent. A name proves nothing.

// maxSentMembers bounds the members that a cursor remembers, apart from those that go on from other cursors.
const maxSentMembers = 64

// sentMember is the start of an archive's member, which has been sent.
type sentMember struct {
	Name filename `json:"name"`
	// Start is its place in the archive's text, or -1 if the archive has been made again.
	Start  int64  `json:"start"`
	Length int64  `json:"length"`
	Sum    uint64 `json:"sum,string"`
}

// tarPlan is what is to be done with the members that lie ahead, for as long as the file is as in version.
type tarPlan struct {
	version fs.FileInfo
	isTar   bool
	ahead   []plannedMember
	// sources are those of all these members.
	sources []memberSource
}

// plannedMember is sent under a path, from a place in the archive's text.
type plannedMember struct {
	member
	path filename
	from int64
	sum  uint64
	// sources are the open files that start as it does, and are to be read first.
	sources []memberSource
}

// precedent is some sent text with which a member may start: a cursor's own, or else an earlier member's.
type precedent struct {
	checkpoint
	source *cursor
	// sameName says that it was sent from the member's log, and sure that equal text needs no dates to be the same lines.
	sameName, sure bool
}

// planTars runs before lost files are reported, since an archive may have their text.
func (t *tracker) planTars() {
	for _, f := range t.files {
		if !t.moving[f.Family] {
			t.planTar(f)
		}
	}
}

// hasPlan reports whether the file is still the one that was planned for.
func (f *file) hasPlan() bool {
	info, err := f.handle.Stat()
	return err == nil && f.plan.version != nil && unchanged(f.plan.version, info)
}

// planTar reports whether a file may be read. An archive that is being written may not.
func (t *tracker) planTar(f *file) bool {
	if !f.packed || f.Sifted || len(f.Skips) > 0 || f.hasPlan() {
		return true
	}
	info, err := f.handle.Stat()
	if err != nil || f.Finished == info.Size() && f.opened != nil && unchanged(f.opened, info) {
		f.plan = tarPlan{}
		return true // Reading meets the failure, or the end.
	}
	text, _ := f.open() // A failure leaves no archive.
	archive, isTar := text.Reader.(*tarText)
	plan := tarPlan{version: info, isTar: isTar}
	if isTar {
		plan.ahead, err = t.judgeMembers(f, archive)
	}
	for _, m := range plan.ahead {
		plan.sources = append(plan.sources, m.sources...)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) && t.follow && f.At != f.Log && time.Since(changeOf(info)).Abs() < t.patience {
		t.undecided = true
		return false
	}
	f.plan = plan
	return true
}

// judgeMembers reads an archive once. It returns the members that end after the cursor, and what ended the reading.
func (t *tracker) judgeMembers(f *file, archive *tarText) (ahead []plannedMember, err error) {
	pauseBetweenFiles(archive)
	var root string // the first member's directory, which stands for the log's
	for at := int64(0); err == nil || errors.Is(err, errNextFile); {
		head := make([]byte, headBytes)
		var n int
		for err = nil; err == nil && n < len(head); {
			var more int
			more, err = archive.Read(head[n:])
			n += more
		}
		if n == 0 || archive.header == nil {
			at += int64(n)
			continue
		}
		rest := &stickyReader{from: archive, err: err}
		m := plannedMember{member: member{name: archive.header.Name, modified: archive.header.ModTime, start: at}}
		root = cmp.Or(root, filepath.Dir("/"+m.name))
		relative, _ := filepath.Rel(root, "/"+m.name) // Both are absolute.
		was := filepath.Join(filepath.Dir(string(f.Log)), relative)
		m.path = t.pathOfMember(f, m.member, was)
		t.measureMember(f, &m, was, head[:n], rest)
		if m.end > f.Offset {
			ahead = append(ahead, m)
		}
		at, err = m.end, rest.err
	}
	return ahead, err
}

// pathOfMember returns the name under which a member's lines are shipped. The member was made from a path.
func (t *tracker) pathOfMember(f *file, m member, was string) filename {
	if m.start == 0 && len(f.Members) == 0 && f.inherited {
		f.noteMember(m, checkpoint{}) // It has the cursor's own text, whatever its name.
	}
	isBegun := slices.ContainsFunc(f.Members, func(s sentMember) bool { return s.Start == 0 && m.start == 0 && string(s.Name) == m.name })
	isLog := f.At == f.Log || tarName.MatchString(string(f.Log))
	for c := range t.cursorsOf(f.Log) {
		isLog = isLog || c.Tar
	}
	from, named := t.watches.lineageOf(was), t.watches.nameOf(was)
	switch {
	case isLog, isBegun:
		return f.Path
	case named != "":
		return named
	case from.owner != "" && !m.modified.Before(from.since.Truncate(time.Second)):
		return from.owner
	}
	return f.Path
}

// measureMember reads a member to its end, and finds how much of it has been sent.
func (t *tracker) measureMember(f *file, m *plannedMember, was string, head []byte, rest io.Reader) {
	recent := &lastBytes{n: timesBytes}
	w := walk{from: unpacked{Reader: io.TeeReader(io.MultiReader(bytes.NewReader(head), rest), recent)}}
	var best precedent
	inner := &openedFile{candidate: candidate{info: f.info}, file: f, head: head}
	for _, p := range t.precedentsOf(f, m, was, head) {
		if w.to(p.offset) == nil && w.at == p.checkpoint && (p.offset > best.offset || !best.sure && p.sameName) {
			best, inner.recent = p, append(inner.recent[:0], recent.data...)
		}
	}
	_ = w.to(math.MaxInt64) // The caller sees what ended it.
	m.end, m.sum, m.from = m.start+w.at.offset, w.at.sum, m.start
	if m.start >= f.Offset {
		m.sources = t.sourcesOf(&openedFile{candidate: inner.candidate, file: f, head: head, recent: recent.data}, w.at.offset)
	}
	if best.offset == 0 || m.end <= f.Offset {
		return
	}
	c := best.source
	keptTime := c != nil && best.offset == w.at.offset && m.modified.Unix() == c.Modified/int64(time.Second) && c.Deleted
	current, backdated := t.datesOf(inner, cmp.Or(c, f.cursor), best.offset)
	isDated := (current || backdated && c == nil) && (best.sameName || t.isUnique(inner, best.offset))
	if !best.sure && !isDated && (!best.sameName || !keptTime) {
		t.report.once("%s in %s starts with bytes that were seen before, but nothing shows that they are the same lines: sending all of it", m.name, string(f.At))
		return
	}
	m.from, t.batch.dirty = m.start+best.offset, true
	f.noteMember(m.member, best.checkpoint)
	if best.sure { // A cursor goes to one file.
		t.idle = slices.DeleteFunc(t.idle, func(other *cursor) bool { return other == c })
	}
}

// precedentsOf returns what a member may start with, the shortest first.
func (t *tracker) precedentsOf(f *file, m *plannedMember, was string, head []byte) (all []precedent) {
	if m.start < f.Offset {
		return nil
	}
	for i, c := range t.cursors() {
		for _, s := range c.Members {
			if c.At != f.At {
				break
			} else if string(s.Name) == m.name {
				all = append(all, precedent{checkpoint: checkpoint{s.Length, s.Sum}, sameName: true, sure: c == f.cursor && s.Start == m.start})
			}
		}
		if c == f.cursor || len(c.Head) == 0 || !headsAgree(head, c.Head) || !t.patterns.match(c.Path) || c.InTar {
			continue
		}
		sameName := was == string(c.At) && (f.inherited || strings.HasSuffix(was, filepath.Clean("/"+m.name)))
		// The rule for any undated copy: it was made while its source existed, and that has gone or been truncated.
		isCopy := sameName && i < len(t.idle) && !t.stillExists(c) && m.modified.Unix() >= c.Modified/int64(time.Second) && (c.Ended == 0 || f.Born != 0 && f.Born < c.Ended && m.modified.UnixNano() < c.Ended)
		for _, at := range c.Checkpoints {
			all = append(all, precedent{at, c, sameName, isCopy && at.offset == c.Offset})
		}
	}
	slices.SortStableFunc(all, func(a, b precedent) int { return cmp.Compare(a.offset, b.offset) })
	return all
}

// noteMember records how much of a member has been sent.
func (c *cursor) noteMember(m member, sent checkpoint) {
	record := sentMember{filename(m.name), m.start, sent.offset, sent.sum}
	c.Members = slices.DeleteFunc(c.Members, func(s sentMember) bool { return s.Name == record.Name && (s.Start == m.start || s.Start < 0) })
	c.Members = append(c.Members, record)
}

// followPlan moves an archive's cursor to the next text that is to be sent, and gives that its fields. It reports whether it could.
func (t *tracker) followPlan(f *file) bool {
	to := f.Offset
	for ; len(f.plan.ahead) > 0; f.plan.ahead = f.plan.ahead[1:] {
		m := f.plan.ahead[0]
		if m.start > to {
			break
		}
		to = max(to, m.from)
		if to < m.end {
			f.fields = fieldsFor(&cursor{Path: m.path, Log: f.Log}, t.fields)
			break
		}
		isKnown := slices.ContainsFunc(f.Members, func(s sentMember) bool { return s.Start == m.start })
		if isKnown || len(f.Members) < maxSentMembers {
			f.noteMember(m.member, checkpoint{m.end - m.start, m.sum})
		}
	}
	if to > f.Offset && !f.skipTo(to) {
		f.plan = tarPlan{}
		return false
	}
	return true
}
