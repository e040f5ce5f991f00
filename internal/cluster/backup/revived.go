package backup

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A delete keeps out of a restore the batches that arrived before its horizon, since it could not search them.
// But it did search those that a restore had brought back, and that were live again. Its record lists their matches.

// revived returns the expired batches that the restore of a backup has brought back, if it is that cluster's own.
func (m *Manifest) revived(t *tally, into string) []shardmap.Revival {
	if m.Cluster != into || t.revival.At == 0 {
		return nil
	}
	return []shardmap.Revival{{Arrivals: m.spanOf(t.revival.Contents), At: t.revival.At}}
}

// purgedBefore returns the end of the last of a cluster's spans, or 0.
func purgedBefore(cluster string, purged []shardmap.Arrivals) (horizon int64) {
	for _, s := range purged {
		if s.Cluster == cluster {
			horizon = max(horizon, s.Until)
		}
	}
	return horizon
}

// exemptRevived takes out of each backup's purged spans the slices in which it has only batches
// that outlived every delete. The backups are one cluster's, and horizon is that of its last delete.
func exemptRevived(backups []*Manifest, purged map[*Manifest][]shardmap.Arrivals, revived []shardmap.Revival, horizon int64) error {
	var searched []shardmap.Arrivals
	for _, r := range revived {
		if r.From < horizon && horizon <= r.At {
			searched = append(searched, r.Arrivals)
		}
	}
	exempt, err := recognize(backups, searched)
	for m, spans := range exempt.spans {
		rest := []shardmap.Arrivals{{Cluster: m.Cluster, Until: horizon}}
		for _, s := range spans {
			if !slices.ContainsFunc(m.Files, func(f ShardFile) bool { return !s.Has(f.Shard, s.From) }) {
				rest = withoutTimes(rest, s.From, s.Until)
				purged[m] = rest
			}
		}
	}
	return err
}

// withoutTimes returns what the spans have before from, or from until on.
func withoutTimes(spans []shardmap.Arrivals, from, until int64) (rest []shardmap.Arrivals) {
	for _, s := range spans {
		before, after := s, s
		before.Until, after.From = min(s.Until, from), max(s.From, until)
		rest = append(rest, before, after)
	}
	return slices.DeleteFunc(rest, func(s shardmap.Arrivals) bool { return s.From >= s.Until })
}
