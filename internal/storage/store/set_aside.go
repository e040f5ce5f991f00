package store

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A segment that was set aside as damaged may be sound: the fault was in the path to the disk,
// or in an earlier release that could not read what it wrote. Every replica may then have set
// its copy aside. So after each start the replica takes back what the store lacks from such files.
//
// The batches are appended anew. The file cannot just return to its place: some of
// its batches may have been pulled again, and peers' cursors have passed its positions.

// setAside is the progress in that work. It is under mu.
type setAside struct {
	// waiting has the files that Open found, until they have been dealt with.
	waiting []string
	// next is the first position in waiting[0] that may be lacking. It is 0 until that file has been verified.
	next line.Pos
	// takenBack has the sound files of which every batch is held again, or has expired.
	takenBack []SegmentInfo
}

func isSetAside(name string) bool { return strings.HasSuffix(name, quarantineSuffix) }

// quarantined lists the files that were set aside.
func (s *Store) quarantined() []string {
	names, _ := s.shared.fs.List(s.dir) // on failure they stay until the next scrub
	return slices.DeleteFunc(names, func(name string) bool { return !isSetAside(name) })
}

// HasSetAside reports whether ReadSetAside has work left.
func (s *Store) HasSetAside() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.aside.waiting) > 0
}

// ReadSetAside returns about maxBytes of the unexpired batches that the store lacks, and that a sound
// set-aside file has. Append them, and call it again for as long as HasSetAside, even if there were none.
// It returns a batch again until the store holds it. It is for one goroutine at a time.
func (s *Store) ReadSetAside(maxBytes int) ([]*line.Batch, error) {
	s.mu.Lock()
	at := s.aside
	s.mu.Unlock()
	if len(at.waiting) == 0 {
		return nil, nil
	}
	name := at.waiting[0]
	f, err := s.shared.openFile(s.path(name), 0)
	if err == nil {
		defer closeFiles([]*file{f})
		defer f.uncache()
		var batches []*line.Batch
		batches, err = s.readLacking(f, at.next, maxBytes)
		if len(batches) > 0 {
			return batches, nil
		}
	}
	switch {
	case err == nil:
		if at.next != 0 {
			// Sealed by themselves, the batches expire when they would have. The file may be removed from then on.
			if err := s.Flush(); err != nil {
				return nil, err
			}
		}
		s.log.Info("a file that was set aside is sound, and its lines are all held again", "file", name)
		if f.info.Gaps == 0 {
			at.takenBack = append(at.takenBack, f.entry())
		}
	case !isDamage(err) && !errors.Is(err, segment.ErrUnreadable):
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.aside = setAside{waiting: at.waiting[1:], takenBack: at.takenBack}
	return nil, nil
}

// readLacking reads the first batches of f, from next on, that the store lacks. It verifies f if next is 0.
func (s *Store) readLacking(f *file, next line.Pos, maxBytes int) (batches []*line.Batch, err error) {
	// One read is of up to so many lines, since they share pages, and of few batches, since each may be a megabyte.
	const linesAtOnce, batchesAtOnce = 16 << 10, 16
	lacking, err := s.lackingIn(f, next, batchesAtOnce*batchesAtOnce)
	if err == nil && next == 0 {
		err = f.source.Verify()
	}
	if len(lacking) == 0 || err != nil {
		return nil, err
	}
	if next == 0 {
		if err := s.Flush(); err != nil {
			return nil, errors.New("cannot seal the newer batches: " + err.Error())
		}
	}
	s.mu.Lock()
	s.aside.next = lacking[0].Pos
	s.mu.Unlock()
	for bytes := 0; len(lacking) > 0 && bytes < maxBytes; {
		var positions []line.Pos
		for lines := 0; len(lacking) > 0 && len(positions) < batchesAtOnce && lines < linesAtOnce; lacking = lacking[1:] {
			positions, lines = append(positions, lacking[0].Pos), lines+int(lacking[0].Lines)
		}
		read, err := f.source.Batches(positions)
		if err != nil {
			return nil, err
		}
		for _, b := range read {
			batches, bytes = append(batches, b), bytes+len(b.Payload)
		}
	}
	return batches, nil
}

// lackingIn lists up to limit of f's batches, from a position on, that have not expired and that the store lacks or has from earlier.
// It does not wrap an error in the store's own files, which must not pass for one in f.
func (s *Store) lackingIn(f *file, from line.Pos, limit int) (lacking []segment.Entry, err error) {
	const entriesAtOnce = 1024
	for from = max(from, f.info.First); from <= f.info.Last; {
		entries, err := f.source.Entries(nil, from, entriesAtOnce)
		if err != nil {
			return nil, err
		}
		from = entries[len(entries)-1].Pos + 1
		for _, e := range entries {
			if s.hasExpired(&e.Batch) {
				continue
			}
			held, err := s.Lookup(e.BatchRef)
			if err != nil {
				return nil, errors.New("cannot tell which batches are held: " + err.Error())
			}
			if held.Pos == 0 || held.Arrival < e.Arrival {
				lacking = append(lacking, e)
			}
			if len(lacking) == limit {
				return lacking, nil
			}
		}
	}
	return lacking, nil
}

// Whole reports whether the store can show that it has lost nothing up to a position: that each
// position is in a live segment or table, or in a set-aside file that has been taken back.
// It cannot once a segment has expired, since that leaves the same gap as one that went missing.
func (s *Store) Whole(through line.Pos) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usable() != nil {
		return false
	}
	ranges := append(slices.Clone(s.aside.takenBack), SegmentInfo{First: s.sealed() + 1, Last: s.active.last()})
	for _, f := range s.view.files {
		if f.info.Gaps == 0 {
			ranges = append(ranges, f.entry())
		}
	}
	slices.SortFunc(ranges, func(a, b SegmentInfo) int { return cmp.Compare(a.First, b.First) })
	var covered line.Pos
	for _, r := range ranges {
		if r.First != covered+1 {
			break
		}
		covered = r.Last
	}
	return covered >= through
}

// removeNeedless removes those of the set-aside files that are not known to have a batch which the store lacks.
func (s *Store) removeNeedless(names []string) {
	for _, name := range names {
		f, err := s.shared.openFile(s.path(name), 0)
		var lacking []segment.Entry
		if err == nil {
			lacking, err = s.lackingIn(f, 0, 1)
			closeFiles([]*file{f})
			f.uncache()
		}
		if isDamage(err) || err == nil && len(lacking) == 0 {
			s.remove(name)
		}
	}
}
