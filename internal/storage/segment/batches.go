package segment

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func (s source) Find(ref line.BatchRef, through line.Pos) (line.Pos, error) {
	info := s.Info()
	if info.Gaps > 0 {
		return s.findAmongGaps(ref, through)
	}
	number, found, err := s.table.Find(ref.ID, int(min(through, info.Last))+1-int(info.First))
	if !found {
		return 0, err
	}
	return info.First + line.Pos(number), nil
}

func (s source) findAmongGaps(ref line.BatchRef, through line.Pos) (pos line.Pos, err error) {
	readErr := table.Use(s.table, nil, func(c table.Cursor, _ *rowset.Arena) {
		var number int
		var found bool
		number, found, err = s.table.Find(ref.ID, c.Before(min(through, s.Info().Last)+1))
		if found {
			pos = c.Position(uint32(number))
		}
	})
	return pos, cmp.Or(readErr, err)
}

func (s source) Entries(dst []Entry, first line.Pos, limit int) ([]Entry, error) {
	info := s.Info()
	err := table.Use(s.table, nil, func(c table.Cursor, _ *rowset.Arena) {
		for number := c.Before(first); number < info.Batches() && limit > 0; number, limit = number+1, limit-1 {
			dst = append(dst, Entry{Pos: c.Position(uint32(number)), Batch: c.Batch(uint32(number))})
		}
	})
	return dst, err
}

func (s source) Batches(positions []line.Pos) ([]*line.Batch, error) {
	return encodeBatches(s, positions)
}

// batchVisitor takes a batch without its payload, and its records. Both are valid only during the call.
type batchVisitor = func(pos line.Pos, header *line.Batch, records []line.Record) error

// batchReader is a source that can rebuild its batches. Every Source of this package is one.
type batchReader interface {
	// readBatches visits the batches at the positions, in that order, until visit returns an error. pause may be nil.
	readBatches(positions []line.Pos, pause query.Pause, visit batchVisitor) error
}

// A segment does not record how large each batch is, and its mean says little: a flood may
// follow a quiet spell. So the memory that rebuilding takes is measured as it goes.
const (
	// maxEncodedBytes of payloads end a call of Batches.
	maxEncodedBytes = 16 << 20
	// maxDecodedBytes bounds the lines that are held at once. It is checked after each chunk
	// of rows from at most chunkBatches batches, each of which has about line.MaxBatchBytes at most.
	maxDecodedBytes = 64 << 20
	chunkBatches    = 64
)

var (
	errTooLarge = errors.New("the batches are too large to rebuild together")
	errGap      = errors.New("a batch was asked for at a position that has none")
)

func encodeBatches(s Source, positions []line.Pos) ([]*line.Batch, error) {
	batches, bytes := make([]*line.Batch, 0, len(positions)), 0
	err := EachBatch(s, positions, nil, func(b *line.Batch) error {
		batches, bytes = append(batches, b), bytes+len(b.Payload)
		if bytes > maxEncodedBytes {
			return errTooLarge
		}
		return nil
	})
	if err != nil && !errors.Is(err, errTooLarge) {
		return nil, err
	}
	return batches, nil
}

func checkPositions(info *Info, positions []line.Pos) error {
	for _, pos := range positions {
		if pos < info.First || pos > info.Last {
			return fmt.Errorf("position %d is not between %d and %d", pos, info.First, info.Last)
		}
	}
	return nil
}

// numberAt returns the number of the batch at one of a table's positions, unless that is a gap.
func numberAt(c table.Cursor, info *Info, pos line.Pos) (number uint32, found bool) {
	if info.Gaps == 0 {
		return uint32(pos - info.First), true
	}
	number = uint32(c.Before(pos))
	return number, c.Position(number) == pos
}

// rowsOf returns the rows of the batches at the positions. A gap has none.
func rowsOf(c table.Cursor, sets *rowset.Arena, info *Info, positions []line.Pos) rowset.Set {
	numbers, rows := sets.New(info.Batches()), sets.New(int(info.Lines))
	for _, pos := range positions {
		if number, found := numberAt(c, info, pos); found {
			numbers.Add(int(number))
		}
	}
	c.InBatches(numbers, rows)
	return rows
}

// rowsBetweenPauses take a millisecond or two to read.
const rowsBetweenPauses = 4096

// readBatches reads as many batches together as fit in memory, since they share pages.
func (s source) readBatches(positions []line.Pos, pause query.Pause, visit batchVisitor) error {
	if err := checkPositions(s.Info(), positions); err != nil {
		return err
	}
	for run := len(positions); len(positions) > 0; {
		run = min(run, len(positions))
		d, fits, err := s.decode(positions[:run], pause)
		if err != nil {
			return err
		}
		if !fits {
			d.release()
			run = max(run/8, chunkBatches)
			continue
		}
		err = d.each(positions[:run], visit)
		d.release()
		if err != nil {
			return err
		}
		positions, run = positions[run:], 2*run
	}
	return nil
}

// decoded is the lines of some batches, in the order of their rows.
type decoded struct {
	// headers and numbers have one for each batch.
	headers []line.Batch
	numbers []uint32
	origins []table.Origin
	// chunks has the lines, and starts the place in origins of each chunk's first.
	chunks []*table.Records
	starts []int
}

// spareChunks saves a long read from clearing new memory for every chunk.
var spareChunks = sync.Pool{New: func() any { return new(table.Records) }}

func (d *decoded) release() {
	for _, chunk := range d.chunks {
		chunk.Reset()
		spareChunks.Put(chunk)
	}
}

// decode gives up once it holds too much, unless the batches are few.
func (s source) decode(positions []line.Pos, pause query.Pause) (d decoded, fits bool, err error) {
	info, rowsAtOnce := s.Info(), math.MaxInt32
	if pause != nil {
		rowsAtOnce = rowsBetweenPauses
	}
	err = table.Use(s.table, pause, func(c table.Cursor, sets *rowset.Arena) {
		rows := rowsOf(c, sets, info, positions).AppendTo(nil)
		d.origins = make([]table.Origin, len(rows))
		c.Origins(rows, d.origins)
		meter, bytes := query.Meter{Pause: pause}, 0
		for start := 0; start < len(rows); {
			meter.Spend(math.MaxInt32)
			end := start + min(rowsAtOnce, len(rows)-start)
			if len(positions) > chunkBatches {
				end = start + chunkLength(d.origins[start:end])
			}
			chunk := spareChunks.Get().(*table.Records)
			chunk.Read(c, rows[start:end])
			bytes += chunk.Bytes()
			if bytes > maxDecodedBytes && len(positions) > chunkBatches {
				return
			}
			d.chunks, d.starts, start = append(d.chunks, chunk), append(d.starts, start), end
		}
		for _, pos := range positions {
			if number, found := numberAt(c, info, pos); found {
				d.headers, d.numbers = append(d.headers, c.Batch(number)), append(d.numbers, number)
			}
		}
		fits = true
	})
	return d, fits, err
}

// chunkLength returns how many of the first rows come from at most chunkBatches batches.
func chunkLength(origins []table.Origin) int {
	batches := make(map[uint32]bool, chunkBatches+1)
	for i, o := range origins {
		batches[o.Batch] = true
		if len(batches) > chunkBatches {
			return i
		}
	}
	return len(origins)
}

// each visits the batches, which are those at the positions.
func (d *decoded) each(positions []line.Pos, visit batchVisitor) error {
	if len(d.numbers) < len(positions) {
		return errGap
	}
	// byIndex has, for each batch, the place in origins of each of its lines.
	byIndex := map[uint32][]int{}
	for i, number := range d.numbers {
		byIndex[number] = make([]int, d.headers[i].Lines)
	}
	for place, o := range d.origins {
		byIndex[o.Batch][o.Index] = place
	}
	var records []line.Record
	var fields []line.Field
	for i, pos := range positions {
		records, fields = records[:0], fields[:0]
		for _, place := range byIndex[d.numbers[i]] {
			start := len(fields)
			record := line.Record{Time: d.origins[place].Time, Fields: fields}
			next, _ := slices.BinarySearch(d.starts, place+1)
			d.chunks[next-1].Get(place-d.starts[next-1], &record)
			fields, record.Fields = record.Fields, slices.Clip(record.Fields[start:])
			records = append(records, record)
		}
		if err := visit(pos, &d.headers[i], records); err != nil {
			return err
		}
	}
	return nil
}
