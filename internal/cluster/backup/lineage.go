package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// inherit serves "inherit". A restore calls it with what its backups know to be purged before it writes a
// line, and with what it has imported only after the last. So lines that never came never count as deleted here.
func (g Gateway) inherit(ctx context.Context, more shardmap.Lineage) (any, error) {
	now, err := g.now(ctx)
	if err != nil {
		return nil, err
	}
	for i := range more.Imports {
		more.Imports[i].Renewed = cmp.Or(more.Imports[i].Renewed, now)
	}
	err = g.Deletes.Inherit(ctx, more)
	if _, refused := errors.AsType[deletes.Refusal](err); refused {
		return nil, invalid{err}
	}
	return struct{}{}, err
}

// purgedBy returns what the backups know to be purged, for a restore into that cluster.
// A delete that was made in a copy purges nothing of the original's.
func purgedBy(backups []*Manifest, into string) (spans []shardmap.Arrivals) {
	for _, m := range backups {
		if m.DeletedBefore > 0 {
			spans = append(spans, shardmap.Arrivals{Cluster: m.Cluster, Until: m.DeletedBefore})
		}
		for _, s := range m.Lineage.Purged {
			if s.Cluster != into || m.Cluster == into {
				spans = append(spans, s)
			}
		}
	}
	return spans
}

// leaveOut has a write skip the spans, which are its backup's from recognize.
func (t *transfer) leaveOut(purged []shardmap.Arrivals) {
	for _, s := range purged {
		if s.From == 0 && len(s.Shards) == 0 {
			t.From = max(t.From, s.Until)
			continue
		}
		s.Contents = shardmap.Contents{}
		t.Purged = append(t.Purged, s)
	}
}

// spanOf returns the span of some of the backup's batches.
func (m *Manifest) spanOf(contents shardmap.Contents) shardmap.Arrivals {
	span := shardmap.Arrivals{Cluster: m.Cluster, From: contents.First, Until: contents.Last + 1, Contents: contents}
	if len(m.Files) < m.Shards {
		for _, f := range m.Files {
			span.Shards = append(span.Shards, f.Shard)
		}
	}
	return span
}

// imports returns what the restore of a backup has brought into that cluster.
func (m *Manifest) imports(t *tally, into string) (imports []shardmap.Import, err error) {
	if len(t.contents.Sums) == 0 {
		return nil, nil
	}
	earlier, err := m.passedOn()
	for _, s := range append(earlier, m.spanOf(t.contents)) {
		imports = append(imports, t.renewals.divide(s)...)
	}
	return slices.DeleteFunc(imports, func(i shardmap.Import) bool { return i.Cluster == into || i.From >= i.Until }), err
}

// rumoured returns all that the backup's cluster had imported, each with the latest arrival that its batches can have now.
func (m *Manifest) rumoured(t *tally) (imports []shardmap.Import) {
	if len(t.contents.Sums) == 0 {
		return nil
	}
	for _, i := range m.Lineage.Imports {
		for _, step := range t.renewals {
			i.Renewed = max(i.Renewed, step.At)
		}
		imports = append(imports, i)
	}
	return imports
}
