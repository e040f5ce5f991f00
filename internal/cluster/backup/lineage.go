package backup

import (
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
		more.Imports[i].Renewed = now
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

// leaveOut has a write skip those of the purged spans that are of its backup's cluster.
func (t *transfer) leaveOut(purged []shardmap.Arrivals) {
	for _, s := range purged {
		switch {
		case s.Cluster != t.Origin.Cluster:
		case s.From == 0 && len(s.Shards) == 0:
			t.From = max(t.From, s.Until)
		default:
			t.Purged = append(t.Purged, s)
		}
	}
}

// imports returns what the restore of a backup has brought into that cluster. arrivals spans the backup's batches.
func (m *Manifest) imports(arrivals shardmap.Arrivals, into string) (imports []shardmap.Import) {
	if arrivals.From >= arrivals.Until {
		return nil
	}
	arrivals.Cluster = m.Cluster
	if len(m.Files) < m.Shards {
		for _, f := range m.Files {
			arrivals.Shards = append(arrivals.Shards, f.Shard)
		}
	} else if m.Since.IsZero() { // Only a whole backup is sure to have what its own cluster had imported.
		for _, earlier := range m.Lineage.Imports {
			if earlier.Renewed < arrivals.From {
				earlier.From = max(earlier.From, arrivals.From) // The rest had gone by the time of the backup.
			}
			imports = append(imports, earlier)
		}
	}
	imports = append(imports, shardmap.Import{Arrivals: arrivals})
	return slices.DeleteFunc(imports, func(i shardmap.Import) bool { return i.Cluster == into || i.From >= i.Until })
}
