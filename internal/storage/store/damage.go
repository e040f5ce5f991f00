package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store/wal"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// isDamage tells an error that means lost bytes from one that may pass, such as
// having too many files open.
func isDamage(err error) bool {
	return vfs.IsUnreadable(err) || slices.ContainsFunc(
		[]error{segment.ErrCorrupt, wal.ErrCorrupt, fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF},
		func(target error) bool { return errors.Is(err, target) })
}

func damageError(name string, cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrDamaged, name, cause)
}

// matches checks that f is the segment that the manifest describes.
func (f *file) matches(e SegmentInfo) error {
	if f.entry() != e {
		return fmt.Errorf("%w: it is not the segment that the log lists", segment.ErrCorrupt)
	}
	return nil
}

// readFailed takes an error from reading f, which is nil for a memory table,
// and returns the error to pass on. Damage to a live file stops the store.
func (s *Store) readFailed(f *file, err error) error {
	if f == nil || !isDamage(err) {
		return err
	}
	s.mu.Lock()
	if s.view == nil || !slices.Contains(s.view.files, f) {
		s.mu.Unlock()
		return fmt.Errorf("%s, which has since been replaced: %w", f.name(), err)
	}
	err = damageError(f.name(), err)
	news, first := !f.damaged, s.damage == nil
	f.damaged, s.lostThrough = true, max(s.lostThrough, f.info.Last)
	if first {
		s.damage = err
	}
	s.mu.Unlock()
	if news {
		s.shared.metrics.damage.Inc()
		s.log.Error("found damage", "error", err)
	}
	if first && s.onDamage != nil {
		s.onDamage()
	}
	return err
}

// Damage returns nil, or an error that is ErrDamaged and says what is damaged.
func (s *Store) Damage() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.damage
}

const unknownExtent = line.Pos(math.MaxUint64)

// Discarded returns the highest position in anything found damaged since Open,
// which Discard has dropped or is about to. bounded is false if the log itself
// was damaged, since then any batch may be gone.
func (s *Store) Discarded() (through line.Pos, bounded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lostThrough, s.lostThrough != unknownExtent
}

// Discard ends ErrDamaged. It sets aside what is damaged and durably replaces
// the replica's record with state, whose cursors must be reset. If it fails, or
// the machine crashes, the store is still damaged: call it again. Positions
// never move or go back while the store is open.
func (s *Store) Discard(state []byte) error {
	s.appendMu.Lock()
	defer s.appendMu.Unlock()
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	for {
		s.mu.Lock()
		if s.view == nil {
			s.mu.Unlock()
			return ErrClosed
		}
		s.dropDamaged()
		s.state, s.stateDirty, s.manifestDirty = slices.Clone(state), true, true
		unreadable := s.unreadable
		s.mu.Unlock()

		// The files go first. Otherwise a salvage could bring one back beside the
		// fresh copies of its batches.
		if err := s.quarantine(unreadable); err != nil {
			return err
		}
		if err := s.commit(); err != nil {
			return err
		}

		s.mu.Lock()
		s.unreadable = nil
		more := slices.ContainsFunc(s.view.files, func(f *file) bool { return f.damaged })
		if !more {
			s.damage = nil
			s.start(&s.sealing)
			s.start(&s.merging)
			s.eraseAgain()
		}
		s.mu.Unlock()
		if !more {
			return nil
		}
	}
}

// dropDamaged takes the damaged files out of the view, for Discard to set aside. It reports whether there were any. The caller holds mu.
func (s *Store) dropDamaged() bool {
	before := len(s.view.files)
	sound := slices.DeleteFunc(slices.Clone(s.view.files), func(f *file) bool {
		if f.damaged {
			s.unreadable = append(s.unreadable, f.name())
		}
		return f.damaged
	})
	s.setView(sound, s.view.frozen)
	s.pruneMask()
	return len(sound) < before
}

// quarantine renames damaged files rather than removing them, in case the fault
// was in the path to the disk and no peer has their lines. Scrubs remove them once they are needless.
func (s *Store) quarantine(names []string) error {
	for _, name := range names {
		err := s.shared.fs.Rename(s.path(name), s.path(name+quarantineSuffix))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !vfs.IsBadInode(err) { // Such a file cannot be opened either.
			return err
		}
	}
	return s.shared.fs.SyncDir(s.dir)
}
