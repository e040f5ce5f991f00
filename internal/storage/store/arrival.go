package store

import "github.com/shardlight/shardlight/internal/model/line"

// SkipOlder returns the position after which to go on listing, for a reader that
// has listed up to pos and wants only the batches that arrived from since on.
// It passes over whole segments and tables, without I/O.
func (n *Snapshot) SkipOlder(pos line.Pos, since int64) line.Pos {
	for i := n.partAfter(pos); i < n.parts() && n.part(i).Info().MaxArrival < since; i++ {
		pos = n.part(i).Info().Last
	}
	return pos
}

// LinesBefore counts the lines that arrived before a time. Segments that lie
// wholly before it cost no I/O. In the others it looks at a bounded number of
// batches, oldest first, so all reports whether the count is more than a lower bound.
func (n *Snapshot) LinesBefore(arrival int64) (lines int64, all bool, err error) {
	budget := 1 << 16
	all = true
	for i := range n.parts() {
		p := n.part(i)
		info := p.Info()
		if info.MaxArrival < arrival {
			lines += info.Lines
			continue
		}
		batches := int(info.Last + 1 - info.First)
		all = all && batches <= budget
		for next := info.First; next <= info.Last && budget > 0; {
			entries, err := p.Entries(nil, next, min(budget, 4096))
			if err != nil {
				return 0, false, n.store.readFailed(p.file, err)
			}
			for _, e := range entries {
				if e.Arrival < arrival {
					lines += int64(e.Lines)
				}
			}
			next, budget = next+line.Pos(len(entries)), budget-len(entries)
		}
	}
	return lines, all, nil
}
