package store

// mayBeOverdue reports whether the first of the files has not expired, but may start with a
// batch that has outlived the retention by a fifth. A segment that was merged under no
// retention, or a longer one, gets that far. The caller holds mu.
func (s *Store) mayBeOverdue(files []*file) bool {
	if s.horizon <= 0 || len(files) == 0 || s.expired(files[0]) || files[0].unwritable.Load() {
		return false
	}
	return files[0].firstArrival.Load() < s.horizon-(s.newestArrival()-s.horizon)/5
}

// trim drops the expired batches at the start of the log, if they are overdue and the disk has room. The caller holds mergeMu.
func (s *Store) trim() (worked bool, err error) {
	snap, err := s.Snapshot()
	if err != nil {
		return false, err
	}
	defer snap.Release()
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
