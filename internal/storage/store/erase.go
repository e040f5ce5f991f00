package store

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Deleted lines are hidden at once, and blanked in every batch that is appended later.
// Their text then leaves the disk in one pass over the log. The pass seals each memory
// table that has such text, rewrites each such segment, and ends by writing a new log file.
// The batches that had expired at the time of a delete are hidden too, and the pass drops them.
// After a start it runs again, and finds the listed lines blank. The log records how far each rule has been applied.

// erasure is the state of that pass. It is under mu, and is replaced to start over.
type erasure struct {
	// begun is set once every later Append blanks the lines. end is the log's end then.
	begun, done bool
	// checked is the position up to which no table or segment has their text.
	checked, end line.Pos
}

// Delete hides a set's lines, and starts to erase them. The set replaces any earlier one, and
// must include it. One of fewer deletes, from a node that is fetching a volume, is ignored. The store does not record it, so give it again after each Open.
func (s *Store) Delete(set deletion.Set) {
	s.Expire(set.Horizon()) // so that a batch which is saved again can take the place of its hidden copy
	s.mu.Lock()
	defer s.mu.Unlock()
	if set.Count() >= s.hidden.Count() && !set.Equal(s.hidden.Set()) {
		s.hidden, s.unchecked = segment.Hide(set, s.progress), unknownEnd
		s.eraseAgain()
	}
}

// eraseAgain starts the pass over. The caller holds mu.
func (s *Store) eraseAgain() {
	if s.hidden != nil {
		s.erasure = new(erasure)
		s.start(&s.erasing)
	}
}

// Deleted returns the set that is hidden.
func (s *Store) Deleted() deletion.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hidden.Set()
}

// Deleted returns the set that the snapshot hides.
func (n *Snapshot) Deleted() deletion.Set { return n.hidden.Set() }

// DeleteCount returns how many deletes the snapshot hides.
func (n *Snapshot) DeleteCount() int { return n.hidden.Count() }

// Applied returns how far the deletes have been applied to the snapshot's parts.
func (n *Snapshot) Applied() deletion.Progress { return n.hidden.Progress() }

// Unerased returns that set, without the rules that are known to take no line up to a position.
func (n *Snapshot) Unerased(pos line.Pos) deletion.Set { return n.hidden.Remaining(pos) }

func (s *Store) unerased(pos line.Pos) deletion.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hidden.Remaining(pos)
}

// Erased returns the number of deletes whose lines are in none of the store's files, but for those of
// RemoveLeftovers. That is all of them, or none while a pass is unfinished or a peer's segment is on its way in.
func (s *Store) Erased() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.erasure == nil || !s.erasure.done || s.imports > 0 {
		return 0
	}
	return s.hidden.Count()
}

// RemoveLeftovers removes the files that the store no longer uses, and in which it does not look for deleted
// lines: those that a failing disk would not remove, and damaged ones if that is allowed. It reports whether none is left.
func (s *Store) RemoveLeftovers(damagedToo bool) (none bool) {
	damaged := s.quarantined()
	s.mu.Lock()
	names := slices.Sorted(maps.Keys(s.unremoved))
	clear(s.unremoved)
	s.mu.Unlock()
	if damagedToo && !s.HasSetAside() {
		names, damaged = append(names, damaged...), nil
	}
	s.remove(names...)
	if len(names) > 0 && s.shared.fs.SyncDir(s.dir) != nil {
		s.noteUnremoved(names...)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(damaged)+len(s.unremoved) == 0
}

func (s *Store) noteUnremoved(names ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unremoved == nil {
		s.unremoved = map[string]bool{}
	}
	for _, name := range names {
		s.unremoved[name] = true
	}
}

// countImport notes that a peer's segment has begun to arrive, or has ended.
func (s *Store) countImport(change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.imports += change
}

// eraseStep takes the pass past one table or segment.
func (s *Store) eraseStep() (worked bool, err error) {
	s.mu.Lock()
	pass, err := s.erasure, s.usable()
	var at erasure
	if pass != nil {
		at = *pass
	}
	s.mu.Unlock()
	switch {
	case pass == nil || at.done || err != nil:
		return false, err
	case !at.begun:
		s.appendMu.Lock()
		at.begun, at.end = true, s.End()
		s.mu.Lock()
		if pass == s.erasure {
			s.unchecked = min(s.unchecked, at.end)
		}
		s.mu.Unlock()
		s.appendMu.Unlock()
	case at.checked < at.end:
		at.checked, err = s.eraseAfter(at.checked)
	default:
		s.noteProgress(pass, at.end)
		err = s.replaceLog()
		at.done = err == nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	*pass = at
	return true, err
}

// noteProgress records that a pass has applied its rules up to a position. The log
// takes that in the same record as the manifest, which then lists no segment with their lines.
func (s *Store) noteProgress(pass *erasure, end line.Pos) {
	s.mu.Lock()
	defer s.mu.Unlock()
	set := s.hidden.Set()
	if later := s.progress.Through(set, end); pass == s.erasure && !maps.Equal(later, s.progress) {
		s.progress, s.manifestDirty = later, true
		s.hidden = segment.Hide(set, later) // Earlier snapshots may have such segments, and keep the old one.
	}
}

// eraseAfter works on the part that follows a position. It returns that part's last position once it has no deleted text.
func (s *Store) eraseAfter(pos line.Pos) (checked line.Pos, err error) {
	checked, unsealed, err := s.eraseSegmentAfter(pos)
	if !unsealed {
		return checked, err
	}
	s.appendMu.Lock()
	s.mu.Lock()
	if s.usable() == nil && len(s.view.frozen) == 0 {
		s.freeze()
	}
	s.mu.Unlock()
	s.appendMu.Unlock()
	_, err = s.seal()
	return pos, err
}

// eraseSegmentAfter is eraseAfter, but only reports a memory table that has deleted text.
func (s *Store) eraseSegmentAfter(pos line.Pos) (checked line.Pos, unsealed bool, err error) {
	s.mergeMu.Lock()
	defer s.mergeMu.Unlock()
	snap, err := s.Snapshot()
	if err != nil {
		return pos, false, err
	}
	defer snap.Release()
	p := snap.part(snap.partAfter(pos))
	hasText, err := snap.hidden.HasText(p.Source, s.untilClosed(s.shared.newErasePause()))
	switch {
	case err != nil:
		return pos, false, s.readFailed(p.file, err)
	case !hasText:
		return p.Info().Last, false, nil
	case p.file == nil:
		return pos, true, nil
	}
	return pos, false, s.rewriteBlanked(p.file, snap.hidden) // The next steps check what has taken its place.
}

// rewriteBlanked replaces a segment with one whose deleted lines are blank or gone. The caller holds mergeMu and a snapshot.
func (s *Store) rewriteBlanked(old *file, hidden *segment.Hidden) error {
	if !s.hasRoomFor(old.bytes) {
		return ErrDiskFull
	}
	if c := &s.conversion; c.current != nil && c.current.old == old {
		c.abandon()
	}
	r := &rewrite{store: s, old: old, pause: s.shared.newErasePause(), grams: !old.source.Dense(), hidden: hidden}
	if _, err := r.list(s.Deleted().Removes); err != nil {
		return err
	}
	if err := r.writeRest(); err != nil {
		return err
	}
	err := r.commit()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startMerging()
	return err
}

// newErasePause is newPause for an erasure. That may rewrite every segment, and nothing waits
// for it. So while the node is being searched, it takes only a quarter of one core,
// and goes on only after the searches that are running have had their turns.
func (h *Shared) newErasePause() func() {
	const workFor, restFactor, longestRest = time.Millisecond, 3, 100 * time.Millisecond
	rested, giveWay := time.Now(), h.newPause()
	return func() {
		worked := time.Since(rested)
		if h.manual || worked < workFor {
			return
		}
		if h.searched.recent() {
			time.Sleep(min(restFactor*worked, longestRest))
		}
		giveWay()
		rested = time.Now()
	}
}

// hasRoomFor reports whether writing so many bytes would leave half of the disk's reserve.
// Erasing may use the other half, since it gives the room back.
func (s *Store) hasRoomFor(bytes int64) bool {
	space := s.shared.space(s.dir)
	return space.TotalBytes == 0 || space.FreeBytes-bytes >= reserveBytes(space)/2
}

// replaceLog writes a new log file, which lacks the batches that have been sealed. It also makes
// sure that no replaced segment, and no piece of one that has expired, is left or comes back after a crash.
func (s *Store) replaceLog() error {
	s.mergeMu.Lock()
	s.mu.Lock()
	stale := s.conversion.current != nil && s.usable() == nil && !slices.Contains(s.view.files, s.conversion.current.old)
	logBytes := s.logBytes
	s.mu.Unlock()
	if stale {
		s.conversion.abandon()
	}
	s.mergeMu.Unlock()
	if !s.hasRoomFor(logBytes) {
		return ErrDiskFull
	}
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	if err := s.Damage(); err != nil {
		return err
	}
	s.dropLog()
	return errors.Join(s.commit(), s.shared.fs.SyncDir(s.dir))
}
