package columnar

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// batchCursor reads what leads from rows to batches. A count seldom needs it.
type batchCursor struct {
	batchOf, indexOf                        packed.Cursor
	lines, minTime, duration, arrival, home packed.Cursor
	tags, datasets, offsets                 packed.Cursor
}

func (c *cursor) batchCursor() *batchCursor {
	if c.batches == nil {
		s, b, f := c.segment, &c.segment.batches, &c.file
		c.batches = &batchCursor{
			batchOf: s.batchOf.Open(f), indexOf: s.indexOf.Open(f),
			lines: b.lines.Open(f), minTime: b.minTime.Open(f), duration: b.duration.Open(f), arrival: b.arrival.Open(f), home: b.home.Open(f),
			tags: b.tags.Open(f), datasets: b.datasets.Open(f), offsets: b.offsets.Open(f),
		}
	}
	return c.batches
}

func (b *batchCursor) close() {
	if b == nil {
		return
	}
	for _, array := range [...]*packed.Cursor{&b.batchOf, &b.indexOf, &b.lines, &b.minTime, &b.duration, &b.arrival, &b.home, &b.tags, &b.datasets, &b.offsets} {
		array.Close()
	}
}

// Origins goes through the rows, and then their ranks, in ascending order.
func (c *cursor) Origins(rows []uint32, out []table.Origin) {
	order := packed.Sequence(len(rows))
	packed.SortBy(order, rows)
	sortedRanks := make([]uint32, len(rows))
	packed.Gather(&c.ranks, packed.Pick(rows, order), sortedRanks)
	ranks := make([]uint32, len(rows))
	for k, i := range order {
		ranks[i] = sortedRanks[k]
	}
	packed.SortBy(order, ranks)
	sortedRanks = packed.Pick(ranks, order)

	b := c.batchCursor()
	times, batches, indexes := make([]uint64, len(rows)), make([]uint32, len(rows)), make([]uint32, len(rows))
	packed.Gather(&c.times, sortedRanks, times)
	packed.Gather(&b.batchOf, sortedRanks, batches)
	packed.Gather(&b.indexOf, sortedRanks, indexes)
	for k, i := range order {
		out[i] = table.Origin{Time: c.segment.timeOf(times[k]), Batch: batches[k], Index: indexes[k]}
	}
}

func (c *cursor) Position(number uint32) line.Pos {
	info := &c.segment.info
	if info.Gaps == 0 {
		return info.First + line.Pos(number)
	}
	return info.First + line.Pos(c.batchCursor().offsets.Get(int(number)))
}

func (c *cursor) Before(pos line.Pos) int {
	info := &c.segment.info
	offset := min(max(pos, info.First), info.Last+1) - info.First
	if info.Gaps == 0 {
		return int(offset)
	}
	return c.batchCursor().offsets.Search(uint64(offset))
}

func (c *cursor) BatchID(number uint32) line.BatchID {
	return c.segment.batches.id(&c.batchIDs, number)
}

func (c *cursor) Batch(number uint32) line.Batch {
	b, i := c.batchCursor(), int(number)
	minTime, home := signed(b.minTime.Get(i)), b.home.Get(i)
	optional := func(array *packed.Cursor) uint32 {
		if array.Len() == 0 {
			return 0
		}
		return uint32(array.Get(i))
	}
	return line.Batch{
		BatchRef: line.BatchRef{ID: c.BatchID(number), MinTime: minTime},
		MaxTime:  minTime + int64(b.duration.Get(i)),
		Lines:    uint32(b.lines.Get(i)),
		Tag:      optional(&b.tags),
		Dataset:  b.dataset(i),
		Arrival:  signed(b.arrival.Get(i)),
		Diverted: home&1 != 0,
		Home:     line.ShardID(home >> 1),
	}
}

func (c *cursor) InBatches(batches, out rowset.Set) {
	defer c.sets.Release(c.sets.Mark())
	all, ranks := c.sets.Full(c.lines), c.sets.New(c.lines)
	c.batchCursor().batchOf.In(batches, all, ranks)
	c.ranks.In(ranks, all, out)
}

func (c *cursor) InDatasets(datasets []line.Dataset, out rowset.Set) {
	defer c.sets.Release(c.sets.Mark())
	b := c.batchCursor()
	batches := c.sets.New(b.lines.Len())
	for i := range b.lines.Len() {
		if _, listed := slices.BinarySearch(datasets, b.dataset(i)); listed {
			batches.Add(i)
		}
	}
	c.InBatches(batches, out)
}

func (b *batchCursor) dataset(i int) line.Dataset {
	if b.datasets.Len() == 0 {
		return 0
	}
	return line.Dataset(b.datasets.Get(i))
}

func (c *cursor) DatasetsOf(rows []uint32, out []line.Dataset) {
	origins := make([]table.Origin, len(rows))
	c.Origins(rows, origins)
	for i, o := range origins {
		out[i] = c.batches.dataset(int(o.Batch))
	}
}

func (c *cursor) Diverted(live, out rowset.Set) {
	if c.segment.diverted.Len == 0 {
		return
	}
	diverted := c.segment.diverted.Open(&c.file)
	defer diverted.Close()
	diverted.Between(1, 1, live, out)
}
