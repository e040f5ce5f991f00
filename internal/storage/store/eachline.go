package store

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// EachLine is segment.EachLine, for rising positions that each have a batch. It shows deleted lines that have yet to be erased.
func (n *Snapshot) EachLine(positions []line.Pos, pause query.Pause, visit segment.LineVisitor) error {
	for len(positions) > 0 {
		p := n.part(n.partAfter(positions[0] - 1))
		run, _ := slices.BinarySearch(positions, p.Info().Last+1)
		if err := segment.EachLine(p.Source, positions[:run], pause, visit); err != nil {
			return n.store.readFailed(p.file, err)
		}
		positions = positions[run:]
	}
	return nil
}
