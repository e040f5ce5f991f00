package ship

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// unfinishedLine is a line that one generation of a log has begun, and the next may end.
// It waits in the log's watch, where rotation cannot delete it.
type unfinishedLine struct {
	// Cuts are the records of a container's line so far, and CutAt is when the last was written, in Unix nanoseconds.
	Cuts  []byte `json:"cuts,omitempty"`
	CutAt int64  `json:"cut_at,omitempty"`
	// Torn says that the line's start has been sent by itself, so the next line may be its rest.
	Torn bool `json:"torn,omitempty"`
}

// awaitingWatch returns the watch of a file's log, if no later generation has been read from.
func (t *tracker) awaitingWatch(f *file) *watch {
	if slices.ContainsFunc(t.files, func(live *file) bool { return live != f && live.Log == f.Log && live.isLive() && live.position() == 0 }) {
		return t.watches.ofLog(f.Log)
	}
	return nil
}

// noteTorn has the first line of the generation after a file marked.
func (t *tracker) noteTorn(f *file) {
	later := t.files[slices.Index(t.files, f)+1:]
	if w := t.awaitingWatch(f); w != nil && !w.Torn && !slices.ContainsFunc(later, func(next *file) bool { return next.Log == f.Log && next.position() > 0 }) {
		w.Torn, t.batch.dirty = true, true
	}
}

// keepCuts moves the start of a container's line from a generation's end to the watch, if the log is still empty.
func (t *tracker) keepCuts(f *file) bool {
	w := t.awaitingWatch(f)
	if w == nil || !t.batch.parser.AwaitsCut || f.endsInsideLine() || t.unreadSuccessor(f) != nil || time.Since(f.info.ModTime()) > writerPatience {
		return false
	}
	w.Cuts, w.CutAt, t.batch.dirty = append(w.Cuts, f.takeCuts()...), f.info.ModTime().UnixNano(), true
	if !t.follow {
		t.report.notice("the last line of %s is unfinished, and waits for the next run", f.path)
	}
	return true
}

// takeCuts moves the cursor past the records that it holds back, and returns them.
func (f *file) takeCuts() []byte {
	held := tail(f.window, f.held)
	cuts := slices.Concat(f.Cuts, held)
	f.Cuts = nil
	f.pass(held, true)
	f.keep(f.window, len(f.window))
	return cuts
}

// takeUnfinished gives a generation that is about to be read what the one before has left.
func (t *tracker) takeUnfinished(f *file) {
	if w := t.watches.ofLog(f.Log); w != nil && (w.Torn || len(w.Cuts) > 0) {
		f.Cuts = slices.Concat(w.Cuts, f.Cuts)
		if w.Torn {
			f.Cut = 1
		}
		w.unfinishedLine, t.batch.dirty = unfinishedLine{}, true
	}
}

// sendStaleCuts sends, as they are, the starts of lines whose rest is no longer expected.
func (t *tracker) sendStaleCuts() error {
	for _, w := range t.watches.byPath {
		if len(w.Cuts) == 0 || t.moving[familyOf(string(w.Log))] || !t.patterns.match(w.Path) {
			continue
		}
		log := &cursor{Path: w.Path, Log: w.Log, Cuts: w.Cuts}
		awaited := t.awaitingWatch(&file{cursor: log}) != nil
		if awaited && time.Since(time.Unix(0, w.CutAt)) < writerPatience {
			continue
		}
		w.unfinishedLine = unfinishedLine{Torn: awaited}
		if err := t.sendCuts(log); err != nil {
			return err
		}
	}
	return nil
}

// sendCuts sends those of a cursor that has no file.
func (t *tracker) sendCuts(c *cursor) error {
	cuts := text{data: c.Cuts, flush: parse.End, fields: fieldsFor(c, t.fields), modified: time.Now(), carry: &c.Carry, name: string(c.Path), encoding: t.encoding}
	return t.batch.add(cuts, func(used int) { c.Cuts = c.Cuts[used:] })
}
