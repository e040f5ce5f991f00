package store

import (
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// datedEntries has those of a file's batches whose MinTime is from or later.
type datedEntries struct {
	from    int64
	entries []segment.Entry
}

// ShownBetween visits each batch with first <= MinTime <= last that Shows would report, and that is of the snapshot's datasets.
// It reports false, and visits none, if the archive may have others. It is cheap only for times near the present.
func (n *Snapshot) ShownBetween(first, last int64, visit func(line.BatchRef)) (all bool, err error) {
	if n.HasCold(first) {
		return false, nil
	}
	deleted := n.Deleted()
	offer := func(pos line.Pos, b *line.Batch) {
		if first <= b.MinTime && b.MinTime <= last && n.datasets.Has(b.Dataset) && !n.mask.Has(pos) && !deleted.Removes(b) {
			visit(b.BatchRef)
		}
	}
	for p := range n.overlapping(first, last) {
		if p.table != nil {
			start := p.Info().First
			for i, b := range p.table.batches {
				offer(start+line.Pos(i), b)
			}
			continue
		}
		entries, err := p.file.datedFrom(first)
		if err != nil {
			return false, n.store.readFailed(p.file, err)
		}
		for i := range entries {
			offer(entries[i].Pos, &entries[i].Batch)
		}
	}
	return true, nil
}

// datedFrom returns at least the batches whose MinTime is from or later. It reads the file again only for an earlier time than before.
func (f *file) datedFrom(from int64) ([]segment.Entry, error) {
	if d := f.dated.Load(); d != nil && d.from <= from {
		return d.entries, nil
	}
	const clocksDiffer, atOnce = 1e9, 512 // so that the next gateway's question is covered too
	d := &datedEntries{from: max(from, math.MinInt64+clocksDiffer) - clocksDiffer}
	var listed []segment.Entry
	for next := f.info.First; next <= f.info.Last; next = listed[len(listed)-1].Pos + 1 {
		var err error
		listed, err = f.source.Entries(listed[:0], next, atOnce)
		if err != nil {
			return nil, err
		}
		for _, e := range listed {
			if e.MinTime >= d.from {
				d.entries = append(d.entries, e)
			}
		}
	}
	f.dated.Store(d)
	return d.entries, nil
}
