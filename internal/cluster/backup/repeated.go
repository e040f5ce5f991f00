package backup

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A diverted batch may also lie on its home shard, and on others. A backup keeps every copy, and
// its total counts one. Finding them takes a second reading of just the files that could have any.

// noteDiverted remembers the shard of a page that has a diverted batch. It is safe for concurrent use.
func (p *progress) noteDiverted(read *page) {
	if !slices.ContainsFunc(read.batches, func(b *line.Batch) bool { return b.Diverted }) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.DivertedTo, read.shard) {
		p.DivertedTo = append(p.DivertedTo, read.shard)
	}
}

// countRepeated returns the lines of all but one copy of each batch that was diverted, or is a stray.
func (p *progress) countRepeated() (lines int64, err error) {
	hasStrays := p.strays.Until != 0
	if len(p.DivertedTo) == 0 && !hasStrays {
		return 0, nil
	}
	deleted, err := p.deletions()
	if err != nil {
		return 0, err
	}
	diverted, homes := map[line.BatchID]bool{}, map[line.ShardID]bool{}
	countIfSeen := func(b *line.Batch) {
		if diverted[b.ID] && b.Dataset != line.Receipts {
			erased, _ := segment.Erase(b, deleted) // A node has just decoded the batch, if it can have a deleted line.
			lines += int64(b.Lines) - int64(erased.Deleted)
		}
	}
	err = p.eachRehomed(func(shard line.ShardID) bool { return hasStrays || slices.Contains(p.DivertedTo, shard) }, func(b *line.Batch) {
		if b.Diverted {
			countIfSeen(b)
			diverted[b.ID], homes[b.Home] = true, true
		}
	})
	if err != nil {
		return 0, err
	}
	err = p.eachRehomed(func(shard line.ShardID) bool { return homes[shard] }, func(b *line.Batch) {
		if !b.Diverted {
			countIfSeen(b)
		}
	})
	return lines, err
}

// eachRehomed is eachBatch, with each batch as a count sees it.
func (p *progress) eachRehomed(wanted func(line.ShardID) bool, visit func(*line.Batch)) error {
	for _, f := range p.Files {
		strays := p.strays
		strays.Shard = f.Shard
		err := p.eachBatch(func(shard line.ShardID) bool { return shard == f.Shard && wanted(shard) }, func(b *line.Batch) {
			strays.Rehome(b)
			visit(b)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachBatch visits the batches in the files of the wanted shards.
func (m *Manifest) eachBatch(wanted func(line.ShardID) bool, visit func(*line.Batch)) error {
	for _, f := range m.Files {
		if !wanted(f.Shard) {
			continue
		}
		err := m.eachPage(f, func(p *page, _ []byte) error {
			for _, b := range p.batches {
				visit(b)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
