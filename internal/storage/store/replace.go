package store

import (
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A batch that is sent again much later must outlast the copy that the log holds. So the new
// copy is appended like any other batch, and the old one is masked in the same commit:
//
//	position   7          8   9   10
//	batch      x, masked  y   z   x
//	arrival    Monday             Friday
//
// No entry ever changes, so cursors and marks stay true, and peers hear of the new arrival as they
// hear of any batch. Searches skip the masked copy, which goes when its segment expires.

// standsFor reports whether the held copy of a batch makes b needless. since is as in AppendUnlessHeld.
func (s *Store) standsFor(held *segment.Entry, b *line.Batch, since int64) bool {
	horizon := s.HorizonOf(b.Dataset)
	if held.Arrival >= b.Arrival || horizon > 0 && b.Arrival < horizon {
		return true
	}
	return held.Arrival >= since && (horizon == 0 || held.Arrival >= horizon)
}

func maskOf(e *segment.Entry) segment.MaskedBatch {
	if e.Dataset == line.Receipts { // Stats never counted its line.
		return segment.MaskedBatch{Pos: e.Pos}
	}
	return segment.MaskedBatch{Pos: e.Pos, Lines: e.Lines}
}

// maskBatches makes searches skip some batches, and has the next commit record that. The caller holds mu.
func (s *Store) maskBatches(batches []segment.MaskedBatch) {
	s.mask, s.unloggedMask = s.mask.With(batches...), append(s.unloggedMask, batches...)
}

// pruneMask drops the positions that the store no longer has. The caller holds mu.
func (s *Store) pruneMask() {
	if s.mask == nil {
		return
	}
	next := line.Pos(0)
	for _, f := range s.view.files {
		s.mask, next = s.mask.Without(next, f.info.First-1), f.info.Last+1
	}
	s.mask = s.mask.Without(next, s.sealed()).Without(s.active.last()+1, math.MaxUint64)
}

// maskedBytes is about what the log takes for a masked batch.
const maskedBytes = 10

func walkMasked(c *pb.Codec, b *segment.MaskedBatch) {
	pb.Uint(c, 1, &b.Pos)
	pb.Uint(c, 2, &b.Lines)
}

// maskSalvaged masks the earlier copies that a salvage has brought back, or whose masks went with the log.
// listed are the segments that the log is known to account for. It drops the files in which it meets damage.
func (s *Store) maskSalvaged(listed map[SegmentInfo]bool) error {
	for {
		earlier, err := s.index().earlierCopies(listed)
		if err == nil {
			s.maskBatches(earlier)
		}
		if !isDamage(err) || !s.dropDamaged() {
			return err
		}
	}
}

// earlierCopies returns all but the last copy of each batch that is in a segment, unless that is one of except.
func (x *Index) earlierCopies(except map[SegmentInfo]bool) (earlier []segment.MaskedBatch, err error) {
	for _, f := range x.view.files {
		if except[f.entry()] {
			continue
		}
		entries, err := f.source.Entries(nil, f.info.First, f.info.Batches())
		if err != nil {
			return nil, x.store.readFailed(f, err)
		}
		for _, e := range entries {
			copies, err := x.Copies(e.BatchRef)
			if err != nil {
				return nil, err
			}
			for i := 0; i+1 < len(copies); i++ {
				earlier = append(earlier, segment.MaskedBatch{Pos: copies[i], Lines: maskOf(&e).Lines})
			}
		}
	}
	return earlier, nil
}

// maskedInGaps returns the masked positions at which a file has no batch any more. It may read the file.
func maskedInGaps(mask *segment.Mask, f *file) (gone []line.Pos) {
	if f.info.Gaps == 0 {
		return nil
	}
	for b := range mask.Between(f.info.First, f.info.Last) {
		// A position that cannot be read stays masked, which only makes the store's count of lines too low.
		if entries, err := f.source.Entries(nil, b.Pos, 1); err == nil && entries[0].Pos != b.Pos {
			gone = append(gone, b.Pos)
		}
	}
	return gone
}

// pruneMaskInGaps is pruneMask for the positions inside some files. The caller holds a reference to those, and not mu.
func (s *Store) pruneMaskInGaps(files []*file) {
	for _, f := range files {
		s.mu.Lock()
		mask := s.mask
		s.mu.Unlock()
		gone := maskedInGaps(mask, f)
		s.mu.Lock()
		for _, pos := range gone {
			s.mask = s.mask.Without(pos, pos)
		}
		s.mu.Unlock()
	}
}
