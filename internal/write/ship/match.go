package ship

import (
	"cmp"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"time"
)

// verdict is what a rule makes of an opened file.
type verdict int

const (
	pass    verdict = iota // on to the next rule
	taken                  // the file has its cursor
	dismiss                // not to be read, for as long as nothing changes
	revisit                // not to be read yet: look again at the next scan
)

// match opens the candidates that are to be read, each under the right cursor.
//
// Each rule sees every file before the next rule sees any, from the surest to
// the weakest. Otherwise a half-written copy, whose few bytes look like the
// start of anything, could take a cursor that another file matches exactly.
func (t *tracker) match(candidates []candidate) {
	var opened []*openedFile
	seen := map[identity]bool{}
	for _, c := range candidates {
		if id := identityOf(c.info); !seen[id] {
			if a := t.openCandidate(c); a != nil {
				opened, seen[id] = append(opened, a), true
			}
		}
	}
	// A cursor goes to a rotated file, if one fits, before the log's new file or a backup.
	opened = t.apply(opened, (*openedFile).claim, t.byInode)
	var tars, others []*openedFile
	for _, a := range opened {
		if a.file.isTar() {
			tars = append(tars, a)
		} else {
			others = append(others, a)
		}
	}
	t.matchByText(others)
	t.matchByText(t.apply(tars, (*openedFile).claim, t.byTar))
}

// matchByText applies the rules for files that no cursor was last in.
func (t *tracker) matchByText(opened []*openedFile) {
	opened = t.apply(opened, (*openedFile).claim, t.beingCompressed, t.byTime, t.compressesDeletedFile, t.copiesDeletedFile, t.byContent)
	opened = t.applyAmong(opened, t.byReplacement)
	// A backup takes the cursor only if rotation left no copy, and the longest backup first.
	opened = t.apply(opened, func(a *openedFile) int { return -int(a.info.Size()) }, t.byRecord)
	opened = t.applyAmong(opened, t.byCutEnd)
	t.learnNamesFromCopies(opened)
	// The last copy of a file is the longest.
	opened = t.apply(opened, func(a *openedFile) int { return -int(a.info.ModTime().UnixNano()) }, t.byDates)
	opened = t.apply(opened, (*openedFile).claim, t.beingShredded)
	// A file is taken before whatever may be a copy of it.
	t.apply(opened, (*openedFile).distance, t.byElimination)
}

// apply runs rules over opened files, by rank and then the oldest first, and returns those that all rules passed.
func (t *tracker) apply(opened []*openedFile, rank func(*openedFile) int, rules ...func(*openedFile) verdict) []*openedFile {
	slices.SortStableFunc(opened, func(a, b *openedFile) int {
		if order := cmp.Or(cmp.Compare(rank(a), rank(b)), a.info.ModTime().Compare(b.info.ModTime())); order != 0 {
			return order
		}
		return olderName(a.path, b.path, a.log)
	})
	for _, rule := range rules {
		opened = slices.DeleteFunc(opened, func(a *openedFile) bool {
			v := revisit // a new name has been learnt, so the families in this listing are out of date
			if !t.outdated {
				v = rule(a)
			}
			switch v {
			case taken:
				t.take(a)
			case dismiss:
				t.dismissed[identityOf(a.info)] = a.info
				fallthrough
			case revisit:
				a.file.handle.Close()
			}
			return v != pass
		})
	}
	return opened
}

// applyAmong is apply for a rule that has to know the other opened files.
func (t *tracker) applyAmong(opened []*openedFile, rule func(a *openedFile, rivals []*openedFile) verdict) []*openedFile {
	rivals := slices.Clone(opened)
	return t.apply(opened, (*openedFile).claim, func(a *openedFile) verdict { return rule(a, rivals) })
}

// minCompressedBytes is the longest magic number of a compressed format.
const minCompressedBytes = 10

// take starts reading a file that has its cursor.
func (t *tracker) take(a *openedFile) {
	f := a.file
	t.idle = slices.DeleteFunc(t.idle, func(c *cursor) bool { return c == f.cursor })
	if f.fileID != a.id() || f.Replaced || f.mayHaveBeenEmptied(a.info) {
		t.unsettle(f)
	}
	f.fileID, f.Replaced, f.Deleted, f.Lost = a.id(), false, false, time.Time{}
	f.away = !t.scanned && a.named == "" && f.At == f.Log && filepath.Dir(a.path) != filepath.Dir(string(f.At))
	f.At, f.Ended, f.heirBorn, f.Checked = filename(a.path), 0, 0, versionOf(a.info, t.looked)
	f.noteDirectories()
	f.Copies = slices.DeleteFunc(f.Copies, func(known copied) bool { return known.fileID == a.id() })
	if f.inherited && !f.mayCollect() { // what follows the cursor is the rest of its own generation
		f.tried = f.End
	}
	f.compared, f.unsearched = a.info, !a.original()
	f.unsynced = min(len(f.Checkpoints), recentLines-1)
	f.Head, f.Modified = a.head, a.info.ModTime().UnixNano()
	if a.original() && a.path == string(f.Log) && !t.patterns.match(f.Path) { // this run has another name for the log
		f.Path = a.named
	}
	f.located = cmp.Or(string(a.named), a.path)
	f.path, f.original, f.rotated = a.path, a.original() && (f.Log == a.log || f.Path == a.named), f.Path != a.named
	f.Packed = f.packed && withoutCompression(a.path) != a.path
	f.Rotated = f.rotated || !f.original && (f.Packed || generationSuffix.MatchString(a.path) || a.shaped)
	f.InTar, f.Archive = f.isTar(), ""
	f.Tar = f.Tar || f.InTar && f.At == f.Log
	f.fields, f.encoding = fieldsFor(f.cursor, t.fields), t.encoding
	t.files, t.moving[f.Family], t.batch.dirty = append(t.files, f), true, true
	if f.original {
		f.Log = a.log
	}
	t.learnName(f)
	t.report.resolved(a.path)
}

// asksFor reports whether this run is to read a file, if it has a cursor's text.
// A run that names worker does not ask for the worker-2 that an earlier run named.
func (t *tracker) asksFor(a *openedFile, c *cursor) bool {
	return a.named != "" || t.patterns.match(c.Path) || a.owner != "" && !hasInstanceName(string(c.Path), a.owner)
}

// ownCursor returns the idle cursor that was last in a's inode.
func (t *tracker) ownCursor(a *openedFile) *cursor {
	for _, c := range slices.Backward(t.idle) {
		if a.hasInodeOf(c) && !c.Replaced && !c.Deleted {
			return c
		}
	}
	return nil
}

// byInode gives a file the cursor that was in it, if its content still fits.
func (t *tracker) byInode(a *openedFile) verdict {
	f, own := a.file, t.ownCursor(a)
	if own == nil {
		return pass
	}
	// Version 1 of the state counts an archive's headers as text. What it finished stays finished.
	oldArchive := f.packed && own.Tail != 0 && isTar(own.Head) && (own.Finished == a.info.Size() || own.Offset == a.info.Size())
	// So does any state up to 0.3.2, in the first format of tar. Its cursor stops before the last zeros.
	oldArchive = oldArchive || f.packed && isV7Tar(own.Head) && (own.Finished == a.info.Size() || own.Offset == own.End && own.Paused == a.info.ModTime().UnixNano())
	switch {
	case own.Born != 0 && !t.asksFor(a, own):
		return dismiss
	case len(own.Head) == 0 && f.isTar(): // It was empty, and has yet to be judged.
		own.Replaced = true
		return pass
	case oldArchive:
		f.cursor, own.Finished, a.head = own, a.info.Size(), own.Head
	case own.isCheckedAt(a.info) && f.packed:
		f.cursor = own
	default:
		p := f.recognise(a, own)
		switch {
		case p.like == undecided:
			return t.postpone(a, p.err)
		case p.like != same:
			own.Replaced = true
			clear(t.dismissed)
			return pass
		case !t.asksFor(a, own):
			return dismiss
		case own.Born == 0 && !a.inPlaceOf(own) && a.original() && a.family != own.Family && !t.continues(a, own):
			own.Deleted = true // with no time of birth, another log that got the inode looks the same
			return pass
		}
		a.resume(own, p)
		if f.packed && own.Finished != 0 && !isAtEnd(p.rest) { // "tar -r" can add a file within an archive's padding
			own.Finished = 0
		}
	}
	if own.Finished == a.info.Size() {
		f.opened = a.info
	}
	return taken
}

// recognise compares a file with its own cursor. It need not read a file that has not changed.
func (c content) recognise(a *openedFile, own *cursor) prefixMatch {
	if !own.isCheckedAt(a.info) {
		return c.compare(a.head, own)
	}
	before, _, err := c.span(own.Offset, tailBytes)
	if now, statErr := c.handle.Stat(); statErr != nil || !own.isCheckedAt(now) { // It was rotated while it was being read.
		return c.compare(a.head, own)
	}
	if err != nil {
		return prefixMatch{like: undecided, err: err}
	}
	return prefixMatch{like: same, sent: own.Checkpoints, before: before}
}

// postpone deals with a file that could not be read as far as its size promised.
func (t *tracker) postpone(a *openedFile, why error) verdict {
	switch {
	case !a.wanted(), errors.Is(why, errMoved), errors.Is(why, io.EOF):
	case errors.Is(why, io.ErrUnexpectedEOF):
		t.noteCutShort(a.path, a.info)
	default:
		t.report.problem(a.path, why)
	}
	if info, err := a.file.handle.Stat(); a.file.packed || err != nil || unchanged(a.info, info) {
		return dismiss
	}
	t.moving[a.family] = true
	return revisit
}

// byRecord gives a file the cursor that it was seen to be a copy of.
func (t *tracker) byRecord(a *openedFile) verdict {
	return t.inherit(a, same, a.isRecordedIn)
}

// byTime gives a copy the cursor of the file whose text and time of modification it has.
func (t *tracker) byTime(a *openedFile) verdict { return t.inherit(a, same, a.keptTimeOf) }

// byContent gives a copy the cursor of the file that it was made from.
func (t *tracker) byContent(a *openedFile) verdict {
	var recorded int64 // A cursor that has read less than a's known source is an earlier generation's.
	for _, c := range t.idle {
		if a.isRecordedIn(c) && headsAgree(a.head, c.Head) { // or it has been overwritten since
			recorded = max(recorded, min(c.Offset, a.info.Size()))
		}
	}
	return t.inherit(a, same, func(c *cursor) bool {
		promised := c.heirBorn != 0 && c.heirBorn < a.born
		return !a.isRecordedIn(c) && (a.file.packed || c.Offset >= recorded && !promised)
	})
}

// byShorterCopy gives a cursor to a copy that was made before the last lines were written.
// Those were read from the original, and all of the copy with them.
func (t *tracker) byShorterCopy(a *openedFile) verdict { return t.inherit(a, shorter, nil) }

// byElimination deals with files that hold no cursor's place.
func (t *tracker) byElimination(a *openedFile) verdict {
	if len(a.head) == 0 && (!a.original() || slices.ContainsFunc(t.files, a.mayBeInOldDirectoryOf)) { // it may yet become a copy of anything
		t.noteEmptyGeneration(a)
		return dismiss
	}
	if len(a.head) > 0 && (a.named != "" || a.owner != "") {
		if v := t.copiesDatedFile(a); v != pass {
			return v
		}
		if v := t.copiesOpenFile(a); v != pass {
			return v
		}
	}
	if v := t.byShorterCopy(a); v != pass {
		return v
	}
	switch {
	case !a.file.packed && !a.file.holds(a.head, 0): // truncated since it was opened
		t.moving[a.family] = true
		return revisit
	case !a.wanted(), a.named == "" && t.isAnotherLog(a):
		return dismiss
	}
	// If it is not named, it was rotated before it was ever seen.
	a.file.cursor = &cursor{Path: cmp.Or(a.named, a.owner), Log: a.log, Family: a.family, Seen: time.Now().UnixNano(), Began: t.beginningOf(a)}
	if a.original() && !a.file.packed {
		a.file.since = max(a.born, t.lastScan)
	}
	t.fork(a)
	t.forkByTimes(a)
	if a.file.isTar() {
		t.reportSentMembers(a)
	}
	if a.repeats > 0 {
		t.report.notice("%s starts with %d bytes that were seen before, but nothing shows that they are the same lines: sending all of it", a.path, a.repeats)
	}
	return taken
}

// inherit gives a file an idle cursor to whose content it has the wanted
// likeness: the one that has read most, and of those the one that it prefers.
func (t *tracker) inherit(a *openedFile, want likeness, only func(*cursor) bool) verdict {
	var best *cursor
	var bestMatch prefixMatch
	for _, c := range slices.Backward(t.idle) {
		better := best == nil || c.Offset > best.Offset || c.Offset == best.Offset && a.prefers(c, best)
		if !better || only != nil && !only(c) || !headsAgree(a.head, c.Head) || !t.mayInherit(a, c, want) {
			continue
		}
		p := a.file.compare(a.head, c)
		switch {
		case p.like == undecided:
			return t.postpone(a, p.err)
		case want == same && p.like == same && t.descends(a, c), want == shorter && p.isShorterCopy():
			if !t.mayEcho(a, c) && !t.isStranger(a, c, p.sent.last().offset) {
				best, bestMatch = c, p
			}
		}
	}
	if best == nil {
		return pass
	}
	if a.named == "" && hasInstanceName(a.path, a.owner) { // It may only share a banner with a log that has gone into an old directory.
		t.seekOldDirectories()
		if t.outdated {
			return revisit
		}
	}
	return t.handOver(a, best, bestMatch)
}

// handOver gives a copy the idle cursor of its source.
func (t *tracker) handOver(a *openedFile, c *cursor, p prefixMatch) verdict {
	if p.ambiguous {
		t.report.notice("%s is a copy of %s as far as byte %d. The rest cannot be checked, so it is sent, and may repeat lines", a.path, c.Path, p.sent.last().offset)
	}
	a.resume(c, p)
	a.file.inherited, c.Finished = true, 0
	return taken
}
