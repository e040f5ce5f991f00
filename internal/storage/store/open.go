package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store/wal"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Open opens or creates the store in dir. Damage does not fail it, so check
// Store.Damage. Nor does a disk that cannot be written. Sound data that this
// release cannot read does, and is left alone. onDamage, which may be
// nil and must not block, is called on any goroutine when damage is found later.
func (h *Shared) Open(dir string, onDamage func()) (*Store, error) {
	s := &Store{
		shared: h, dir: dir, log: h.log.With("store", dir), onDamage: onDamage,
		done: make(chan struct{}), horizon: math.MinInt64, nextFile: 1, freezeAt: h.firstFullness(),
	}
	s.sealing = job{name: "seal", slots: h.sealSlots, step: s.sealStep, paused: true}
	s.merging = job{name: "merge", slots: h.mergeSlots, step: s.mergeStep, paused: true}
	s.erasing = job{name: "erase", slots: h.mergeSlots, step: s.eraseStep}
	if err := s.recover(); err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.closing = true
		if s.view != nil {
			closeFiles(s.view.release())
		}
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	if s.damage != nil {
		h.metrics.damage.Inc()
		s.log.Error("found damage", "error", s.damage)
	} else if _, err := s.Sync(); errors.Is(err, syscall.ENOSPC) {
		// What was just read may have come from the page cache alone, so it counts
		// as durable only once rewritten. A failure shows in Writable.
		s.resumeLog()
	}
	h.remember(s)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sealing.paused, s.merging.paused = false, false
	if len(s.view.frozen) > 0 || s.diskErr != nil || s.latestHorizon() > 0 {
		s.start(&s.sealing)
	}
	s.startMerging()
	h.warmer.add(s)
	return s, nil
}

// resumeLog goes on in the log that was just read. The zeros at its end have
// room for the few records that a replica needs in order to answer searches.
func (s *Store) resumeLog() {
	if w, err := wal.Resume(s.shared.fs, s.path(logName)); err == nil {
		s.wal, s.diskErr, s.durable, s.logBytes = w, nil, s.active.last(), w.Bytes()
		s.log.Warn("the disk has no room for a new log, so the old one is reused")
	}
}

// recover reads the directory. It changes no file before it knows that it can read them all.
func (s *Store) recover() error {
	if err := s.shared.fs.MkdirAll(s.dir); err != nil {
		return err
	}
	names, err := s.shared.fs.List(s.dir)
	if err != nil {
		return err
	}
	var numbers []uint64 // of the segments on disk
	var temporary []string
	for _, name := range names {
		number, ok := fileNumber(name)
		if ok {
			s.nextFile = max(s.nextFile, number+1)
		}
		if strings.HasSuffix(name, vfs.TempSuffix) {
			temporary = append(temporary, name)
		} else if isSetAside(name) {
			s.aside.waiting = append(s.aside.waiting, name)
		} else if ok && name == segmentName(number) {
			numbers = append(numbers, number)
		}
	}

	saved, err := s.readLog()
	if errors.Is(err, fs.ErrNotExist) && len(numbers) == 0 {
		err = nil // a new store
	}
	if err := s.noteIfDamage(logName, err); err != nil {
		return err
	}
	if err := s.shared.checkState(saved.State); err != nil {
		return err
	}
	if saved.Horizon > 0 {
		s.horizon = saved.Horizon
	}
	s.horizons, s.boundary = saved.Horizons, saved.Boundary
	saved.Segments = s.withoutExpired(saved.Segments, names)
	files, err := s.openListed(saved.Segments)
	salvaging, logIsSound := err == nil && s.damage != nil, s.lostThrough != unknownExtent
	if salvaging {
		closeFiles(files)
		files, err = s.salvage(numbers)
	}
	s.setView(files, nil)
	if err != nil {
		return err
	}
	sealed := saved.Sealed
	kept := map[uint64]*file{}
	for _, f := range files {
		sealed, kept[f.number] = max(sealed, f.info.Last), f
	}
	accounted := map[SegmentInfo]bool{}
	for _, listed := range saved.Segments {
		accounted[listed] = logIsSound
		if f := kept[listed.Number]; f == nil || f.entry() != listed {
			s.lostThrough = max(s.lostThrough, listed.Last)
		}
	}
	for _, number := range numbers {
		if kept[number] == nil && !slices.Contains(s.unreadable, segmentName(number)) {
			s.obsolete = append(s.obsolete, segmentName(number))
		}
	}

	// A record that is older than the salvaged segments may misdescribe them.
	if sealed <= saved.Sealed+line.Pos(len(saved.Batches)) {
		s.state = bytes.Clone(saved.State)
	} else {
		s.lostThrough = unknownExtent
	}
	s.startTable(sealed + 1)
	err = s.replay(saved.Batches[min(sealed-saved.Sealed, line.Pos(len(saved.Batches))):])
	if err := s.noteIfDamage(logName, err); err != nil {
		return err
	}
	s.mask = s.mask.With(saved.Masked...)
	s.pruneMaskInGaps(files)
	if salvaging {
		if err := s.maskSalvaged(accounted); err != nil {
			return err
		}
	}
	s.pruneMask()
	if s.damage == nil { // A salvage may bring back a segment from before an erasure.
		s.progress = deletion.ProgressOf(saved.Applied)
	}
	s.remove(temporary...)
	return nil
}

// readLog returns the sum of the log's records, up to any damage.
func (s *Store) readLog() (sum change, err error) {
	data, err := vfs.ReadFile(s.shared.fs, s.path(logName))
	if err != nil {
		return sum, err
	}
	bodies, err := wal.Decode(data)
	for i, body := range bodies {
		var ch change
		if pb.Decode(body, &ch) != nil || !sum.apply(&ch) {
			return sum, fmt.Errorf("record %d of the log: %w", i, segment.ErrUnreadable)
		}
	}
	return sum, err
}

// apply adds next to a sum of changes, and reports whether it follows from them.
func (ch *change) apply(next *change) bool {
	if next.HasManifest {
		if next.Sealed < ch.Sealed {
			return false
		}
		sealed := min(next.Sealed-ch.Sealed, line.Pos(len(ch.Batches)))
		ch.Sealed, ch.First, ch.Batches = next.Sealed, next.Sealed+1, ch.Batches[sealed:]
		ch.HasManifest, ch.Segments, ch.Applied = true, next.Segments, next.Applied
	}
	if !ch.HasManifest || len(next.Batches) > 0 && next.First != ch.First+line.Pos(len(ch.Batches)) {
		return false
	}
	ch.Batches = append(ch.Batches, next.Batches...)
	ch.Masked = append(ch.Masked, next.Masked...)
	ch.Horizon = max(ch.Horizon, next.Horizon)
	ch.Horizons, _ = ch.Horizons.Raise(next.Horizons...)
	ch.Boundary = cmp.Or(next.Boundary, ch.Boundary)
	if next.HasState {
		ch.State = next.State
	}
	return true
}

// noteIfDamage records damage found while opening, and returns any other error.
func (s *Store) noteIfDamage(name string, err error) error {
	if !isDamage(err) {
		return err
	}
	if s.damage == nil {
		s.damage = damageError(name, err)
	}
	if name == logName {
		s.lostThrough = unknownExtent
	}
	return nil
}

// openListed opens the manifest's segments, and returns those that would open.
func (s *Store) openListed(entries []SegmentInfo) (files []*file, err error) {
	numbers := make([]uint64, len(entries))
	for i, e := range entries {
		numbers[i] = e.Number
		s.nextFile = max(s.nextFile, e.Number+1)
	}
	opened, errs := s.openFiles(numbers)
	for i, f := range opened {
		if f != nil {
			files = append(files, f)
			errs[i] = f.matches(entries[i])
		}
		err = cmp.Or(err, s.noteIfDamage(segmentName(numbers[i]), errs[i]))
	}
	return files, err
}

// salvage stands in for a manifest that cannot be trusted. Batches are durable
// in the log before they are sealed, so every segment ever finished agrees with
// the log about positions, and of two that overlap the wider holds the other.
// Of two with the same positions, the later is a rewrite of the earlier.
func (s *Store) salvage(numbers []uint64) (kept []*file, err error) {
	var all []*file
	opened, errs := s.openFiles(numbers)
	for i, f := range opened {
		switch {
		case f != nil:
			all = append(all, f)
		case isDamage(errs[i]):
			s.unreadable = append(s.unreadable, segmentName(numbers[i]))
		default:
			err = errs[i]
		}
	}
	if err != nil {
		return all, err
	}
	slices.SortFunc(all, func(a, b *file) int {
		return cmp.Or(cmp.Compare(a.info.First, b.info.First), cmp.Compare(b.info.Last, a.info.Last), cmp.Compare(b.number, a.number))
	})
	for _, f := range all {
		if len(kept) == 0 || f.info.First > kept[len(kept)-1].info.Last {
			kept = append(kept, f)
		} else {
			closeFiles([]*file{f})
		}
	}
	return kept, nil
}

func closeFiles(files []*file) {
	for _, f := range files {
		_ = f.handle.Close() // it was only read
		f.uncache()
	}
}
