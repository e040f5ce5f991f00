package store

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// EachHash is segment.EachHash, for rising positions that each have a batch. It shows deleted lines that have yet to be erased.
func (n *Snapshot) EachHash(positions []line.Pos, pause query.Pause, visit segment.HashVisitor) error {
	return n.eachRun(positions, func(p part, run []line.Pos) error {
		if err := segment.EachHash(p.Source, run, pause, visit); err != nil {
			return n.store.readFailed(p.file, err)
		}
		return nil
	})
}

// EachBatch is segment.EachBatch, for positions that each have a batch.
func (n *Snapshot) EachBatch(positions []line.Pos, pause query.Pause, visit func(*line.Batch) error) error {
	return n.eachRun(positions, func(p part, run []line.Pos) (stopped error) {
		err := segment.EachBatch(p.Source, run, pause, func(b *line.Batch) error {
			b.Tag = 0 // It is this log's own.
			stopped = visit(b)
			return stopped
		})
		if err != nil && stopped == nil {
			return n.store.readFailed(p.file, err)
		}
		return err
	})
}

// eachRun visits each run of positions that lie in one part.
func (n *Snapshot) eachRun(positions []line.Pos, visit func(part, []line.Pos) error) error {
	for len(positions) > 0 {
		p, run := n.part(n.partAfter(positions[0]-1)), 1
		for run < len(positions) && p.Info().First <= positions[run] && positions[run] <= p.Info().Last {
			run++
		}
		if err := visit(p, positions[:run]); err != nil {
			return err
		}
		positions = positions[run:]
	}
	return nil
}
