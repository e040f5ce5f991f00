package ship

import (
	"cmp"
	"math"
	"path/filepath"
	"slices"
	"time"
)

// Dated text has a time with a fraction, or two different times, and they are not a banner's, which a
// program prints at each start. One log has it only once. So a generation whose dated start fits a cursor
// of its log is a copy of that cursor's file, whatever has become of that file.
//
// Hosts that run one job on one schedule write the same dated text, each to its own log. So a file that
// is not known for a generation of the same log needs unique text, whose times are too fine for that.

// stampLead is how long before a file begins its first line may have been stamped.
const stampLead = time.Second

// beginning stands in for Began in a cursor that lacks it.
func (c *cursor) beginning() int64 { return cmp.Or(c.Began, c.Born, c.Seen) }

// isCurrent reports whether a line's time is from after a cursor's text began.
func (c *cursor) isCurrent(l timedLine) bool {
	return c.beginning() != 0 && !l.isBefore(c.beginning()-int64(stampLead))
}

// datesOf examines a's text before an offset. It is current if it is dated, and has a time from after a cursor's text began.
// Otherwise it is backdated if it has more times than a banner: it may be a fetched log, or the output of a job that says the same in each run.
func (t *tracker) datesOf(a *openedFile, c *cursor, offset int64) (current, backdated bool) {
	lines, _ := t.lineTimes(a, offset)
	times, hasFraction := map[int64]bool{}, false
	for _, l := range lines {
		times[l.time] = true
		hasFraction = hasFraction || l.time%int64(time.Second) != 0
		current = current || c.isCurrent(l)
	}
	// Workers that run in step write the same seconds, each to its own file.
	twin := a.isNumberedBeside(c) && !a.shaped && !extensionAndNumber.MatchString(withoutCompression(a.path))
	if !hasFraction && (len(times) < 2 || twin) {
		return false, false
	}
	return current, !current && len(times) >= manyLines
}

// isDated reports whether a's text before an offset, which a cursor's file has too, is dated.
func (t *tracker) isDated(a *openedFile, c *cursor, offset int64) bool {
	current, backdated := t.datesOf(a, c, offset)
	return current || backdated
}

// isUnique reports whether a's text before an offset has a time that is finer than a millisecond, or many different fractions of a second.
func (t *tracker) isUnique(a *openedFile, offset int64) bool {
	lines, _ := t.lineTimes(a, offset)
	fractions := map[int64]bool{}
	for _, l := range lines {
		if l.time%int64(time.Millisecond) != 0 {
			return true
		}
		fractions[l.time%int64(time.Second)] = true
	}
	return len(fractions) >= manyLines
}

// isDatedCopy is isDated for a file that may be another generation. Backdated text counts only if copying explains the file,
// and its source has not changed since: that may have been emptied, and have the same text from a later run.
func (t *tracker) isDatedCopy(a *openedFile, c *cursor, offset int64) bool {
	if a.log != c.Log && !t.isUnique(a, offset) {
		return false
	}
	current, backdated := t.datesOf(a, c, offset)
	if current || !backdated {
		return current
	}
	isRewritten := func(f *file) bool { return f.cursor == c && f.info.ModTime().After(a.info.ModTime()) }
	return a.keptTimeOf(c) || (a.isRecordedIn(c) || t.couldBeMadeFrom(a, c)) && !slices.ContainsFunc(t.files, isRewritten)
}

// beginningOf returns a time before which none of a new file's text was written: the end of the generation before, or a birth.
func (t *tracker) beginningOf(a *openedFile) int64 {
	began := a.born
	if logBorn := t.descriptors.birthAt(string(a.log)); a.file.packed || logBorn < a.born { // A copy is younger than its text.
		began = min(began, cmp.Or(logBorn, began))
		if a.since.Unix() > 0 {
			began = min(began, a.since.UnixNano())
		}
	}
	for earlier := range t.cursorsOf(a.log) {
		if !earlier.Packed && earlier.Modified < a.info.ModTime().UnixNano() {
			began = max(began, earlier.Modified)
		}
	}
	return began
}

// mayCopy reports whether a starts as a cursor's text does, and is named as a generation of its log, in any directory.
func (t *tracker) mayCopy(a *openedFile, c *cursor) bool {
	if len(a.head) == 0 || len(c.Head) == 0 || !headsAgree(a.head, c.Head) || !t.asksFor(a, c) {
		return false
	}
	hasLogsName := func(path filename) bool { return filepath.Base(string(path)) == filepath.Base(string(c.Log)) }
	switch {
	case a.derived && hasLogsName(a.log):
		return a.log == c.Log
	case slices.ContainsFunc(a.ancestors, hasLogsName):
		return true
	}
	return isNumbered(a.path, c.Log) || mayBeInOldDirectory(a.path, c.Log) || !a.original() && t.kinship(a, c) == likely
}

// mayArchive reports whether a, whatever its name, is an archive that starts as a log did which has just been lost.
func (t *tracker) mayArchive(a *openedFile, c *cursor) bool {
	return a.file.packed && !c.Packed && !a.derived && len(a.head) > 0 && len(c.Head) > 0 && headsAgree(a.head, c.Head) && t.isSearchedFor(c)
}

// byDates gives a dated copy the idle cursor that has read most of it.
func (t *tracker) byDates(a *openedFile) verdict {
	var best *cursor
	var bestMatch prefixMatch
	for _, c := range t.idle {
		if !t.mayCopy(a, c) && !t.mayArchive(a, c) || t.stillExists(c) {
			continue
		}
		p := a.file.compare(a.head, c)
		if p.like != same && !p.isShorterCopy() {
			continue
		}
		seen := max(p.sent.last().offset, int64(min(len(a.head), len(c.Head))))
		if !t.isDatedCopy(a, c, seen) {
			a.repeats = max(a.repeats, seen)
			if a.born >= c.Born && t.isSearchedFor(c) { // In an old directory, the rules for undated text apply.
				t.learnOldDirectory(c, a.path)
			}
		} else if best == nil || p.sent.last().offset > bestMatch.sent.last().offset {
			best, bestMatch = c, p
		}
	}
	if t.outdated {
		return revisit
	}
	// A copy of an open file leaves an idle cursor alone, which is that of another copy.
	if v := t.copiesDatedFile(a); v != pass || best == nil {
		return v
	}
	t.learnOldDirectory(best, a.path)
	return t.handOver(a, best, bestMatch)
}

// copiesDatedFile sets aside a file whose whole text is dated, and starts an open file.
func (t *tracker) copiesDatedFile(a *openedFile) verdict {
	for _, source := range t.files {
		if source.remnant || !t.mayCopy(a, source.cursor) {
			continue
		}
		if t.stillGrowing(a) {
			return revisit
		}
		isStart, end := a.file.isStartOf(source.content, math.MaxInt64)
		if isStart && t.isDatedCopy(a, source.cursor, end.offset) {
			t.learnOldDirectory(source.cursor, a.path)
			return t.setAside(a, source, end)
		} else if isStart {
			a.repeats = max(a.repeats, end.offset)
		}
	}
	return pass
}
