package store

import (
	"slices"
	"sort"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Index is a store's list of batches at one moment. For each position it has an entry: the batch's ID, times, arrival,
// tag and dataset, and whether it is masked. Cursors, marks, pulls, tails and backups all look those up here,
// and need not know that the entries are stored in the segments and memory tables.
//
// A batch may have several copies. Their arrivals rise with their positions, and all but the last are masked.
type Index struct {
	store  *Store
	view   *view
	active table
	mask   *segment.Mask
}

// index is valid while the caller holds mu, or a reference to the view.
func (s *Store) index() *Index { return &Index{s, s.view, s.active, s.mask} }

// Find returns the position of the copy of a batch that searches see, or 0.
func (x *Index) Find(ref line.BatchRef) (line.Pos, error) {
	pos, err := x.findThrough(ref, x.End())
	if x.mask.Has(pos) {
		return 0, err
	}
	return pos, err
}

// Lookup returns the entry of that copy. Its Pos is 0 if there is none.
func (x *Index) Lookup(ref line.BatchRef) (segment.Entry, error) {
	pos, err := x.Find(ref)
	if pos == 0 {
		return segment.Entry{}, err
	}
	return x.At(pos)
}

// At returns the entry at a position, masked or not. Its Pos is 0 if the log has a hole there.
func (x *Index) At(pos line.Pos) (segment.Entry, error) {
	entries, _, err := x.Refs(pos-1, 1)
	if len(entries) == 0 || entries[0].Pos != pos {
		return segment.Entry{}, err
	}
	return entries[0], nil
}

// Copies returns the positions of all of a batch's copies, in ascending order.
func (x *Index) Copies(ref line.BatchRef) (positions []line.Pos, err error) {
	for through := x.End(); ; {
		pos, err := x.findThrough(ref, through)
		if pos == 0 {
			slices.Reverse(positions)
			return positions, err
		}
		positions, through = append(positions, pos), pos-1
	}
}

// Replaced returns the masked copies of an entry's batch that come before it, in order. It does no I/O if nothing is masked.
func (x *Index) Replaced(e *segment.Entry) (earlier []segment.Entry, err error) {
	if !x.mask.Any(0, e.Pos-1) {
		return nil, nil
	}
	positions, err := x.Copies(e.BatchRef)
	for i := 0; i < len(positions) && positions[i] < e.Pos && err == nil; i++ {
		var entry segment.Entry
		entry, err = x.At(positions[i])
		earlier = append(earlier, entry)
	}
	return earlier, err
}

// findThrough returns the position of a batch's last copy up to a position, or 0.
func (x *Index) findThrough(ref line.BatchRef, through line.Pos) (line.Pos, error) {
	for p := range x.overlapping(ref.MinTime, ref.MinTime) {
		if p.Info().First > through {
			continue
		}
		pos, err := p.Find(ref, through)
		if err != nil {
			return 0, x.store.readFailed(p.file, err)
		}
		if pos != 0 {
			return pos, nil
		}
	}
	return 0, nil
}

// End is the last position that has been given out.
func (x *Index) End() line.Pos { return x.active.last() }

func (x *Index) parts() int { return len(x.view.files) + len(x.view.frozen) + 1 }

// part numbers the sources in order of position.
func (x *Index) part(i int) part {
	files, frozen := x.view.files, x.view.frozen
	switch {
	case i < len(files):
		return part{Source: files[i].source, file: files[i]}
	case i < len(files)+len(frozen):
		return part{Source: frozen[i-len(files)].source, table: &frozen[i-len(files)]}
	}
	return part{Source: x.active.source, table: &x.active}
}

// partAfter returns the number of the first part that reaches past pos.
func (x *Index) partAfter(pos line.Pos) int {
	return sort.Search(x.parts(), func(i int) bool { return x.part(i).Info().Last > pos })
}

// Unbroken reports whether every batch up to a position is still where it was appended. It does no I/O.
func (x *Index) Unbroken(through line.Pos) bool {
	var covered line.Pos
	for i := 0; i < x.parts() && covered < through; i++ {
		info := x.part(i).Info()
		if info.First != covered+1 || info.Gaps > 0 {
			return false
		}
		covered = info.Last
	}
	return covered >= through
}

// Refs lists up to limit batches past after, masked or not, in log order and without payloads.
// They are all that the log holds in (after, upTo], and upTo is End if
// nothing is left. Retention and damage leave holes among positions.
func (x *Index) Refs(after line.Pos, limit int) (entries []segment.Entry, upTo line.Pos, err error) {
	upTo = after
	for i := x.partAfter(after); i < x.parts(); i++ {
		p := x.part(i)
		for info := p.Info(); max(upTo+1, info.First) <= info.Last; upTo = entries[len(entries)-1].Pos {
			if len(entries) >= limit {
				return entries, upTo, nil
			}
			listed := len(entries)
			entries, err = p.Entries(entries, max(upTo+1, info.First), limit-listed)
			if err != nil {
				return nil, 0, x.store.readFailed(p.file, err)
			}
			for j := listed; x.mask != nil && j < len(entries); j++ {
				entries[j].Masked = x.mask.Has(entries[j].Pos)
			}
		}
	}
	return entries, x.End(), nil
}

// LinesAfter estimates how many lines lie past pos, without I/O.
func (x *Index) LinesAfter(pos line.Pos) (lines int64) {
	for i := x.partAfter(pos); i < x.parts(); i++ {
		if info := x.part(i).Info(); info.Lines > 0 {
			lines += info.Lines * int64(info.Last-max(pos, info.First-1)) / int64(info.Last-info.First+1)
		}
	}
	return lines
}

// SkipOlder returns the position after which to go on listing, for a reader that
// has listed up to pos and wants only the batches that arrived from since on.
// It passes over whole segments and tables, without I/O.
func (x *Index) SkipOlder(pos line.Pos, since int64) line.Pos {
	for i := x.partAfter(pos); i < x.parts() && x.part(i).Info().MaxArrival < since; i++ {
		pos = x.part(i).Info().Last
	}
	return pos
}

// SurelyHasAfter reports whether more than so many lines lie past pos. It lists a
// bounded number of batches, so it may miss that there are, but is never wrong otherwise.
func (x *Index) SurelyHasAfter(pos line.Pos, lines int64) (bool, error) {
	if x.LinesAfter(pos) <= lines {
		return false, nil
	}
	first := x.part(x.partAfter(pos)).Info()
	lines -= x.LinesAfter(first.Last)
	entries, _, err := x.Refs(pos, int(min(first.Last-max(pos, first.First-1), 1<<16)))
	for _, e := range entries {
		lines -= int64(e.Lines)
	}
	return lines < 0, err
}

// LatestArrival returns the latest arrival of any batch, or 0.
func (x *Index) LatestArrival() (arrival int64) {
	for i := range x.parts() {
		arrival = max(arrival, x.part(i).Info().MaxArrival)
	}
	return arrival
}
