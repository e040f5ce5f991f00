package ship

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// A log's name may come to hold text that starts with bytes which were sent.
// They are the same lines if rsync brought a longer copy, or a loss of power cut
// the end off. They are new lines if a job ran again and said the same. Where the
// files' times cannot tell which, the lines' own times can: a job that runs again
// writes other times. Failing that, the text is sent.

const (
	// timesBytes is how far back a text is searched for a line with a time.
	timesBytes = 64 << 10
	// longBytes is more text than any header or banner has.
	longBytes = 64 << 10
	// manyLines is more lines with fixed times than any header or banner has.
	manyLines = 8
)

// timedLines counts the last lines before an offset that carry their own times.
// A lone one among others counts for nothing: it may be a banner's date of build.
func (t *tracker) timedLines(a *openedFile, offset int64) int {
	times, all := t.lineTimes(a, offset)
	if len(times) == 1 && all > 1 {
		return 0
	}
	return len(times)
}

// timedLine is a line's own time, in Unix nanoseconds, and where the line ends if the text needs no decoding.
type timedLine struct{ time, end int64 }

// isBefore reports whether the line was surely written before a moment, although its time may be in whole seconds.
func (l timedLine) isBefore(moment int64) bool {
	if l.time%int64(time.Second) == 0 {
		return l.time <= moment-int64(time.Second)
	}
	return l.time < moment
}

// linesBefore returns those of the last lines before an offset whose own times are from before a moment.
func (t *tracker) linesBefore(a *openedFile, offset, moment int64) []timedLine {
	lines, _ := t.lineTimes(a, offset)
	return slices.DeleteFunc(lines, func(l timedLine) bool { return !l.isBefore(moment) })
}

// lineTimes returns those of the last lines before an offset that carry their own times, and how many lines it looked at.
func (t *tracker) lineTimes(a *openedFile, offset int64) (times []timedLine, all int) {
	raw, _, err := a.file.span(offset, timesBytes)
	if err != nil {
		return nil, 0
	}
	decoded, err := decode(raw, encodingOf(t.encoding, a.head, a.file.marked), true)
	if err != nil {
		return nil, 0
	}
	text := decoded.text
	if offset > timesBytes {
		_, text, _ = bytes.Cut(text, []byte("\n"))
	}
	like := &t.batch.parser
	parser := parse.Parser{Zone: like.Zone, TimeField: like.TimeField, TimeLayout: like.TimeLayout, Records: like.Records}
	end := offset - int64(len(text))
	for line := range strings.Lines(string(text)) {
		end += int64(len(line))
		var carry parse.Carry
		_, _, made := parser.Append(nil, math.MaxInt, parse.Input{
			Data: line, Flush: parse.End, Modified: a.info.ModTime(), Now: time.Now(), Carry: &carry,
		})
		for range made - parser.Untimed {
			times = append(times, timedLine{parser.LastTime, end})
		}
		all += made
	}
	return times, all
}

// continues reports whether a file that starts with all that a cursor has passed
// is that cursor's log still. If not, the user is told when the file is sent.
func (t *tracker) continues(a *openedFile, c *cursor) bool {
	grown := !a.file.packed && a.info.Size() > c.Offset
	if c.Offset == 0 || a.keptTimeOf(c) || c.Offset >= longBytes && grown || t.timedLines(a, c.Offset) > 0 {
		return true
	}
	a.repeats = max(a.repeats, c.Offset)
	return false
}

// byReplacement gives a file the cursor of an open file that has been deleted, if
// it starts with all of that file's text. Rsync and editors rename such a file
// over the old, and it may have been rotated since.
func (t *tracker) byReplacement(a *openedFile, rivals []*openedFile) verdict {
	for _, old := range t.files {
		c := old.cursor
		if old.remnant || old.Family != a.family && c.Path != a.named || !t.asksFor(a, c) || t.kinship(a, c) != likely || old.stat() != nil || !deleted(old.info) {
			continue
		}
		c.Modified = old.info.ModTime().UnixNano()
		if c.Rotated && !a.keptTimeOf(c) && a.path != string(c.At) || a.born != 0 && a.born < c.Born {
			continue
		}
		isStart, end := old.isStartOf(a.file.content, math.MaxInt64)
		rotated := old.heir != nil || a.inPlaceOf(c) && slices.ContainsFunc(rivals, func(b *openedFile) bool { return t.mayBeRotated(b, old) })
		if !isStart || end.offset == 0 || rotated || t.mayEcho(a, c) || t.isStranger(a, c, end.offset) {
			continue
		}
		// Losing its last name was the old file's last change, unless it is still being written.
		bornBeside := a.born != 0 && a.born < changeOf(old.info).UnixNano()
		if c.Deleted && a.inPlaceOf(c) && !bornBeside && !a.keptTimeOf(c) { // it was seen to end, with nothing in its place
			a.repeats = c.Offset
			continue
		}
		// A later generation takes the same name, so a rotated file needs both signs.
		if c.Rotated && c.At != c.Log && !a.keptTimeOf(c) && (!bornBeside || !t.continues(a, c)) {
			continue
		}
		p := a.file.matchPrefix(c)
		if p.like != same || !bornBeside && !t.continues(a, c) {
			continue
		}
		return t.succeed(a, old, p, end.offset)
	}
	return pass
}

// copiesDeletedFile gives a generation the cursor of a deleted file that is still open, if it was born
// while that had a name, and has the very same text. One that only starts with that text may be the next.
func (t *tracker) copiesDeletedFile(a *openedFile) verdict {
	if a.file.packed || a.original() || a.born == 0 {
		return pass
	}
	for _, old := range t.files {
		if old.remnant || old.packed || old.Family != a.family && !old.isTemporary() || old.stat() != nil || !deleted(old.info) || old.hasSureHeir() {
			continue
		}
		if old.info.Size() != a.info.Size() || a.born > changeOf(old.info).UnixNano() || !t.asksFor(a, old.cursor) || !t.mayBeRotated(a, old) || t.mayEcho(a, old.cursor) {
			continue
		}
		isStart, end := old.isStartOf(a.file.content, math.MaxInt64)
		if p := a.file.matchPrefix(old.cursor); isStart && p.like == same {
			return t.succeed(a, old, p, end.offset)
		}
	}
	return pass
}

// succeed gives a the cursor of a deleted file, whose text up to end it has.
func (t *tracker) succeed(a *openedFile, old *file, p prefixMatch, end int64) verdict {
	a.file.inherited, old.Finished = true, 0
	a.resume(old.cursor, p)
	t.leave(old, max(end, old.Offset))
	return taken
}

// compressesDeletedFile holds back what may have become of a deleted file that is
// still open. It is to get that file's cursor, and no other that happens to fit.
func (t *tracker) compressesDeletedFile(a *openedFile) verdict {
	result := pass
	for _, f := range t.files {
		if a.file.packed && !f.remnant && deleted(f.info) && t.mayBeRotated(a, f) {
			result = dismiss
			if !f.hasSureHeir() || f.heir.id() == a.id() {
				f.heir, f.heirBorn = a, a.born
			}
		}
	}
	return result
}

// hasSureHeir reports whether the archive that waits for a deleted file's cursor has that file's time.
// Without the cursor, it could pass for a generation from before the log was asked for.
func (f *file) hasSureHeir() bool {
	return f.heir != nil && hasKeptTime(f.heir.info, math.MaxInt64, f.info)
}

// mayBeRotated reports whether a file could be what rotation made of an open one.
func (t *tracker) mayBeRotated(a *openedFile, old *file) bool {
	c := old.cursor
	if a.inPlaceOf(c) || a.file.cursor != nil || isBackup(a.path) || len(a.head) == 0 || t.kinship(a, c) == unrelated || !t.couldBeMadeFrom(a, c) {
		return false
	}
	isStart, end := a.file.isStartOf(old.content, math.MaxInt64)
	return isStart && !t.isStranger(a, c, end.offset)
}

// leave keeps a deleted file open after its cursor has gone to another, in case
// a program still writes to it. Its text up to end is in that other file.
func (t *tracker) leave(f *file, end int64) {
	before, _, err := f.span(end, tailBytes)
	f.cursor = &cursor{Path: f.Path, Log: f.Log, Family: f.Family, fileID: f.fileID, Rotated: true, Offset: end, Head: f.Head, Carry: f.Carry}
	f.remnant, f.window, f.held = true, before, 0
	if err != nil || f.packed {
		t.retire(f)
	}
}

// byCutEnd gives a file back its own cursor, at the last line that it still
// has, if it has lost only its end.
func (t *tracker) byCutEnd(a *openedFile, rivals []*openedFile) verdict {
	for _, c := range slices.Backward(t.idle) {
		if !c.Replaced || !c.Lost.IsZero() || !a.hasInodeOf(c) {
			continue
		}
		p := a.file.matchPrefix(c)
		kept := p.sent.last().offset
		if p.like == undecided || kept == 0 {
			return pass
		}
		copied := slices.ContainsFunc(rivals, func(b *openedFile) bool {
			return b != a && !isBackup(b.path) && t.mayInherit(b, c, shorter) && b.file.compare(b.head, c).isShorterCopy()
		})
		if copied {
			return pass
		}
		if timed := t.timedLines(a, kept); timed == 0 || timed < manyLines && kept < longBytes && 2*kept < c.Offset {
			a.repeats = kept
			return pass
		}
		if p.like != same {
			t.report.notice("%s has lost or changed what it held after byte %d, as after a loss of power: reading on from there, which repeats any lines that come back", c.Path, kept)
		}
		p.like, c.Copies = shorter, nil
		a.resume(c, p)
		return taken
	}
	return pass
}
