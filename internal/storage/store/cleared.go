package store

import (
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A copied segment gets positions to which no delete has been applied. So that a rebuild does not run every old
// rule on every segment again, the peer says which volumes of deletes it has already cleared the file of.

// unknownEnd is the store's unchecked until appends are known to be blanked by the latest set.
const unknownEnd = line.Pos(math.MaxUint64)

// ClearedOf returns the volumes of which a segment has nothing but tombstones.
func (s *Store) ClearedOf(info SegmentInfo) (volumes []deletion.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.usable() != nil || !slices.ContainsFunc(s.view.files, func(f *file) bool { return f.entry() == info }) {
		return nil
	}
	for _, r := range s.hidden.Set() {
		if r.IsVolume() && s.progress[r.ID()] >= info.Last {
			volumes = append(volumes, r.ID())
		}
	}
	return volumes
}

// noteCleared takes the progress of some volumes past a segment that is added after the end, if they have no line
// before it either. The caller holds appendMu and mu.
func (s *Store) noteCleared(volumes []deletion.ID, added *file) {
	set := s.hidden.Set()
	cleared := slices.DeleteFunc(slices.Clone(set), func(r *deletion.Record) bool {
		return !r.IsVolume() || !slices.Contains(volumes, r.ID()) || s.progress[r.ID()] < min(s.unchecked, s.active.last())
	})
	s.unchecked = added.info.Last
	if len(cleared) > 0 {
		s.progress = s.progress.Through(cleared, added.info.Last)
		s.hidden = segment.Hide(set, s.progress)
	}
}
