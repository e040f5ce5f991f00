package segment

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// MatchVisitor takes a line by its batch's position and its index there. The record
// is valid only during the call. It returns false to be given no more lines.
type MatchVisitor func(pos line.Pos, index uint32, r *line.Record) bool

// MatchBatches visits the matches among the batches at some ascending positions, in
// the order of the log. It searches the source in place, and only those batches'
// rows, so any number of tails can follow a log without decoding or indexing a line again.
// It takes the positions as given, masked or not, and reports whether visit took every match.
func MatchBatches(s Source, p *Plan, positions []line.Pos, visit MatchVisitor) (all bool, err error) {
	if old, ok := s.(*oldSegment); ok {
		return old.matchBatches(p, positions, visit)
	}
	tables, err := s.Tables()
	if err != nil {
		return false, err
	}
	for _, t := range tables {
		own := within(t.Info(), positions)
		if len(own) == 0 {
			continue
		}
		err := table.Use(t, p.pause, func(c table.Cursor, sets *rowset.Arena) {
			all = p.visitMatches(t, c, sets, own, visit)
		})
		if err != nil || !all {
			return false, err
		}
	}
	return true, nil
}

// matchBatches is MatchBatches. It decodes only the blocks that have one of the positions.
func (s *oldSegment) matchBatches(p *Plan, positions []line.Pos, visit MatchVisitor) (all bool, err error) {
	for _, block := range s.Sources {
		if len(within(block.Info(), positions)) == 0 {
			continue
		}
		if all, err := MatchBatches(block, p, positions, visit); !all {
			return false, err
		}
	}
	return true, nil
}

// within returns those of some ascending positions that a table has.
func within(info *Info, positions []line.Pos) []line.Pos {
	from, _ := slices.BinarySearch(positions, info.First)
	to, _ := slices.BinarySearch(positions, info.Last+1)
	return positions[from:to]
}

func (p *Plan) visitMatches(t table.Table, c table.Cursor, sets *rowset.Arena, positions []line.Pos, visit MatchVisitor) (all bool) {
	if !p.root.mayMatch(c) {
		return true
	}
	info := t.Info()
	if p.datasets.Cover(info) != CoversAll {
		positions = slices.DeleteFunc(slices.Clone(positions), func(pos line.Pos) bool {
			number, _ := numberAt(c, info, pos)
			return !p.datasets.Has(c.Batch(number).Dataset)
		})
	}
	live := rowsOf(c, sets, info, positions)
	p.hidden.removeFrom(live, t, c, sets)
	p.root.filter(c, sets, live)
	rows := live.AppendTo(nil)
	if len(rows) == 0 {
		return true
	}
	origins := make([]table.Origin, len(rows))
	c.Origins(rows, origins)
	order := packed.Sequence(len(rows))
	slices.SortFunc(order, func(a, b uint32) int {
		return cmp.Or(cmp.Compare(origins[a].Batch, origins[b].Batch), cmp.Compare(origins[a].Index, origins[b].Index))
	})
	var lines table.Records
	var record line.Record
	pipeline := p.query.NewPipeline(p.pause)
	for chunk := range slices.Chunk(order, info.RowsIn(maxChunk, maxChunkBytes)) {
		lines.Read(c, packed.Pick(rows, chunk))
		for i, place := range chunk {
			o := origins[place]
			record.Time, record.Fields = o.Time, record.Fields[:0]
			lines.Get(i, &record)
			if pipeline.NeedsDataset() {
				pipeline.Dataset = p.datasets.Name(c.Batch(o.Batch).Dataset)
			}
			if pipeline.Run(&record) && !visit(c.Position(o.Batch), o.Index, &record) {
				return false
			}
		}
	}
	return true
}
