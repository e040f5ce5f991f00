package store

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A segment that has expired or been trimmed can stay on disk, after a crash or a failed removal, while
// one of its batches is saved anew. A salvage would bring it back, and the store would hold that batch twice.

// salvageCurrent is salvage, without the segments of which a batch has been saved again. saved is what the log says.
func (s *Store) salvageCurrent(numbers []uint64, saved *change) ([]*file, error) {
	for {
		s.unreadable = nil
		files, err := s.salvage(numbers)
		if err != nil {
			return files, err
		}
		superseded, err := s.superseded(files, saved)
		if err != nil || len(superseded) == 0 {
			return files, err
		}
		// The pieces of a trimmed segment take its place in the next pass.
		closeFiles(files)
		numbers = slices.DeleteFunc(slices.Clone(numbers), func(n uint64) bool { return slices.Contains(superseded, n) })
	}
}

// superseded returns the numbers of the files that have a batch which is also at a later position.
func (s *Store) superseded(files []*file, saved *change) (numbers []uint64, err error) {
	logged := map[line.BatchID]line.Pos{}
	for i, b := range saved.Batches {
		logged[b.ID] = saved.First + line.Pos(i)
	}
	logIsSound := s.lostThrough != unknownExtent
	for i, f := range files {
		if logIsSound && slices.Contains(saved.Segments, f.entry()) {
			continue
		}
		found, err := f.hasBatchOf(files[i+1:], logged)
		if err != nil && !isDamage(err) { // A scrub finds such damage again, and sets its file aside.
			return nil, err
		}
		if found {
			numbers = append(numbers, f.number)
		}
	}
	return numbers, nil
}

// hasBatchOf reports whether one of f's batches is in a later file, or is logged at a later position.
func (f *file) hasBatchOf(later []*file, logged map[line.BatchID]line.Pos) (bool, error) {
	entries, err := f.source.Entries(nil, f.info.First, f.info.Batches())
	if err != nil {
		return false, err
	}
	if slices.ContainsFunc(entries, func(e segment.Entry) bool { return logged[e.ID] > f.info.Last }) {
		return true, nil
	}
	for _, other := range later {
		if !f.sharesTimesWith(other) {
			continue
		}
		for _, e := range entries {
			pos, err := other.source.Find(e.BatchRef)
			if pos != 0 || err != nil {
				return pos != 0, err
			}
		}
	}
	return false, nil
}

func (f *file) sharesTimesWith(other *file) bool {
	for _, span := range f.info.Spans.All() {
		if other.info.Spans.Overlaps(span.First, span.Last) {
			return true
		}
	}
	return false
}
