// Package columnar is the segment file: a table that is searched where it lies,
// through the page cache, with nothing to decode or warm first.
//
// Rows are sorted by level, then by the pattern of their message, and then by
// time. So the lines of one log statement are one range of rows, which most
// searches take or leave whole, and their variable words lie together.
//
//	level   message                     stored as
//	error   payment failed for _-_      a group: the pattern once, and two slots a row   package pattern
//	error   all other errors            compressed text, with an index of its words      package text
//	info    order _ shipped             a group
//
// A field's dictionary is stored in the same two ways. Fields that vary together,
// such as a host and its region, share one code a row: the row's stream.
//
// A row's rank is its place in key order. Times and line IDs are stored by rank,
// so a range of time is a range of ranks. docs/formats/segment.md specifies the file.
package columnar

import (
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// directory says where everything in a file is. It is all that an open segment keeps in memory.
type directory struct {
	info table.Info

	// ranks is by row, and the next three are by rank. A time is stored as its distance from timeBase, in timeUnits.
	ranks                   packed.Array
	times, batchOf, indexOf packed.Array
	timeBase                int64
	timeUnit                uint64
	// intervals divide the ranks at round times, and intervalOf has the interval of each row.
	// A histogram with round steps reads that, at a few bits a row, in place of the ranks.
	intervals  []interval
	intervalOf packed.Array
	// diverted has 1 for each row of a diverted batch. It is empty if there is none.
	diverted packed.Array
	batches  batchTable

	// streams has the stream of each row.
	streams     packed.Array
	streamCount int
	// streamRows has how many rows each stream has.
	streamRows packed.Array
	columns    []column
	groups     pattern.Store
	texts      text.Store
	ids        idfilter.Filter
	names      nameList
	// frames is set in a dense file.
	frames page.Frames
}

// interval is the ranks from the end of the one before up to end, whose times lie in the span.
type interval struct {
	table.Span
	end int
}

// section is the rows from the end of the one before up to end. They all have this code.
type section struct{ end, code int }

// column is a dictionary, and the way from rows to its entries.
type column struct {
	table.Column
	// Each entry is in one of the groups or in one of the runs of text.
	groups pattern.Range
	runs   []textRun
	// byStream says that the codes are those of streams, and not of rows. The message has no codes.
	byStream bool
	codes    codes
	// sections, if there are any, give the codes of all the rows again.
	sections []section
	// ordered says that each row with a value has an entry of its own, and that those are in the order of the rows.
	ordered bool
}

// textRun is consecutive entries that are consecutive strings of the text.
type textRun struct{ entry, text, count int }

// codes is a list of codes. present has 1 for each that is not 0, and is empty
// if all are. A code of 0 repeats the entry before it, which keeps blocks narrow.
type codes struct{ entries, present packed.Array }

// batchTable has a row for each batch.
type batchTable struct {
	ids int64 // the offset of the IDs, which lie end to end
	// Times have their sign bit flipped. home is twice the home shard, plus one if the batch is diverted.
	lines, minTime, duration, arrival, home packed.Array
	// index is sorted. It has the high half of each ID's hash, above the batch's number.
	index packed.Array
	// tags and datasets are each empty if all are 0.
	tags, datasets packed.Array
	// offsets has each position less the first. It is empty if there are no gaps.
	offsets packed.Array
}

func (d *directory) Walk(c *pb.Codec) {
	pb.Nested(c, 1, func() { d.walkInfo(c) })
	pb.Struct(c, 2, &d.ranks)
	pb.Struct(c, 3, &d.times)
	pb.Struct(c, 4, &d.batchOf)
	pb.Struct(c, 5, &d.indexOf)
	pb.Int(c, 6, &d.timeBase)
	pb.Uint(c, 7, &d.timeUnit)
	pb.Struct(c, 8, &d.diverted)
	pb.Struct(c, 9, &d.batches)
	pb.Struct(c, 10, &d.streams)
	pb.Uint(c, 11, &d.streamCount)
	pb.List(c, 12, &d.columns, func(c *pb.Codec, col *column) { col.walk(c) })
	pb.Struct(c, 13, &d.groups)
	pb.Struct(c, 14, &d.texts)
	pb.Struct(c, 15, &d.ids)
	pb.List(c, 16, &d.intervals, func(c *pb.Codec, i *interval) {
		pb.Int(c, 1, &i.First)
		pb.Int(c, 2, &i.Last)
		pb.Uint(c, 3, &i.end)
	})
	pb.Struct(c, 17, &d.intervalOf)
	pb.Struct(c, 18, &d.frames)
	pb.Struct(c, 24, &d.names)
	pb.Struct(c, 25, &d.streamRows)
}

func (d *directory) walkInfo(c *pb.Codec) {
	info := &d.info
	pb.Uint(c, 1, &info.First)
	pb.Uint(c, 2, &info.Last)
	pb.Int(c, 3, &info.MaxArrival)
	pb.Uint(c, 4, &info.Lines)
	pb.Uint(c, 5, &info.Diverted)
	pb.Uint(c, 6, &info.TextBytes)
	spans := append([]table.Span(nil), info.Spans.All()...)
	pb.List(c, 7, &spans, func(c *pb.Codec, s *table.Span) {
		pb.Int(c, 1, &s.First)
		pb.Int(c, 2, &s.Last)
	})
	pb.Uint(c, 8, &info.MessageBytes)
	pb.Uint(c, 9, &info.SafeRows)
	pb.List(c, 10, (*[]table.Share)(&info.Datasets), func(c *pb.Codec, s *table.Share) {
		pb.Uint(c, 1, &s.Dataset)
		pb.Uint(c, 2, &s.Lines)
		pb.Uint(c, 3, &s.TextBytes)
		pb.Int(c, 4, &s.MinArrival)
		pb.Int(c, 5, &s.MaxArrival)
	})
	pb.Uint(c, 11, &info.Gaps)
	pb.Int(c, 12, &info.MinArrival)
	for _, s := range spans {
		info.Cover(s)
	}
}

func (col *column) walk(c *pb.Codec) {
	pb.String(c, 1, &col.Name)
	pb.Uint(c, 2, &col.Rows)
	pb.Uint(c, 3, &col.Entries)
	pb.Uint(c, 4, &col.groups.First)
	pb.Uint(c, 5, &col.groups.Count)
	pb.List(c, 6, &col.runs, func(c *pb.Codec, r *textRun) {
		pb.Uint(c, 1, &r.entry)
		pb.Uint(c, 2, &r.text)
		pb.Uint(c, 3, &r.count)
	})
	pb.Bool(c, 7, &col.byStream)
	pb.Struct(c, 8, &col.codes.entries)
	pb.Struct(c, 9, &col.codes.present)
	pb.List(c, 10, &col.sections, func(c *pb.Codec, s *section) {
		pb.Uint(c, 1, &s.end)
		pb.Uint(c, 2, &s.code)
	})
	pb.Bool(c, 11, &col.ordered)
}

func (b *batchTable) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &b.ids)
	pb.Struct(c, 2, &b.lines)
	pb.Struct(c, 3, &b.minTime)
	pb.Struct(c, 4, &b.duration)
	pb.Struct(c, 5, &b.arrival)
	pb.Struct(c, 6, &b.home)
	pb.Struct(c, 7, &b.index)
	if c.Decoding() || b.tags.Len > 0 {
		pb.Struct(c, 8, &b.tags)
	}
	if c.Decoding() || b.datasets.Len > 0 {
		pb.Struct(c, 9, &b.datasets)
	}
	if c.Decoding() || b.offsets.Len > 0 {
		pb.Struct(c, 10, &b.offsets)
	}
}

// unsigned maps times to numbers in the same order, and signed maps them back.
func unsigned(time int64) uint64 { return uint64(time) ^ 1<<63 }

func signed(x uint64) int64 { return int64(x ^ 1<<63) }
