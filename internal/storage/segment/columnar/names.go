package columnar

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// nameList is the name of every field, sorted. The page lists the names of its
// range with every search, and this answers that without a look at any row.
type nameList struct {
	// first is the number of the first name in the text.
	first int
	// intervals has a bit for each interval in which some line has the field.
	intervals packed.Array
}

func (n *nameList) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &n.first)
	pb.Struct(c, 2, &n.intervals)
}

// nameWriter gathers a nameList.
type nameWriter struct {
	// intervalOf has the interval of each row.
	intervalOf []uint32
	// allIntervals has a bit for each interval.
	allIntervals uint64
	names        intern.Table
	intervals    []uint64
}

func (w *nameWriter) add(name string, intervals uint64) {
	number, fresh := w.names.Add(name)
	if fresh {
		w.intervals = append(w.intervals, 0)
	}
	w.intervals[number] |= intervals
}

// addColumn notes a field that has these codes, by row.
func (w *nameWriter) addColumn(name string, codes []uint32, present int) {
	var intervals uint64
	if present == len(codes) {
		intervals = w.allIntervals
	}
	for row := 0; row < len(codes) && intervals != w.allIntervals; row++ {
		intervals |= uint64(min(codes[row], 1)) << (w.intervalOf[row] & 63)
	}
	w.add(name, intervals)
}

// maxMergedNames bounds the different names in a merge, each of which takes about 100 bytes to list, sort and index.
// Lines that are maps keyed by IDs can have a new one in every 7 bytes.
const maxMergedNames = 1 << 20

// noteRareNames notes the fields of the column Rare, whose codes are by input number.
func (b *builder) noteRareNames(rare *field) {
	if rare.values.Len() == 0 {
		return
	}
	intervals := intern.Make[uint64](b.arena, rare.values.Len()+1)
	for row, number := range b.byRow {
		intervals[rare.codes[number]] |= 1 << (b.nameWriter.intervalOf[row] & 63)
		b.meter.Spend(2)
	}
	for entry, in := range intervals[1:] {
		for f := range table.RareFields(rare.values.At(entry)).All {
			b.nameWriter.add(f.Name, in)
			b.meter.Spend(16 + len(f.Name))
		}
		if len(b.inputs) > 1 && len(b.nameWriter.intervals) > maxMergedNames {
			page.Fail(ErrTooLarge)
		}
	}
}

func (b *builder) writeNames() {
	w := &b.nameWriter
	order := text.NewSorter(b.meter).Order(&w.names.List)
	b.textWriter.EndBlock()
	b.names.first = b.textWriter.Len()
	for _, number := range order {
		b.textWriter.Add(w.names.At(int(number)))
	}
	b.names.intervals = packed.Write(b.out, packed.Pick(w.intervals, order))
}

func (c *cursor) Names(span table.Span, visit func(name string) bool) {
	s := c.segment
	first, end := s.intervalsDuring(span)
	if first >= end {
		return
	}
	overlapping := rowset.Below(end) &^ rowset.Below(first)
	near := overlapping
	around := table.NameSpan(span)
	if s.intervals[first].First < around.First {
		near &^= 1 << first
	}
	if s.intervals[end-1].Last > around.Last {
		near &^= 1 << (end - 1)
	}
	defer c.sets.Release(c.sets.Mark())
	edge := spanNames{cursor: c, span: span}
	intervals := s.names.intervals.Open(&c.file)
	defer intervals.Close()
	var values packed.Values
	for from := 0; from < intervals.Len(); from += packed.LaneValues {
		mask := rowset.Below(min(packed.LaneValues, intervals.Len()-from))
		intervals.Values(from/packed.LaneValues, mask, &values)
		for ; mask != 0; mask &= mask - 1 {
			i := bits.TrailingZeros64(mask)
			if values[i]&overlapping == 0 {
				continue
			}
			name := c.texts.Get(s.names.first + from + i)
			if (values[i]&near != 0 || edge.has(name)) && !visit(name) {
				return
			}
		}
	}
}

// spanNames tells from the rows whether a span has a name. That is needed where a long interval reaches far outside the span.
type spanNames struct {
	*cursor
	span table.Span
	// rows are those in the span, and rare their entries of the column Rare. Both are nil until they are needed.
	rows, rare rowset.Set
}

func (n *spanNames) has(name string) (has bool) {
	rare := &n.segment.columns[table.Rare]
	if n.rows == nil {
		n.rows = n.sets.New(n.lines)
		n.During(n.span, n.sets.Full(n.lines), n.rows)
		n.rare = n.entriesOf(rare, n.rows)
	}
	column := slices.IndexFunc(n.segment.about[table.FirstField:], func(c table.Column) bool { return c.Name == name })
	if column >= 0 {
		return n.anyHasValue(table.FirstField + column)
	}
	n.texts.Runs(n.texts.Name(name), func(from, to int) {
		has = has || n.rare.AnyIn(from-rare.runs[0].text, to-rare.runs[0].text)
	})
	return has
}

func (n *spanNames) anyHasValue(column int) bool {
	var codes packed.Values
	for lane, mask := range n.rows {
		if mask == 0 {
			continue
		}
		same := n.LaneCodes(column, lane, mask, &codes)
		if same {
			mask = 1
		}
		for ; mask != 0; mask &= mask - 1 {
			if codes[bits.TrailingZeros64(mask)&63] != 0 {
				return true
			}
		}
	}
	return false
}

// intervalsDuring returns the intervals, first <= number < end, that overlap a span.
func (d *directory) intervalsDuring(span table.Span) (first, end int) {
	first = sort.Search(len(d.intervals), func(i int) bool { return d.intervals[i].Last >= span.First })
	return first, sort.Search(len(d.intervals), func(i int) bool { return d.intervals[i].First > span.Last })
}
