package ship

import (
	"bytes"
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A name does not make a file a generation: worker-2 may be what rotation made of worker, or another program's log.
// A generation that ship never saw can only have come from a rotation. So a file that nobody named, and that has
// no cursor's text, is sent only if its log may have been renamed or truncated since the file appeared.
// A file with an instance's name needs more: the log's own text must have been seen under such a name.

// stranger is a file that has a generation's name, and is none.
type stranger struct {
	Path filename `json:"path"`
	fileID
	// Length and Sum are of its first bytes. Rotation may later copy a generation over the file.
	Length int64  `json:"length"`
	Sum    uint64 `json:"sum,string"`
	// Doubtful says that it may be a generation after all, so that the next file under its name must be judged anew.
	Doubtful bool `json:"doubtful,omitempty"`
}

func (s stranger) is(a *openedFile) bool {
	return s.fileID == a.id() && int64(len(a.head)) >= s.Length && checkpoint{}.after(a.head[:s.Length]).sum == s.Sum
}

// instanceNumber is what programs add to a log's name to number their instances, as in worker-2. It leaves out dates.
var instanceNumber = regexp.MustCompile(`^[_-](\d{1,3}([._-]|$)|\d{4,7}(\.|$|[_-](\d{8}|20\d\d-\d\d-\d\d)))`)

// monthOrWeek is a date that is as short as such a number, as in worker-202701.
var monthOrWeek = regexp.MustCompile(`^[_-]20\d\d[0-5]\d(\.|$)`)

// extension ends a name such as app.log, to which only rotation adds a number.
var extension = regexp.MustCompile(`[^/]\.[A-Za-z]+$`)

// rotatedInstance ends the name that rotation gives to such a log, as in worker-2.1 or worker-2-20270105.
var rotatedInstance = regexp.MustCompile(`[_-]\d{1,7}(\.\d{1,3}|[._-]20\d\d-?\d\d-?\d\d[\d._T-]*)$`)

// hasInstanceName reports whether a path is named as the log of another instance, or as a generation of that.
func hasInstanceName(path string, log filename) bool {
	suffix, ok := strings.CutPrefix(filepath.Base(path), filepath.Base(string(log)))
	return ok && instanceNumber.MatchString(suffix) && !monthOrWeek.MatchString(suffix)
}

// mayHaveBeenEmptied reports whether a file has changed since it was seen empty. It may have been written, copied and truncated.
func (c *cursor) mayHaveBeenEmptied(info fs.FileInfo) bool {
	return len(c.Head) == 0 && c.Modified != info.ModTime().UnixNano()
}

// unsettle notes that a file's log may have been rotated until now.
func (t *tracker) unsettle(f *file) {
	f.Steady, t.batch.dirty = time.Now().UnixNano(), true
	since := t.watches.sinceOf(f.cursor)
	if since.Before(t.began) {
		return
	}
	for other := range t.cursorsOf(f.Log) {
		if other != f.cursor && other.Path == f.Path {
			return
		}
	}
	f.Steady = since.UnixNano() // The log is seen for the first time, and what came before was not asked for.
}

// isAnotherLog reports whether a file that only its name ties to a log is no generation of it. It tells the user, once.
func (t *tracker) isAnotherLog(a *openedFile) bool {
	w := t.watches.byPath[a.owner]
	if w == nil { // The log has never been seen.
		w = &watch{Path: a.owner, Log: inDirectory(filepath.Dir(a.path), a.owner)}
	}
	isNamed := func(earlier filename) bool { return earlier != w.Log && t.watches.nameOf(string(earlier)) != "" }
	if slices.ContainsFunc(a.ancestors, isNamed) { // It may be what has become of another file that was asked for.
		return false
	}
	if slices.ContainsFunc(w.Strangers, func(s stranger) bool { return s.is(a) }) {
		return true
	}
	rotatedSo, rotatedOtherwise := t.knownRotations(a.path, w)
	isInstance := hasInstanceName(a.path, w.Log) && !rotatedSo
	isKnown := isInstance && slices.ContainsFunc(w.Strangers, func(s stranger) bool {
		return !s.Doubtful && (string(s.Path) == a.path || slices.Contains(a.ancestors, s.Path))
	})
	live := t.steadySince(a, w, isInstance)
	doubtful := false
	switch {
	case isKnown:
	case isInstance && live != nil && a.mayBeCopyOf(live):
		doubtful = true
		t.report.loss("skipping %s, which starts as %s does: it may be another log, or have lines of that log that were never sent. Name it to send it", a.path, a.owner)
	case isInstance && (live != nil || rotatedOtherwise || rotatedInstance.MatchString(withoutCompression(a.path))), live != nil && !t.startsAsGeneration(a, w):
		t.reportStranger(a.path, w)
	case isInstance && !extension.MatchString(string(w.Log)):
		doubtful, t.doubtful = true, append(t.doubtful, doubt{a.path, w})
	default:
		return false
	}
	w.Strangers = slices.DeleteFunc(w.Strangers, func(s stranger) bool { return string(s.Path) == a.path || missing(s.Path) })
	start := checkpoint{}.after(a.head)
	w.Strangers, t.watches.changed = append(w.Strangers, stranger{filename(a.path), a.id(), start.offset, start.sum, doubtful}), true
	return true
}

func (t *tracker) reportStranger(path string, w *watch) {
	t.report.notice("skipping %s: it is named like a rotated file of %s, but no rotation since that log was first shipped can have made it. Name it to send it", path, w.Path)
}

// doubt is a skipped file with an instance's name, beside a log that may have been rotated to it.
type doubt struct {
	path string
	log  *watch
}

// reportDoubtful fails the run for such files, unless the rest of the scan has shown how their logs are rotated.
func (t *tracker) reportDoubtful() {
	for _, d := range t.doubtful {
		if so, otherwise := t.knownRotations(d.path, d.log); otherwise && !so {
			t.reportStranger(d.path, d.log)
			continue
		}
		t.report.lost = true
		t.report.once("skipping %s: it may be another log, or a rotated file with lines of %s that were never sent. Name it to send it", d.path, d.log.Path)
	}
	t.doubtful = nil
}

// mayBeCopyOf reports whether a log may have been copied to a, truncated, and given the text that it had before.
func (a *openedFile) mayBeCopyOf(live *file) bool {
	shared := a.file.sharedWith(live.content)
	return shared > 0 && shared >= min(live.Offset, a.info.Size()) && live.info.ModTime().UnixNano() >= a.born
}

// startsAsGeneration reports whether a has the first line of one of a log's known generations.
func (t *tracker) startsAsGeneration(a *openedFile, w *watch) bool {
	firstLine, _, _ := bytes.Cut(a.head, []byte("\n"))
	for c := range t.cursorsOf(w.Log) {
		if c.startsLike(firstLine) {
			return true
		}
	}
	return a.repeats > 0
}

// knownRotations reports whether a log's text has been seen under a name like a path's, and whether under another kind of name.
func (t *tracker) knownRotations(path string, w *watch) (so, otherwise bool) {
	shape := func(path filename) filename {
		return shapeOf(string(inDirectory(filepath.Dir(string(w.Log)), path)), w.Log)
	}
	note := func(c *cursor, at filename) {
		if c.Path == w.Path && at != "" && filepath.Base(string(at)) != filepath.Base(string(w.Log)) && !strings.HasSuffix(string(at), temporarySuffix) {
			alike := shape(at) == shape(filename(path)) && hasInstanceName(string(at), w.Log) == hasInstanceName(path, w.Log) // A date has a number's shape.
			so, otherwise = so || alike, otherwise || !alike
		}
	}
	for c := range t.cursorsOf(w.Log) {
		note(c, c.At)
	}
	for _, f := range t.files {
		if f.heir != nil {
			note(f.cursor, filename(f.heir.path))
		}
	}
	return so, otherwise
}

// steadySince returns the open file of a log that has been neither renamed nor truncated since a appeared, or nil.
// If byLastWrite is set, it is enough that a has been written to since.
func (t *tracker) steadySince(a *openedFile, w *watch, byLastWrite bool) *file {
	i := slices.IndexFunc(t.files, func(f *file) bool { return f.Path == w.Path && f.At == w.Log && f.isLive() && !f.remnant })
	if i < 0 || a.log != w.Log && !slices.Contains(a.ancestors, w.Log) {
		return nil
	}
	live := t.files[i]
	steady := cmp.Or(live.Steady, live.Seen) // A release up to 0.3.3 had already sent whatever appeared in between.
	wasRotated := steady == 0 || steady > w.Since.UnixNano()
	if !wasRotated { // A program may still write to app.log.1, which was rotated before the first run.
		steady = w.Since.UnixNano()
		byLastWrite = byLastWrite || generationSuffix.MatchString(a.path) && !extensionAndNumber.MatchString(a.path)
	}
	if wasRotated && steady >= t.began.UnixNano() || a.info.ModTime().UnixNano() < steady || a.born <= steady && !byLastWrite {
		return nil
	}
	// It may have been rotated since this scan looked at it.
	now, err := os.Stat(string(w.Log))
	if err != nil || identityOf(now) != live.identity || live.mayHaveBeenEmptied(now) || !live.intact() {
		return nil
	}
	return live
}
