package columnar

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// cursor is a table.Cursor on a Segment. It reads nothing until it is asked.
type cursor struct {
	segment *Segment
	lines   int
	file    page.File
	sets    *rowset.Arena

	ranks, intervalOf, times, streams packed.Cursor
	texts                             text.Cursor
	groups                            pattern.Cursor
	batchIDs                          page.Window
	batches                           *batchCursor

	// current reads the codes of the column that was used last.
	current codesCursor
	// streamCodes has all of that column's codes, if they are by stream and have been read.
	streamCodes []uint32
	// lastStreams has the streams of lastRows, which the columns of one read all ask for.
	lastRows, lastStreams []uint32
	// values is memory for steps.
	values packed.Values
	// helpedInvert says that this piece of work has done its step of an inverted list.
	helpedInvert bool
}

// codesCursor reads a list of codes.
type codesCursor struct {
	column           *column
	entries, present packed.Cursor
}

// cursors has closed ones. A search opens some dozens.
var cursors = sync.Pool{New: func() any { return new(cursor) }}

// Open starts a piece of work.
func (s *Segment) Open(sets *rowset.Arena, meter *query.Meter) table.Cursor {
	c := cursors.Get().(*cursor)
	c.segment, c.lines, c.file, c.sets = s, int(s.info.Lines), s.file, sets
	c.file.Meter = meter
	c.file.UseCache(s.cache, uint64(s.id))
	s.searched.Store(true)
	c.ranks, c.times, c.streams = s.ranks.Open(&c.file), s.times.Open(&c.file), s.streams.Open(&c.file)
	c.intervalOf = s.intervalOf.Open(&c.file)
	c.texts = s.texts.Open(&c.file)
	c.groups.Reopen(&s.groups, &c.file, &c.texts)
	c.batchIDs = c.file.Window()
	return c
}

func (c *cursor) Close() {
	for _, array := range [...]*packed.Cursor{&c.ranks, &c.intervalOf, &c.times, &c.streams, &c.current.entries, &c.current.present} {
		array.Close()
	}
	c.groups.Close()
	c.texts.Close()
	c.batchIDs.Close()
	c.batches.close()
	*c = cursor{groups: c.groups}
	cursors.Put(c)
}

// Info is for table.FewAtOnce.
func (c *cursor) Info() *table.Info { return c.segment.Info() }

func (c *cursor) Meter() *query.Meter { return c.file.Meter }

func (c *cursor) Columns() []table.Column { return c.segment.about }

// codesOf returns a cursor on a column's codes, which is valid until that of another is asked for.
func (c *cursor) codesOf(col *column) *codesCursor {
	if c.current.column != col {
		c.current.entries.Close()
		c.current.present.Close()
		c.current = codesCursor{col, col.codes.entries.Open(&c.file), col.codes.present.Open(&c.file)}
		c.streamCodes = nil
	}
	return &c.current
}

// presentIn returns the mask of a lane's codes that are not 0.
func (c *codesCursor) presentIn(lane int) uint64 {
	switch {
	case c.column.Entries == 0:
		return 0
	case c.present.Len() == 0:
		return ^uint64(0)
	}
	return c.present.Ones(lane)
}

// lane is LaneCodes for this list.
func (c *codesCursor) lane(lane int, mask uint64, out *packed.Values) (same bool) {
	present := c.presentIn(lane) & mask
	if present == 0 {
		out[0] = 0
		return true
	}
	if least, greatest := c.entries.Bounds(lane); least == greatest && present == mask {
		out[0] = least + 1
		return true
	}
	entries, base := c.entries.Lane(lane)
	entries.Some(present, base+1, out)
	for absent := mask &^ present; absent != 0; absent &= absent - 1 {
		out[bits.TrailingZeros64(absent)&63] = 0
	}
	return false
}

// gather sets out[k] to the code at indexes[k].
func (c *codesCursor) gather(indexes, out []uint32) {
	var codes packed.Values
	for k, asked := 0, 0; k < len(indexes); {
		if k >= asked && c.column.Entries > 0 {
			asked = k + c.entries.Prefetch(indexes[k:])
			if c.present.Len() > 0 {
				c.present.Prefetch(indexes[k:])
			}
		}
		lane, mask, n := packed.NextLane(indexes[k:])
		same := c.lane(lane, mask, &codes)
		for end := k + n; k < end; k++ {
			if same {
				out[k] = uint32(codes[0])
			} else {
				out[k] = uint32(codes[indexes[k]%packed.LaneValues])
			}
		}
	}
}

func (c *cursor) Codes(column int, rows, out []uint32) {
	col := &c.segment.columns[column]
	switch {
	case column == table.Message:
		for i, row := range rows {
			out[i] = row + 1
		}
	case !col.byStream:
		c.codesOf(col).gather(rows, out)
	default:
		c.codesOfStreams(column, c.streamsOfRows(rows), out)
	}
}

func (c *cursor) streamsOfRows(rows []uint32) []uint32 {
	if !slices.Equal(rows, c.lastRows) {
		c.lastRows, c.lastStreams = nil, make([]uint32, len(rows))
		packed.Gather(&c.streams, rows, c.lastStreams)
		c.lastRows = slices.Clone(rows)
	}
	return c.lastStreams
}

func (c *cursor) LaneCodes(column, lane int, mask uint64, out *packed.Values) (same bool) {
	col := &c.segment.columns[column]
	switch {
	case column == table.Message:
		for i := range out {
			out[i] = uint64(lane*packed.LaneValues + i + 1)
		}
		return false
	case !col.byStream:
		return c.codesOf(col).lane(lane, mask, out)
	}
	codes := c.allStreamCodes(column)
	if col.Entries == 1 && col.Rows == c.lines {
		out[0] = 1
		return true
	}
	c.streams.Values(lane, mask, out)
	for ; mask != 0; mask &= mask - 1 {
		i := bits.TrailingZeros64(mask) & 63
		out[i] = uint64(codes[out[i]])
	}
	return false
}

func (c *cursor) Tally(column int, rows rowset.Set, counts []uint32) {
	col := &c.segment.columns[column]
	if col.byStream {
		byStream := c.tallyStreams(rows, rows.Count(), make([]uint32, c.segment.streamCount))
		for stream, code := range c.allStreamCodes(column) {
			counts[code] += byStream[stream]
		}
		return
	}
	defer c.sets.Release(c.sets.Mark())
	codes, present := c.codesOf(col), rows
	if codes.present.Len() > 0 || col.Entries == 0 {
		present = c.sets.New(c.lines)
		if col.Entries > 0 {
			codes.present.Between(1, 1, rows, present)
		}
		counts[0] += uint32(rows.Count() - present.Count())
	}
	codes.entries.Tally(present, counts[1:])
}

func (c *cursor) Sections(column int, visit func(from, to int, code uint32)) bool {
	from := 0
	for _, s := range c.segment.columns[column].sections {
		visit(from, s.end, uint32(s.code))
		from = s.end
	}
	return from > 0
}

// Values spells each distinct entry once, in ascending order.
func (c *cursor) Values(column int, codes []uint32, out []string, text *[]byte) {
	dictionary := c.dictionaryFor(column, len(codes))
	if dictionary != nil {
		for i, code := range codes {
			out[i] = ""
			if code != 0 {
				out[i] = dictionary.At(int(code - 1))
			}
		}
		if len(dictionary.Text) > 64*len(codes) { // Most of the values then lie by themselves.
			touch(out[:len(codes)])
		}
		c.file.Meter.Spend(len(codes))
		return
	}
	order := packed.Sequence(len(codes))
	sorted := slices.IsSorted(codes)
	if !sorted {
		packed.SortBy(order, codes)
	}
	col := &c.segment.columns[column]
	var previous uint32
	var value string
	for k, prefetched := 0, 0; k < len(order); {
		i := order[k]
		if sorted && codes[i] != previous && pattern.MayBeNeighbours(codes[k:]) {
			if spelled := c.spellNeighbours(col, codes[k:], out[k:], text); spelled > 0 {
				k += spelled
				previous, value = codes[k-1], out[k-1]
				continue
			}
		}
		if k >= prefetched {
			var next [pattern.PrefetchedEntries]uint32
			prefetched = min(k+len(next), len(order))
			c.groups.Prefetch(col.groups, packed.PickInto(next[:], codes, order[k:prefetched], nil))
		}
		if codes[i] != previous {
			previous = codes[i]
			*text = withRoom(*text)
			start := len(*text)
			*text = c.appendEntry(*text, col, int(previous-1))
			value = intern.String((*text)[start:])
			c.file.Meter.Spend(1 + len(value)/2)
		}
		out[i] = value
		k++
	}
}

// spellNeighbours is Values for the first of some ascending codes, if those can be spelled together. It returns how many.
func (c *cursor) spellNeighbours(col *column, codes []uint32, out []string, text *[]byte) int {
	for _, r := range col.runs {
		if uint(int(codes[0]-1)-r.entry) < uint(r.count) {
			return 0
		}
	}
	return c.groups.SpellNeighbours(col.groups, codes, func(values []string) {
		kept := *text
		for i, value := range values {
			kept = append(withRoom(kept), value...)
			out[i] = intern.String(kept[len(kept)-len(value):])
		}
		*text = kept
	})
}

// touch has the processor load some short strings side by side.
func touch(values []string) {
	var sum byte
	for _, v := range values {
		if v != "" {
			sum += v[0] + v[len(v)-1]
		}
	}
	intern.Keep(uint64(sum))
}

// withRoom replaces a large buffer that is nearly full with an empty one of twice the size.
// The strings in the old one stay where they are, so a page of long lines is not copied again and again.
func withRoom(text []byte) []byte {
	const largeBytes = 64 << 10
	if cap(text) < largeBytes || len(text) < cap(text)-cap(text)/8 {
		return text
	}
	return make([]byte, 0, 2*cap(text))
}

func (c *cursor) appendEntry(dst []byte, col *column, entry int) []byte {
	for _, r := range col.runs {
		if uint(entry-r.entry) < uint(r.count) {
			return append(dst, c.texts.Get(r.text+entry-r.entry)...)
		}
	}
	return c.groups.AppendEntry(dst, col.groups, entry)
}
