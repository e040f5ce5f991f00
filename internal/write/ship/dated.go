package ship

import (
	"math"
	"path/filepath"
	"slices"
	"time"
)

// Dated text has a time with a fraction, or two different times. It is written only once: no
// banner has it, and no crash loop says it again. So a generation whose dated start fits a cursor
// is a copy of that cursor's file, in any directory or archive, and whatever has become of that file.

// isDated reports whether a's text before an offset is dated. A time that stands alone among
// other lines may be a banner's date of build, so it must also lie in the life of a cursor's file.
func (t *tracker) isDated(a *openedFile, c *cursor, offset int64) bool {
	times, lines := t.lineTimes(a, offset)
	if len(times) == 1 && lines > 1 && !c.wasBornBy(times[0]) {
		return false
	}
	// Workers that run in step write the same seconds, each to its own file.
	twin := a.isNumberedBeside(c) && !a.shaped && !extensionAndNumber.MatchString(withoutCompression(a.path))
	return slices.ContainsFunc(times, func(l timedLine) bool { return l.time%int64(time.Second) != 0 || l.time != times[0].time && !twin })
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
	return isNumbered(a.path, c.Log) || !a.original() && t.kinship(a, c) == likely
}

// byDates gives a dated copy the idle cursor that has read most of it.
func (t *tracker) byDates(a *openedFile) verdict {
	var best *cursor
	var bestMatch prefixMatch
	for _, c := range t.idle {
		if !t.mayCopy(a, c) || t.stillExists(c) {
			continue
		}
		p := a.file.compare(a.head, c)
		if p.like != same && !p.isShorterCopy() {
			continue
		}
		seen := max(p.sent.last().offset, int64(min(len(a.head), len(c.Head))))
		if !t.isDated(a, c, seen) {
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
		if isStart && t.isDated(a, source.cursor, end.offset) {
			t.learnOldDirectory(source.cursor, a.path)
			return t.setAside(a, source, end)
		} else if isStart {
			a.repeats = max(a.repeats, end.offset)
		}
	}
	return pass
}
