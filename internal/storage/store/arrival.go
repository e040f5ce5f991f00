package store

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// LinesBefore counts a dataset's lines that arrived before a time, and are neither deleted nor masked. Segments that lie
// wholly before it, with nothing deleted, cost no I/O. In the others it looks at a bounded number of
// batches, oldest first, so all reports whether the count is more than a lower bound.
// Looking for deleted lines has a bound of its own, past which they are counted.
func (n *Snapshot) LinesBefore(dataset line.Dataset, arrival int64) (lines int64, all bool, err error) {
	lines, all, err = n.heldBefore(dataset, arrival)
	return lines, all && n.store.Boundary().Of(dataset) <= n.store.HorizonOf(dataset), err // Cold lines are not counted.
}

// ColdLinesBefore estimates how many lines LinesBefore leaves out for being cold, if that is all that it leaves out. It reads only the catalog that is in memory.
func (n *Snapshot) ColdLinesBefore(dataset line.Dataset, arrival int64) (lines int64, known bool) {
	v := n.cold
	if v == nil || v.archive == nil {
		return 0, false
	}
	latest, err := v.archive.Catalog(v.boundary)
	if _, all, _ := n.heldBefore(dataset, arrival); err != nil || !all {
		return 0, false
	}
	// The archive has nearly all the lines from before the boundary, whether or not the store holds them too.
	from, to := v.horizonOf(dataset), min(arrival, v.boundary.Of(dataset))
	for _, s := range latest.Segments {
		for _, share := range s.Shares {
			if share.Dataset == dataset {
				lines += share.LinesArriving(from, to)
			}
		}
	}
	held, known, _ := n.heldBefore(dataset, to) // After an error it is not known.
	return max(0, lines-held), known
}

func (n *Snapshot) heldBefore(dataset line.Dataset, arrival int64) (lines int64, all bool, err error) {
	budget, deletedBudget := 1<<16, 1<<16
	all = true
	for i := range n.parts() {
		p := n.part(i)
		info := p.Info()
		set := n.Deleted().During(info.MinTime, info.MaxTime)
		deleted := func(e *segment.Entry) int64 {
			listed, _ := set.During(e.MinTime, e.MaxTime).Listed(e.ID) // Without their record they are counted.
			return int64(len(listed))
		}
		own, found := shareOf(info, dataset)
		switch {
		case !found || info.Datasets != nil && own.MinArrival >= arrival:
		case own.MaxArrival < arrival && len(set) == 0 && !n.mask.Any(info.First, info.Last):
			lines += own.Lines
		case own.MaxArrival >= arrival || own.Lines < info.Lines || info.Gaps > 0:
			all = all && info.Batches() <= budget
			err = n.visitEntries(i, &budget, func(e *segment.Entry) {
				if e.Dataset == dataset && e.Arrival < arrival {
					lines += int64(e.Lines) - deleted(e)
				}
			})
		default:
			lines += info.Lines
			for b := range n.mask.Between(info.First, info.Last) {
				lines -= int64(b.Lines)
			}
			if len(set) > 0 {
				err = n.visitEntries(i, &deletedBudget, func(e *segment.Entry) { lines -= deleted(e) })
			}
		}
		if err != nil {
			return 0, false, err
		}
	}
	return lines, all, nil
}

func shareOf(info *segment.Info, dataset line.Dataset) (_ segment.Share, found bool) {
	for share := range info.Shares {
		if share.Dataset == dataset {
			return share, true
		}
	}
	return segment.Share{}, false
}

// visitEntries visits the unmasked batches of part i, and takes each batch from the budget while that lasts.
func (n *Snapshot) visitEntries(i int, budget *int, visit func(*segment.Entry)) error {
	p := n.part(i)
	info := p.Info()
	for next := info.First; next <= info.Last && *budget > 0; {
		entries, err := p.Entries(nil, next, min(*budget, 4096))
		if err != nil {
			return n.store.readFailed(p.file, err)
		}
		for j := range entries {
			if !n.mask.Has(entries[j].Pos) {
				visit(&entries[j])
			}
		}
		next, *budget = entries[len(entries)-1].Pos+1, *budget-len(entries)
	}
	return nil
}
