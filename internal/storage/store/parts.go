package store

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// EachHash is segment.EachHash, for rising positions that each have a batch. It shows deleted lines that have yet to be erased.
func (n *Snapshot) EachHash(positions []line.Pos, pause query.Pause, visit segment.HashVisitor) error {
	for len(positions) > 0 {
		source, failed := n.PartAt(positions[0])
		run, _ := slices.BinarySearch(positions, source.Info().Last+1)
		if err := segment.EachHash(source, positions[:run], pause, visit); err != nil {
			return failed(err)
		}
		positions = positions[run:]
	}
	return nil
}

// PartAt returns the segment or the memory table that has the batch at a position. It hides nothing.
// failed takes any error from reading it, and returns the one to pass on.
func (n *Snapshot) PartAt(pos line.Pos) (_ segment.Source, failed func(error) error) {
	p := n.part(n.partAfter(pos - 1))
	return p.Source, func(err error) error { return n.store.readFailed(p.file, err) }
}
