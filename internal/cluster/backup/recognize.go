package backup

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A span of the lineage is about the batches that one restore brought. Another backup may have
// others with the same arrivals. So the span holds for it only in the slices where the two agree.
// In the others, only the files of a backup that does agree can say which batches are meant.

// contentsIn returns, for each span, what the backup has in the slices of its contents.
func (m *Manifest) contentsIn(spans []shardmap.Arrivals) ([]shardmap.Contents, error) {
	if len(spans) == 0 {
		return nil, nil
	}
	found := make([]shardmap.Contents, len(spans))
	for i, s := range spans {
		found[i] = s.Contents.Blank()
	}
	for _, f := range m.Files {
		err := m.eachBatch(func(shard line.ShardID) bool { return shard == f.Shard }, func(b *line.Batch) {
			for i, s := range spans {
				s.From, s.Until = s.Contents.First, s.Contents.Last+1
				if s.Has(f.Shard, b.Arrival) {
					found[i].Add(b.ID, b.Arrival)
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// agreed returns the parts of a span in which its contents agree with found, or with all, which includes found.
// differing are the other slices in which found has batches.
func agreed(s shardmap.Arrivals, found, all shardmap.Contents) (parts, differing []shardmap.Arrivals) {
	for i, sum := range s.Contents.Sums[:min(len(s.Contents.Sums), len(found.Sums))] {
		part := s
		from, until := s.Contents.Slice(i)
		part.From, part.Until = max(s.From, from), min(s.Until, until)
		switch last := len(parts) - 1; {
		case part.From >= part.Until:
		case sum != found.Sums[i] && sum != all.Sums[i]:
			if found.Sums[i] != 0 {
				differing = append(differing, part)
			}
		case last >= 0 && parts[last].Until == part.From:
			parts[last].Until = part.Until
		default:
			parts = append(parts, part)
		}
	}
	return parts, differing
}

// recognized is what one cluster's backups have of the batches that were purged.
type recognized struct {
	// spans has, for each backup, the spans in which it has only such batches.
	spans map[*Manifest][]shardmap.Arrivals
	// vouched has, for each backup, the slices in which it agrees with an import, and another of the backups does not.
	vouched map[*Manifest][]shardmap.Arrivals
	// doubt means that the backups may have such batches elsewhere too.
	doubt bool
}

func recognize(backups []*Manifest, purged []shardmap.Arrivals) (r recognized, err error) {
	var whole, imported []shardmap.Arrivals
	var all []shardmap.Contents // A backup may come in parts.
	for _, s := range purged {
		switch {
		case s.Cluster != backups[0].Cluster:
		case len(s.Contents.Sums) > 0:
			imported, all = append(imported, s), append(all, s.Contents.Blank())
		case s.From == 0:
			whole = append(whole, s)
		}
	}
	found := map[*Manifest][]shardmap.Contents{}
	for _, m := range backups {
		found[m], err = m.contentsIn(imported)
		if err != nil {
			return r, err
		}
		for i, contents := range found[m] {
			for at, sum := range contents.Sums {
				all[i].Sums[at] += sum
			}
		}
	}
	r.spans, r.vouched = map[*Manifest][]shardmap.Arrivals{}, map[*Manifest][]shardmap.Arrivals{}
	for _, m := range backups {
		r.spans[m] = slices.Clone(whole)
	}
	for i, s := range imported {
		agreeing := map[*Manifest][]shardmap.Arrivals{}
		var differing []shardmap.Arrivals
		for _, m := range backups {
			parts, others := agreed(s, found[m][i], all[i])
			r.spans[m], differing = append(r.spans[m], parts...), append(differing, others...)
			agreeing[m] = parts
		}
		for _, slice := range differing {
			r.vouch(slice, agreeing)
		}
	}
	return r, nil
}

// vouch looks for the backups that have just the imported batches in a slice where another differs.
func (r *recognized) vouch(slice shardmap.Arrivals, agreeing map[*Manifest][]shardmap.Arrivals) {
	vouched := false
	for m, parts := range agreeing {
		if slices.ContainsFunc(parts, func(part shardmap.Arrivals) bool { return part.From <= slice.From && slice.Until <= part.Until }) {
			r.vouched[m], vouched = append(r.vouched[m], slice), true
		}
	}
	r.doubt = r.doubt || !vouched
}

// arrived is one arrival of a batch.
type arrived struct {
	id line.BatchID
	at int64
}

// purgedCopies are batches that one backup shows to be purged, and that another may have among live ones.
type purgedCopies map[arrived]bool

// copies reads the batches of the slices that are vouched for.
func (r *recognized) copies() (purgedCopies, error) {
	copies := purgedCopies{}
	for m, vouched := range r.vouched {
		for _, f := range m.Files {
			err := m.eachBatch(func(shard line.ShardID) bool { return shard == f.Shard }, func(b *line.Batch) {
				if slices.ContainsFunc(vouched, func(s shardmap.Arrivals) bool { return s.Has(f.Shard, b.Arrival) }) {
					copies[arrived{b.ID, b.Arrival}] = true
				}
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return copies, nil
}

// leaveOut has a write skip the purged batches of its page, and returns their lines, which its reply does not count.
func (c purgedCopies) leaveOut(p *page, request *transfer) (lines int64) {
	for i, b := range p.batches {
		if c[arrived{b.ID, b.Arrival}] && !slices.Contains(request.Superseded, i) {
			request.Superseded = append(request.Superseded, i)
			lines += int64(b.Lines) - request.Deleted[i]
		}
	}
	return lines
}

// passedOn returns what the backup's cluster had imported, as far as the backup is seen to have it.
func (m *Manifest) passedOn() (spans []shardmap.Arrivals, err error) {
	var anyShard []shardmap.Arrivals // The batches have moved since.
	for _, i := range m.Lineage.Imports {
		anyShard = append(anyShard, shardmap.Arrivals{Contents: i.Contents})
	}
	found, err := m.contentsIn(anyShard)
	for i := range found {
		parts, _ := agreed(m.Lineage.Imports[i].Arrivals, found[i], found[i])
		spans = append(spans, parts...)
	}
	return spans, err
}
