package store

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// MatchBatches is segment.MatchBatches, for all of the snapshot.
func (n *Snapshot) MatchBatches(plan *segment.Plan, positions []line.Pos, visit segment.MatchVisitor) error {
	for len(positions) > 0 && positions[0] <= n.End() {
		p := n.part(n.partAfter(positions[0] - 1))
		all, err := segment.MatchBatches(p.Source, n.visible(plan), positions, visit)
		if !all {
			return n.store.readFailed(p.file, err)
		}
		passed, _ := slices.BinarySearch(positions, p.Info().Last+1)
		positions = positions[passed:]
	}
	return nil
}
