package segment

import (
	"fmt"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func (s source) Find(ref line.BatchRef) (line.Pos, error) {
	number, found, err := s.table.Find(ref.ID)
	if !found {
		return 0, err
	}
	return s.Info().First + line.Pos(number), nil
}

func (s source) Entries(dst []Entry, first line.Pos, limit int) ([]Entry, error) {
	info := s.Info()
	err := table.Use(s.table, nil, func(c table.Cursor, _ *rowset.Arena) {
		for pos := max(first, info.First); pos <= info.Last && limit > 0; pos, limit = pos+1, limit-1 {
			dst = append(dst, Entry{pos, c.Batch(uint32(pos - info.First))})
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

func encodeBatches(s batchReader, positions []line.Pos) ([]*line.Batch, error) {
	batches := make([]*line.Batch, 0, len(positions))
	err := s.readBatches(positions, nil, func(_ line.Pos, header *line.Batch, records []line.Record) error {
		b := *header
		b.Payload = EncodeBatch(records)
		batches = append(batches, &b)
		return nil
	})
	if err != nil {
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

// rowsOf returns the rows of the batches at the positions.
func rowsOf(c table.Cursor, sets *rowset.Arena, info *Info, positions []line.Pos) rowset.Set {
	numbers, rows := sets.New(info.Batches()), sets.New(int(info.Lines))
	for _, pos := range positions {
		numbers.Add(int(pos - info.First))
	}
	c.InBatches(numbers, rows)
	return rows
}

// rowsBetweenPauses take a millisecond or two to read.
const rowsBetweenPauses = 4096

// readBatches reads the lines of all the batches together, since they share pages.
func (s source) readBatches(positions []line.Pos, pause query.Pause, visit batchVisitor) error {
	info := s.Info()
	if err := checkPositions(info, positions); err != nil {
		return err
	}
	headers := make([]line.Batch, len(positions))
	var origins []table.Origin
	var lines []table.Records // Each has rowsAtOnce of them.
	rowsAtOnce := math.MaxInt32
	if pause != nil {
		rowsAtOnce = rowsBetweenPauses
	}
	err := table.Use(s.table, pause, func(c table.Cursor, sets *rowset.Arena) {
		rows := rowsOf(c, sets, info, positions).AppendTo(nil)
		origins = make([]table.Origin, len(rows))
		c.Origins(rows, origins)
		meter := query.Meter{Pause: pause}
		for some := range slices.Chunk(rows, rowsAtOnce) {
			meter.Spend(math.MaxInt32)
			lines = append(lines, table.Records{})
			lines[len(lines)-1].Read(c, some)
		}
		for i, pos := range positions {
			headers[i] = c.Batch(uint32(pos - info.First))
		}
	})
	if err != nil {
		return err
	}

	// byIndex has, for each batch, the place in origins of each of its lines.
	byIndex := map[uint32][]int{}
	for i, pos := range positions {
		byIndex[uint32(pos-info.First)] = make([]int, headers[i].Lines)
	}
	for place, o := range origins {
		byIndex[o.Batch][o.Index] = place
	}
	var records []line.Record
	var fields []line.Field
	for i, pos := range positions {
		records, fields = records[:0], fields[:0]
		for _, place := range byIndex[uint32(pos-info.First)] {
			start := len(fields)
			record := line.Record{Time: origins[place].Time, Fields: fields}
			lines[place/rowsAtOnce].Get(place%rowsAtOnce, &record)
			fields, record.Fields = record.Fields, slices.Clip(record.Fields[start:])
			records = append(records, record)
		}
		if err := visit(pos, &headers[i], records); err != nil {
			return err
		}
	}
	return nil
}
