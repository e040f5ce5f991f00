package store

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Snapshot is a store's contents at one moment. It is safe for concurrent use,
// and stays whole whatever happens to the store.
type Snapshot struct {
	Index
	hidden *segment.Hidden
	// datasets are the only ones whose lines a search sees.
	datasets *segment.Datasets
	// scheduler may be nil.
	scheduler segment.Scheduler
	// cold is nil unless the store has a boundary.
	cold *coldView
}

// Snapshot does no I/O and never waits for any. Take it in the same step as the
// barrier's verdict: one taken after a later Discard would lack lines.
func (s *Store) Snapshot() (*Snapshot, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.snapshot()
}

// snapshot is Snapshot for a caller that holds mu.
func (s *Store) snapshot() (*Snapshot, error) {
	if err := s.usable(); err != nil {
		return nil, err
	}
	s.view.refs.Add(1)
	n := &Snapshot{Index: *s.index(), hidden: s.hidden}
	if s.boundary != nil {
		n.cold = &coldView{own: n.Index, deletes: n.DeleteCount(), boundary: s.boundary, archive: s.archive, horizon: s.horizon, horizons: s.horizons}
	}
	return n, nil
}

// Release must be called exactly once, after closing scanners and counters.
func (n *Snapshot) Release() {
	n.store.shared.closeSoon(n.view.release())
	n.view = nil
}

// part is one of a snapshot's sources.
type part struct {
	segment.Source
	file  *file  // nil for a memory table
	table *table // nil for a file
}

// batches is Source.Batches, but spares a table from encoding its payloads again.
func (p part) batches(positions []line.Pos) ([]*line.Batch, error) {
	if p.table == nil {
		return p.Batches(positions)
	}
	batches, first := make([]*line.Batch, len(positions)), p.Info().First
	for i, pos := range positions {
		b := *p.table.batches[pos-first]
		batches[i] = &b
	}
	return batches, nil
}

// overlaps reports whether the part may have lines with first <= time <= last.
func (p part) overlaps(first, last int64) bool {
	info := p.Info()
	return info.Lines > 0 && info.MinTime <= last && first <= info.MaxTime && info.Spans.Overlaps(first, last)
}

// Read returns the batches for a prefix of refs, at least one, stopping once
// their payloads pass maxBytes. batches[i] is nil if refs[i] is not here.
func (n *Snapshot) Read(refs []line.BatchRef, maxBytes int) (batches []*line.Batch, err error) {
	// Neighbours in a segment share blocks, so they are read together, in runs
	// as long as the sizes seen so far say will fit.
	for bytes, run := 0, 1; len(batches) < len(refs) && (len(batches) == 0 || bytes < maxBytes); {
		next := refs[len(batches):]
		positions := make([]line.Pos, min(run, len(next)))
		for i := range positions {
			positions[i], err = n.Find(next[i])
			if err != nil {
				return nil, err
			}
		}
		read, err := n.Batches(positions)
		if err != nil {
			return nil, err
		}
		for _, b := range read {
			batches = append(batches, b)
			if b != nil {
				bytes += len(b.Payload)
			}
			if bytes >= maxBytes {
				break
			}
		}
		const growth = 16
		run = min(growth*len(batches), 1+(maxBytes-bytes)/(1+bytes/len(batches)))
	}
	return batches, nil
}

// Batches returns the batches at the given positions, with nil for a hole. It may stop
// early, as segment.Source.Batches does.
func (n *Snapshot) Batches(positions []line.Pos) ([]*line.Batch, error) {
	batches := make([]*line.Batch, 0, len(positions))
	for len(positions) > 0 {
		p := n.part(min(n.partAfter(positions[0]-1), n.parts()-1))
		info, run := p.Info(), 0
		for run < len(positions) && info.First <= positions[run] && positions[run] <= info.Last {
			run++
		}
		if run == 0 {
			batches, positions = append(batches, nil), positions[1:]
			continue
		}
		read, err := p.batches(positions[:run])
		if err != nil {
			return nil, n.store.readFailed(p.file, err)
		}
		for _, b := range read {
			b.Tag = 0 // These go to peers and backups.
		}
		batches, positions = append(batches, read...), positions[run:]
		if p.file != nil {
			break // so that no call has more than one segment's limit
		}
	}
	return batches, nil
}

// Find is Index.Find on the store as it is now.
func (s *Store) Find(ref line.BatchRef) (line.Pos, error) {
	n, err := s.Snapshot()
	if err != nil {
		return 0, err
	}
	defer n.Release()
	return n.Find(ref)
}

// Lookup is Index.Lookup on the store as it is now.
func (s *Store) Lookup(ref line.BatchRef) (segment.Entry, error) {
	n, err := s.Snapshot()
	if err != nil {
		return segment.Entry{}, err
	}
	defer n.Release()
	return n.Lookup(ref)
}

// Refs is Index.Refs on the store as it is now.
func (s *Store) Refs(after line.Pos, limit int) (entries []segment.Entry, upTo line.Pos, err error) {
	n, err := s.Snapshot()
	if err != nil {
		return nil, 0, err
	}
	defer n.Release()
	return n.Refs(after, limit)
}

// Read is Snapshot.Read on the store as it is now.
func (s *Store) Read(refs []line.BatchRef, maxBytes int) (batches []*line.Batch, err error) {
	n, err := s.Snapshot()
	if err != nil {
		return nil, err
	}
	defer n.Release()
	return n.Read(refs, maxBytes)
}
