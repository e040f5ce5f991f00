package ship

import (
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"slices"
	"time"

	"golang.org/x/text/encoding"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

const (
	// turnBytes is how much one file may send before the others get a turn.
	turnBytes = 16 * readBytes
	// deletedGrace is how long a deleted file stays open after its last line, if it has no writer.
	deletedGrace = 2 * staleAfter
	// A missing file's cursor is kept for keepMissing, however many there are:
	// its directory may come back. One whose file was seen to end is kept for
	// keepEnded, in case a copy turns up. The newest minLostKept never expire.
	keepMissing = 30 * 24 * time.Hour
	keepEnded   = 10 * time.Minute
	minLostKept = 256
)

// tracker gives every file that it sees a cursor, which is saved whether or not
// anything was read, and keeps it with its content whatever rotation does to
// names and inodes. scan.go lists files, match.go gives them cursors, and this
// file reads them.
//
// A file is read from its start, unless two things hold for the bytes that are
// skipped. They are the very bytes that a cursor has passed (prefix.go), and the
// file is that cursor's, or was made from it (dated.go, copies.go and replacement.go).
type tracker struct {
	patterns patterns
	skipped  Containers
	stateDir string // absolute
	follow   bool
	fields   []line.Field
	encoding encoding.Encoding
	// patience is copyPatience, unless a test shortens it.
	patience time.Duration
	batch    *batch
	report   *reporter

	files       []*file   // each family's oldest first
	idle        []*cursor // with no open file: lost, or not asked for in this run
	watches     *watchlist
	descriptors *descriptors
	// dismissed holds files that need no second look until they change, or
	// until a cursor falls idle.
	dismissed map[identity]fs.FileInfo
	// cutShort holds the compressed files that end too soon, and have not been reported, by their paths.
	cutShort map[string]fs.FileInfo
	// unlisted are the paths that the last listing could not look at.
	unlisted map[string]bool
	// homes are the logs' directories as a scan began.
	homes map[place]*departure
	// strayed has the paths of the directories that this run found under other parents, by their keys.
	strayed map[uint64]string
	// abandoned holds replaced files' last bytes, in case no copy has them.
	abandoned []*file
	doubtful  []doubt // those that this scan has skipped
	outdated  bool    // a name has been learnt since the last listing
	scanned   bool
	began     time.Time         // when the last scan began
	looked    time.Time         // when the last look began
	lastScan  int64             // when the scan before this one last looked, or 0
	moving    map[filename]bool // the families that the last look found changing
	undecided bool              // the last look left a file that may or may not be a copy
	// pipes are the named pipes that have appeared in place of files that were awaited.
	pipes []string
	work  []byte
}

func (t *tracker) restore(s *state) {
	t.idle, t.cutShort = slices.Clone(s.Cursors), map[string]fs.FileInfo{}
	t.strayed = map[uint64]string{}
	t.watches, t.descriptors = newWatchlist(s, t.patterns), newDescriptors()
	t.dismissed, t.moving, t.homes = map[identity]fs.FileInfo{}, map[filename]bool{}, map[place]*departure{}
}

// cursors returns the idle cursors, and then those of the open files.
func (t *tracker) cursors() []*cursor {
	all := slices.Clone(t.idle)
	for _, f := range t.files {
		if !f.remnant {
			all = append(all, f.cursor)
		}
	}
	return all
}

// cursorsOf returns those of a log's generations.
func (t *tracker) cursorsOf(log filename) iter.Seq[*cursor] {
	return func(yield func(*cursor) bool) {
		for _, c := range t.idle {
			if c.Log == log && !yield(c) {
				return
			}
		}
		for _, f := range t.files {
			if f.Log == log && !f.remnant && !yield(f.cursor) {
				return
			}
		}
	}
}

// describe brings up to date a state that is about to be saved.
func (t *tracker) describe(s *state) {
	s.Cursors = t.cursors()
	for _, f := range t.files {
		f.notePending()
		if f.unsynced >= recentLines && !f.packed && !f.remnant {
			_ = f.handle.use((*os.File).Sync) // not every file system can, and the checkpoints still bound a repeat
			f.unsynced = 0
		}
	}
	for _, c := range s.Cursors {
		if time.Since(time.Unix(0, c.Modified)) > restsAfter {
			c.Checkpoints.thin(restingLines)
		} else {
			c.Checkpoints.thin(recentLines)
		}
	}
	t.watches.describe(s)
}

func (t *tracker) close() {
	for _, f := range t.files {
		f.handle.Close()
	}
}

// readRound gives each file a turn while room allows, and reports whether any
// that has room has more. A file waits for the older ones of its family, which keeps order.
func (t *tracker) readRound(room func([]line.Field) bool) (more bool, err error) {
	var behind []filename
	for _, f := range slices.Clone(t.files) {
		if t.moving[f.Family] || slices.Contains(behind, f.Family) {
			continue
		}
		unread, fits := true, true
		for turn := 0; unread && turn < turnBytes/readBytes; turn++ {
			fits = room(f.fields)
			if !fits {
				if owed, _ := t.batch.outbox.withheld.debtOf(sourceOf(f.fields)); owed.bytes == 0 {
					return more, nil // No other file has room either.
				}
				break
			}
			unread, err = t.readOnce(f)
			if err != nil {
				return false, err
			}
		}
		if unread && fits && !t.follow {
			return true, nil
		} else if unread {
			more, behind = more || fits, append(behind, f.Family)
		}
	}
	return more, nil
}

// readOnce returns only errors that should stop the shipper.
func (t *tracker) readOnce(f *file) (more bool, _ error) {
	if f.hasUntriedText() {
		t.undecided = true
		return false, nil
	}
	f.skipMembers()
	if f.position() == 0 && len(f.Head) > 0 {
		t.takeUnfinished(f)
	}
	work, err := f.readWide(append(t.work[:0], f.window...))
	if errors.Is(err, errReplaced) {
		return false, t.replaced(f)
	}
	if errors.Is(err, errMoved) {
		t.retire(f)
		t.moving[f.Family] = true
		return false, nil
	}
	if f.stopAt > f.position() && f.position()+int64(len(work)-len(f.window)) >= f.stopAt {
		return false, t.stop(f, work)
	}
	if errors.Is(err, errNextFile) {
		err = f.deliver(t.batch, work, parse.End)
		f.Carry = parse.Carry{}
		return true, err
	}
	ended := errors.Is(err, io.EOF)
	f.cutShort = f.cutShort || f.packed && errors.Is(err, io.ErrUnexpectedEOF)
	switch {
	case f.cutShort && t.follow:
		t.noteCutShort(string(f.At), f.opened)
	case err != nil && !ended:
		t.report.problem(string(f.At), err)
	case ended && !f.broken:
		t.report.resolved(string(f.At))
	}
	if work == nil {
		return false, nil
	}
	t.work = work
	if t.reopenLine(f, work[len(f.window)-f.held:]) {
		return true, nil
	}
	if len(work) > len(f.window) {
		if max(time.Since(f.lastData), f.TimeAge()) > staleAfter && t.follow && f.caughtUp || f.wasSilent() {
			f.Time = 0
		}
		f.lastData = time.Now()
	}
	f.caughtUp = ended
	if ended {
		f.noteEnd(f.position() + int64(len(work)-len(f.window)))
	}
	flush := parse.More
	if err != nil && (!ended || f.broken || !t.follow || f.rotated || time.Since(f.lastData) > quietAfter || t.unreadSuccessor(f) != nil) {
		flush = parse.Quiet
	}
	if ended && flush == parse.Quiet && !f.broken {
		if err := t.deliverLast(f, work); err != nil {
			return false, err
		}
	} else if err := f.deliver(t.batch, work, flush); err != nil {
		return false, err
	}
	if ended && f.held == 0 && f.isLive() && !f.packed {
		f.since = t.looked.UnixNano()
	}
	if f.packed && ended && f.held == 0 && f.Finished == 0 && !f.broken {
		f.Finished, t.batch.dirty = f.opened.Size(), true
	}
	if cap(t.work) > 4*readBytes && f.held < readBytes {
		t.work = nil
	}
	// A deleted file stays until a listing has shown what took its name.
	if ended && (f.held+len(f.Cuts) == 0 || f.broken) && deleted(f.info) && f.rotated && time.Since(f.lastData) > deletedGrace && !t.awaitsWriter(f) {
		f.Lost, f.Deleted = time.Now(), true
		t.retire(f)
	}
	return err == nil, nil
}

// replaced gives up a file that was truncated. Its cursor waits for a copy, and
// the next scan finds the new content as a new file.
func (t *tracker) replaced(f *file) error {
	err := f.deliver(t.batch, f.window, parse.Quiet)
	f.Replaced = true
	t.retire(f)
	t.abandoned = append(t.abandoned, f)
	return err
}

func (t *tracker) retire(f *file) {
	f.handle.Close()
	f.notePending()
	t.files = slices.DeleteFunc(t.files, func(other *file) bool { return other == f })
	if !f.remnant && (len(f.Head) > 0 || !f.Replaced && !f.Deleted) {
		t.idle = append(t.idle, f.cursor)
	}
	clear(t.dismissed)
	t.batch.dirty = true
}

// settle deals with the cursors that a scan found no file for.
func (t *tracker) settle() error {
	for _, f := range t.abandoned {
		if f.remnant || slices.Contains(t.idle, f.cursor) {
			if f.endsInsideLine() && !f.Rotated {
				t.noteTorn(f)
			}
			if err := f.deliver(t.batch, f.window, parse.End); err != nil {
				return err
			}
		}
	}
	t.abandoned = nil
	t.noteOutlived()

	now, lost, known := time.Now(), 0, len(t.idle)
	for i := len(t.idle) - 1; i >= 0; i-- {
		c := t.idle[i]
		switch {
		case !c.Lost.IsZero(), t.moving[c.Family]:
		case t.patterns.match(c.Path):
			t.reportLost(c)
			c.Lost, t.batch.dirty = now, true
		case !t.scanned && missing(c.Path):
			c.Lost = now
		}
		if c.Lost.IsZero() {
			continue
		}
		if c.Ended == 0 && t.patterns.match(c.Path) && !t.moving[c.Family] && t.knownGone(c) {
			c.Ended, t.batch.dirty = now.UnixNano(), true
			if err := t.sendCuts(c); err != nil {
				return err
			}
		}
		lost++
		keep := keepMissing
		if c.Replaced || c.Deleted {
			keep = keepEnded
		}
		if lost > minLostKept && now.Sub(c.Lost) > keep && !c.isArchived() {
			t.idle = slices.Delete(t.idle, i, i+1)
		}
	}
	if len(t.idle) < known {
		t.unwatch()
	}
	return t.sendStaleCuts()
}

// reportLost tells of a file that cannot be found. The run fails if more was expected from it, or if its log goes on
// without it. An old generation or a resting log that was read to its end is deleted as a matter of course.
func (t *tracker) reportLost(c *cursor) {
	advice := ". If rotation puts files into another directory, name those too"
	if c.Rotated {
		advice = ""
	}
	tell := t.report.notice
	if c.Pending || !c.Rotated && !c.Deleted && !missing(c.Path) {
		tell = t.report.loss
	}
	isLaterGeneration := func(f *file) bool {
		return f.Log == c.Log && f.Rotated && f.Seen > c.Seen && madeOf(f.info, f.Born) > c.Outlived
	}
	switch {
	case c.isArchived(): // The archive has been reported.
	case c.Deleted && !c.Pending && t.batch.pods != nil: // It was read to its end, and the kubelet deletes no log that is still written.
	// An empty file leaves no text to know its copy by, so that is read as a new generation.
	case len(c.Head) == 0 && (c.Rotated || c.Deleted || c.Replaced || slices.ContainsFunc(t.files, isLaterGeneration)):
	case c.Replaced:
		tell("%s was truncated or replaced, and no copy was found: anything written after byte %d can no longer be read%s", c.Path, c.Offset, advice)
		t.reportKeptLines(c)
	default:
		tell("%s is gone, and no copy was found: unless it comes back, anything written after byte %d can no longer be read%s", c.Path, c.Offset, advice)
		t.reportKeptLines(c)
	}
}

// unwatch forgets the logs of which nothing is left.
func (t *tracker) unwatch() {
	needed := map[filename]bool{}
	for _, c := range t.idle {
		needed[c.Path], needed[c.Log] = true, true
	}
	for _, f := range t.files {
		needed[f.Path], needed[f.Log] = true, true
	}
	t.watches.forget(needed)
}

func missing(path filename) bool {
	_, err := os.Stat(string(path))
	return errors.Is(err, fs.ErrNotExist)
}

// typicalRatio turns a place in a compressed file's text into a guess at its place on disk.
const typicalRatio = 10

// progress returns about how many bytes on disk have been read, and how many there are.
func (t *tracker) progress() (read, total int64) {
	for _, f := range t.files {
		size := f.info.Size()
		total += size
		switch {
		case !f.packed:
			read += min(f.Offset, size)
		case f.text != nil:
			read += min(f.position()/typicalRatio, size)
		case f.opened != nil:
			read += size
		}
	}
	return read, total
}
