package backup

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A span of the lineage is about the batches that one restore brought. Another backup may have
// others with the same arrivals. So the span holds for it only in the slices where the two agree.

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
// doubt means that found has batches in some other part.
func agreed(s shardmap.Arrivals, found, all shardmap.Contents) (parts []shardmap.Arrivals, doubt bool) {
	for i, sum := range s.Contents.Sums[:min(len(s.Contents.Sums), len(found.Sums))] {
		part := s
		from, until := s.Contents.Slice(i)
		part.From, part.Until = max(s.From, from), min(s.Until, until)
		switch last := len(parts) - 1; {
		case part.From >= part.Until:
		case sum != found.Sums[i] && sum != all.Sums[i]:
			doubt = doubt || found.Sums[i] != 0
		case last >= 0 && parts[last].Until == part.From:
			parts[last].Until = part.Until
		default:
			parts = append(parts, part)
		}
	}
	return parts, doubt
}

// recognize returns, for each of one cluster's backups, the spans in which it has only batches that were purged.
// doubt means that they may have such batches elsewhere too.
func recognize(backups []*Manifest, purged []shardmap.Arrivals) (spans map[*Manifest][]shardmap.Arrivals, doubt bool, err error) {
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
			return nil, false, err
		}
		for i, contents := range found[m] {
			for at, sum := range contents.Sums {
				all[i].Sums[at] += sum
			}
		}
	}
	spans = map[*Manifest][]shardmap.Arrivals{}
	for _, m := range backups {
		spans[m] = slices.Clone(whole)
		for i, s := range imported {
			parts, unsure := agreed(s, found[m][i], all[i])
			spans[m], doubt = append(spans[m], parts...), doubt || unsure
		}
	}
	return spans, doubt, nil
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
