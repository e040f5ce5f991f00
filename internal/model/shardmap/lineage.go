package shardmap

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// A delete removes every batch that has expired, and no record lists those. So a restore has to leave
// them out by their arrivals. Batches go from one cluster to another in backups, and a horizon says
// nothing about those that were never here. The lineage says which ones were.

// maxLineage bounds each of a Lineage's lists. Without its oldest entry a restore keeps more, or for a revival needs --with-expired.
const maxLineage = 500

// Arrivals is the batches of one cluster's backups that have From <= arrival < Until.
type Arrivals struct {
	Cluster string `json:"cluster"`
	From    int64  `json:"from"`
	Until   int64  `json:"until"`
	// Shards, unless it is empty, narrows the span to the files of those shards.
	Shards []line.ShardID `json:"shards,omitempty"`
	// Contents, unless it is empty, narrows the span to the batches that one restore brought. Has does not look at it.
	Contents Contents `json:"contents,omitzero"`
}

// Has reports whether the span has a batch of its cluster.
func (s Arrivals) Has(shard line.ShardID, arrival int64) bool {
	return s.From <= arrival && arrival < s.Until && (len(s.Shards) == 0 || slices.Contains(s.Shards, shard))
}

func (s Arrivals) covers(other Arrivals) bool {
	return s.Cluster == other.Cluster && s.From <= other.From && other.Until <= s.Until &&
		(len(s.Shards) == 0 || slices.Equal(s.Shards, other.Shards)) && (len(s.Contents.Sums) == 0 || s.Contents.equal(other.Contents))
}

// Walk implements pb.Walker.
func (s *Arrivals) Walk(c *pb.Codec) { s.walkAround(c, func() {}) }

// walkAround leaves fields 5 and 6 to between, since fields go in the order of their numbers.
func (s *Arrivals) walkAround(c *pb.Codec, between func()) {
	pb.String(c, 1, &s.Cluster)
	pb.Int(c, 2, &s.From)
	pb.Int(c, 3, &s.Until)
	pb.Uints(c, 4, &s.Shards)
	between()
	if c.Decoding() || len(s.Contents.Sums) > 0 {
		pb.Struct(c, 7, &s.Contents)
	}
}

// Import is another cluster's batches that a restore has brought in.
type Import struct {
	Arrivals
	// Those that had arrived before Horizon may have arrived anew, at Renewed or earlier. Both are 0 if none has.
	Horizon int64 `json:"horizon,omitempty"`
	Renewed int64 `json:"renewed,omitempty"`
}

// Walk implements pb.Walker.
func (i *Import) Walk(c *pb.Codec) {
	i.walkAround(c, func() {
		pb.Int(c, 5, &i.Horizon)
		pb.Int(c, 6, &i.Renewed)
	})
}

// Revival is expired batches of the cluster's own backups that a restore has brought back.
type Revival struct {
	Arrivals
	// At is the earliest of their new arrivals. A delete whose horizon is no later has searched them all.
	At int64 `json:"at"`
}

// Walk implements pb.Walker.
func (r *Revival) Walk(c *pb.Codec) { r.walkAround(c, func() { pb.Int(c, 6, &r.At) }) }

// mayShare reports whether two spans can have a batch in common.
func (s Arrivals) mayShare(other Arrivals) bool {
	sameFile := len(s.Shards) == 0 || len(other.Shards) == 0 ||
		slices.ContainsFunc(s.Shards, func(shard line.ShardID) bool { return slices.Contains(other.Shards, shard) })
	return s.Cluster == other.Cluster && s.From < other.Until && other.From < s.Until && sameFile
}

// before returns the batches that a delete with that horizon has removed.
func (i Import) before(horizon int64) Arrivals {
	i.Until = min(i.Until, horizon)
	if horizon <= i.Renewed {
		i.From = max(i.From, i.Horizon)
	}
	return i.Arrivals
}

// Spared reports whether a delete with that horizon purged less of the import, only because it may have arrived anew.
func (i Import) Spared(horizon int64) bool {
	return i.From < min(i.Horizon, horizon) && horizon <= i.Renewed
}

// Lineage is what a cluster has learnt from restores. Only restores read it, and backups pass it on.
type Lineage struct {
	// Purged are batches that had expired at a delete.
	Purged  []Arrivals `json:"purged,omitempty"`
	Imports []Import   `json:"imports,omitempty"`
	// Revived stays out of backups.
	Revived []Revival `json:"revived,omitempty"`
	// Rumoured is only for Inherit. A restore may have brought these batches, so earlier imports of them may be live again.
	Rumoured []Import `json:"rumoured,omitempty"`
}

// Walk implements pb.Walker.
func (l *Lineage) Walk(c *pb.Codec) {
	pb.Structs(c, 1, &l.Purged)
	pb.Structs(c, 2, &l.Imports)
	pb.Structs(c, 3, &l.Revived)
}

// withPurged adds a span to a list, which it may change.
func withPurged(spans []Arrivals, s Arrivals) []Arrivals {
	if s.From >= s.Until || slices.ContainsFunc(spans, func(known Arrivals) bool { return known.covers(s) }) {
		return spans
	}
	return append(slices.DeleteFunc(spans, s.covers), s)
}

// LineageNow returns the lineage, with what this cluster's deletes have purged of its imports.
func (m *Map) LineageNow() Lineage {
	l, horizon := Lineage{Purged: slices.Clone(m.Lineage.Purged)}, m.DeletedBefore()
	for _, i := range m.Lineage.Imports {
		purged := i.before(horizon)
		l.Purged = withPurged(l.Purged, purged)
		if !purged.covers(i.Arrivals) {
			l.Imports = append(l.Imports, i)
		}
	}
	l.Revived = slices.DeleteFunc(slices.Clone(m.Lineage.Revived), func(r Revival) bool { return r.At < horizon })
	return l
}

// renew notes that the earlier imports' batches may have arrived anew with a later one.
func (l *Lineage) renew(later Import) {
	for at, earlier := range l.Imports {
		if later.mayShare(earlier.Arrivals) && later.Horizon > earlier.From {
			l.Imports[at].Horizon, l.Imports[at].Renewed = max(earlier.Horizon, later.Horizon), max(earlier.Renewed, later.Renewed)
		}
	}
}

// renewForeign notes that a later import may have brought back any other cluster's batches that had expired by horizon.
// One cluster may have been rebuilt from the other, with new arrivals, and a backup need not say so.
func (l *Lineage) renewForeign(later Import, horizon int64) {
	latest := later.Until
	if max(later.Horizon, horizon) > later.From {
		latest = max(latest, later.Renewed)
	}
	for at, earlier := range l.Imports {
		if earlier.Cluster != later.Cluster && horizon > earlier.From {
			l.Imports[at].Horizon, l.Imports[at].Renewed = max(earlier.Horizon, horizon), max(earlier.Renewed, latest)
		}
	}
}

// WithLineageOf returns a copy of m with other's lineage, if that is later, or else m, which may be nil.
// An earlier release saves and passes on a map without its lineage, so a map's version does not vouch for that.
func (m *Map) WithLineageOf(other *Map) *Map {
	if m == nil || m.Cluster != other.Cluster || other.LineageSet <= m.LineageSet {
		return m
	}
	mended := *m
	mended.Lineage, mended.LineageSet = other.Lineage, other.LineageSet
	return &mended
}

// Inherit adds to the lineage. No batch of an import may have arrived anew after its Renewed.
// now is in Unix nanoseconds.
func (m *Map) Inherit(more Lineage, now int64) {
	l := m.LineageNow()
	for _, s := range more.Purged {
		l.Purged = withPurged(l.Purged, s)
	}
	for _, i := range more.Rumoured {
		i.Horizon = max(i.Horizon, m.Horizon)
		l.renew(i)
	}
	for _, i := range more.Imports { // before any is added, since they do not renew each other
		l.renewForeign(i, m.Horizon)
	}
	for _, i := range more.Imports {
		i.Horizon = max(i.Horizon, m.Horizon)
		if i.Horizon <= i.From {
			i.Horizon, i.Renewed = 0, 0
		}
		l.renew(i)
		l.Imports = append(slices.DeleteFunc(l.Imports, func(earlier Import) bool { return i.covers(earlier.Arrivals) }), i)
	}
	for _, r := range more.Revived {
		l.Revived = append(slices.DeleteFunc(l.Revived, func(earlier Revival) bool { return r.covers(earlier.Arrivals) && earlier.At <= r.At }), r)
	}
	m.Lineage = Lineage{Purged: latestOf(l.Purged), Imports: latestOf(l.Imports), Revived: latestOf(l.Revived)}
	m.LineageSet = max(now, m.LineageSet+1)
}

func latestOf[T any](list []T) []T { return list[max(0, len(list)-maxLineage):] }
