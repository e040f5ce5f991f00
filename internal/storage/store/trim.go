package store

import (
	"github.com/shardlight/shardlight/internal/model/line"
)

// An expired batch stays until its whole segment has expired. If the batch is
// saved again meanwhile, by a late retry or a restore, that old copy cannot stand
// for the new one, and a log never holds a batch twice. So the store trims the
// segment: it rewrites the segment without its expired batches. The new copy is
// then appended at a new position, where peers see it as any other write.

// makeWayFor returns ErrBusy, and starts a trim, if b is within the retention
// and its copy at pos is not.
func (s *Store) makeWayFor(snap *Snapshot, b *line.Batch, pos line.Pos) error {
	horizon := s.Horizon()
	if horizon == 0 || b.Arrival < horizon {
		return nil
	}
	held, _, err := snap.Refs(pos-1, 1)
	if err != nil || held[0].Arrival >= horizon {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trimAt = pos
	s.start(&s.sealing) // the copy may still be in a memory table
	s.start(&s.merging)
	return ErrBusy
}

// fileToTrim takes the request for a trim, unless its batch has yet to be sealed.
// The result is nil if that batch is not in one of snap's segments.
func (s *Store) fileToTrim(snap *Snapshot) *file {
	s.mu.Lock()
	defer s.mu.Unlock()
	pos := s.trimAt
	if pos == 0 || pos > snap.End() {
		return nil
	}
	f := snap.part(snap.partAfter(pos - 1)).file
	if f == nil {
		return nil
	}
	s.trimAt = 0
	if pos < f.info.First {
		return nil
	}
	return f
}

// trim rewrites the segment that a waiting batch needs trimmed, if there is one.
// If that fails, the batch's next attempt asks again. The caller holds mergeMu.
func (s *Store) trim() (worked bool, err error) {
	snap, err := s.Snapshot()
	if err != nil {
		return false, err
	}
	defer snap.Release()
	old := s.fileToTrim(snap)
	if old == nil {
		return s.trimOverdue(snap)
	}
	r := &rewrite{store: s, old: old, next: old.info.First}
	if err := r.writeUnexpired(s.Horizon()); err != nil {
		r.abandon()
		return true, err
	}
	return true, r.commit()
}

// mayBeOverdue reports whether the first of the files has not expired, but may start with a
// batch that has outlived the retention by a fifth. A segment that was merged under no
// retention, or a longer one, gets that far. The caller holds mu.
func (s *Store) mayBeOverdue(files []*file) bool {
	if s.horizon <= 0 || len(files) == 0 || s.expired(files[0]) || files[0].unwritable.Load() {
		return false
	}
	return files[0].firstArrival.Load() < s.horizon-(s.newestArrival()-s.horizon)/5
}

// trimOverdue drops the expired batches at the start of the log, if they are overdue and the disk has room.
func (s *Store) trimOverdue(snap *Snapshot) (worked bool, err error) {
	overdue := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.usable() == nil && s.mayBeOverdue(snap.view.files)
	}
	if !overdue() {
		return false, nil
	}
	old := snap.view.files[0]
	space := s.shared.space(s.dir)
	space.FreeBytes -= old.bytes
	if isFull(space) {
		return false, nil // the next horizon asks again
	}
	entries, err := old.source.Entries(nil, old.info.First, old.info.Batches())
	if err != nil {
		old.unwritable.Store(wouldRecur(err))
		return true, s.readFailed(old, err)
	}
	old.firstArrival.Store(entries[0].Arrival)
	if !overdue() {
		return false, nil
	}
	r, horizon := &rewrite{store: s, old: old, next: old.info.First}, s.Horizon()
	for ; len(entries) > 0 && entries[0].Arrival < horizon; entries = entries[1:] {
		r.next++
	}
	for r.next <= old.info.Last {
		if err := r.writePiece(old.info.Last); err != nil {
			r.abandon()
			old.unwritable.Store(wouldRecur(err))
			return true, err
		}
	}
	return true, r.commit()
}

// writeUnexpired writes each run of unexpired batches as one or more pieces.
func (r *rewrite) writeUnexpired(horizon int64) error {
	entries, err := r.old.source.Entries(nil, r.old.info.First, r.old.info.Batches())
	if err != nil {
		return r.store.readFailed(r.old, err)
	}
	for i, e := range entries {
		if e.Arrival < horizon {
			r.next = e.Pos + 1
			continue
		}
		endsRun := i+1 == len(entries) || entries[i+1].Arrival < horizon
		for endsRun && r.next <= e.Pos {
			if err := r.writePiece(e.Pos); err != nil {
				return err
			}
		}
	}
	return nil
}
