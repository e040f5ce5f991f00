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
		all, err := segment.MatchBatches(p.Source, plan.Hiding(n.hidden), positions, visit)
		if !all {
			return n.store.readFailed(p.file, err)
		}
		passed, _ := slices.BinarySearch(positions, p.Info().Last+1)
		positions = positions[passed:]
	}
	return nil
}

// SurelyHasAfter reports whether more than so many lines lie past pos. It lists a
// bounded number of batches, so it may miss that there are, but is never wrong otherwise.
func (n *Snapshot) SurelyHasAfter(pos line.Pos, lines int64) (bool, error) {
	if n.LinesAfter(pos) <= lines {
		return false, nil
	}
	first := n.part(n.partAfter(pos)).Info()
	lines -= n.LinesAfter(first.Last)
	entries, _, err := n.Refs(pos, int(min(first.Last-max(pos, first.First-1), 1<<16)))
	for _, e := range entries {
		lines -= int64(e.Lines)
	}
	return lines < 0, err
}

// LatestArrival returns the latest arrival of any batch, or 0.
func (n *Snapshot) LatestArrival() (arrival int64) {
	for i := range n.parts() {
		arrival = max(arrival, n.part(i).Info().MaxArrival)
	}
	return arrival
}
