package agg

import (
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Cutoff is the highest result that a Leading has let a table drop. The zero Cutoff says that nothing was dropped.
//
// The drop was right because enough groups reached the Cutoff. But if a shard's pages come from several
// snapshots, some of those groups may be gone before their page is sent.
type Cutoff struct {
	score score
	isSet bool
}

// Walk lists the fields.
func (c *Cutoff) Walk(codec *pb.Codec) {
	bits := math.Float64bits(c.score.number)
	pb.Bool(codec, 1, &c.isSet)
	pb.Bool(codec, 2, &c.score.valid)
	pb.Uint(codec, 3, &bits)
	if codec.Decoding() {
		c.score.number = math.Float64frombits(bits)
	}
}

// Raise makes c the higher of the two.
func (c *Cutoff) Raise(other Cutoff) {
	if other.isSet && (!c.isSet || other.score.compare(c.score) > 0) {
		*c = other
	}
}

// Cutoff covers the table's own drops, and those of the tables that it has absorbed.
func (t *Table) Cutoff() Cutoff { return t.cutoff }

// Leaders checks that the groups of a sum still justify what its shards have dropped.
type Leaders struct {
	Leading
	// Cutoff is the highest of the shards'.
	Cutoff Cutoff
	// best has the highest scores so far, in falling order.
	best []score
}

// Add takes note of a table's groups, which must differ from those of the earlier tables.
func (l *Leaders) Add(t *Table) {
	if !l.Cutoff.isSet {
		return
	}
	for cell := range t.All {
		if own := t.scoreAt(cell, l.Lowest); own.compare(l.Cutoff.score) >= 0 {
			l.best = append(l.best, own)
		}
	}
	slices.SortFunc(l.best, func(a, b score) int { return b.compare(a) })
	l.best = l.best[:min(len(l.best), l.Groups)]
}

// ReachCutoff reports whether no group that a shard has dropped can beat one of the leaders.
func (l *Leaders) ReachCutoff() bool {
	return !l.Cutoff.isSet || len(l.best) == l.Groups && l.best[l.Groups-1].compare(l.Cutoff.score) >= 0
}
