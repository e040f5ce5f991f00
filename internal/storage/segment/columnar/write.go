package columnar

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/idfilter"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/pattern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/storage/segment/text"
)

// builder writes one file. It goes a column at a time, so it never holds whole lines.
//
// Until the rows are sorted, a line is known by its input number, which counts
// the rows of the first input, then those of the second, and so on.
type builder struct {
	directory
	inputs []input
	lines  int
	meter  *query.Meter
	// arena has the lists that have an item for each line.
	arena *intern.Arena

	out         *page.Writer
	groupWriter *pattern.Writer
	textWriter  *text.Writer
	nameWriter  nameWriter
	idWriter    idfilter.Builder
	lengths     lengths

	// byRow has the input number of each row.
	byRow []uint32

	// The rest is memory for reuse.
	sorter  packed.Sorter[uint32]
	scratch []byte
	// numbers and stored are writeDictionary's.
	numbers, stored []uint32
	// few and fewValues hold some values in their split form.
	few       intern.List
	fewValues []string
}

// newList returns a zero for each line.
func (b *builder) newList() []uint32 { return intern.Make[uint32](b.arena, b.lines) }

func (b *builder) pick(values, items []uint32) []uint32 {
	return packed.PickInto(intern.Make[uint32](b.arena, len(items)), values, items, b.meter)
}

// pieceItems is how many items of a long list are worked on between two reports to the meter.
const pieceItems = 2048

// pieces yields the bounds of each piece of a list of n items.
func (b *builder) pieces(n int) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for from := 0; from < n && yield(from, min(from+pieceItems, n)); from += pieceItems {
			b.meter.Spend(2 * min(pieceItems, n-from))
		}
	}
}

// input is one of the tables that are merged.
type input struct {
	table.Cursor
	info *table.Info
	// first is the input number of its row 0.
	first int
	// firstStream is the place of its stream 0 in streams.ofInputs.
	firstStream int
}

// part returns the input's items of a list that is by input number.
func (in *input) part(list []uint32) []uint32 { return list[in.first:][:in.info.Lines] }

// Options are those of Write.
type Options struct {
	// IDKeys, unless it is nil, is set to the keys of the file's ID filter.
	IDKeys *[]uint64
	// Grams asks for the index of pieces of IDs.
	Grams bool
	// Version3 asks for a file that releases before 0.5.0 can read. Its words have no places.
	Version3 bool
	// Hasty is as text.Writer.SaveTime.
	Hasty bool
}

// Write writes tables, which are in log order, as one file. w should be buffered.
// pause, which may be nil, is called about every millisecond, and stops the work by returning an error.
// The error may be ErrTooLarge if there are several tables.
func Write(w io.Writer, pause query.Pause, options Options, tables ...table.Table) (err error) {
	if len(tables) == 0 {
		return errors.New("a segment needs a source")
	}
	defer query.Catch(&err)
	defer page.Catch(&err)
	b := &builder{out: page.NewWriter(w)}
	b.meter = newMeter(b.out, pause)
	b.arena = &intern.Arena{Meter: b.meter}
	defer b.arena.Close()
	b.out.Meter, b.sorter.Meter, b.sorter.Arena = b.meter, b.meter, b.arena
	b.groupWriter, b.textWriter = pattern.NewWriter(b.out, &b.idWriter, b.arena, b.meter), text.NewWriter(b.out, &b.idWriter, !options.Version3, b.meter)
	if options.Hasty {
		b.textWriter.SaveTime()
	}
	if options.Grams {
		b.groupWriter.IndexGrams()
	}
	b.info = table.Info{First: tables[0].Info().First, Last: tables[0].Info().First - 1}
	var sets rowset.Arena
	for _, t := range tables {
		c := t.Open(&sets, b.meter)
		defer c.Close()
		if err := b.addInput(c, t.Info()); err != nil {
			return err
		}
	}
	b.writeLines()
	b.arena.FreeAll()
	b.ids = b.idWriter.Write(b.out, b.meter)
	if options.IDKeys != nil {
		*options.IDKeys = b.idWriter.Keys()
	}
	b.groups = b.groupWriter.Finish(b.textWriter)
	// Sorting the vocabulary takes the most memory, so everything else is let go first.
	*b = builder{directory: b.directory, meter: b.meter, out: b.out, textWriter: b.textWriter}
	b.texts = b.textWriter.Finish()
	return b.finish(b.out, w)
}

// newMeter returns a Meter that also stops the work once the file cannot be written.
func newMeter(out *page.Writer, pause query.Pause) *query.Meter {
	return &query.Meter{Pause: func() error {
		if out.Err() != nil || pause == nil {
			return out.Err()
		}
		return pause()
	}}
}

// finish ends the pages with the directory, and then the file with its trailer.
func (d *directory) finish(out *page.Writer, w io.Writer) error {
	stored := pb.Append(nil, d)
	if err := out.Close(stored); err != nil {
		return err
	}
	version := Version
	if !d.texts.Vocabulary.Places {
		version = versionWithoutPlaces
	}
	_, err := w.Write(Trailer{version, len(stored)}.bytes())
	return err
}

func (b *builder) addInput(c table.Cursor, info *table.Info) error {
	if info.First < b.info.Last+1 {
		return fmt.Errorf("a source starts at position %d, and not after %d", info.First, b.info.Last)
	}
	b.inputs = append(b.inputs, input{Cursor: c, info: info, first: b.lines})
	b.lines += int(info.Lines)
	gaps := int(info.First-b.info.Last-1) + info.Gaps
	b.info.Append(info)
	b.info.Gaps += gaps
	return nil
}

func (b *builder) writeLines() {
	batches, origins, numbers := b.readOrigins()
	b.writeBatches(batches)
	b.sumUpDatasets(batches)
	byRank, ranked := b.sortByKey(batches, origins)
	packed.PickInto(byRank, numbers, byRank, b.meter)
	var diverted []uint32
	if b.info.Diverted > 0 {
		diverted = b.divertedLines(batches, origins, numbers)
	}
	intern.Free(b.arena, origins)
	intern.Free(b.arena, numbers)
	intervalByRank := b.writeOrigins(ranked)
	intern.Free(b.arena, ranked)

	fields := b.planFields()
	b.columns = make([]column, table.FirstField, table.FirstField+len(fields.columns))
	rankOf := b.newList()
	for from, to := range b.pieces(b.lines) {
		for i, number := range byRank[from:to] {
			rankOf[number] = uint32(from + i)
		}
	}
	b.writeMessages(byRank, fields)
	b.lengths.endColumn()
	ranks := b.pick(rankOf, b.byRow)
	intern.Free(b.arena, rankOf)
	b.ranks = packed.Write(b.out, ranks)
	b.nameWriter.intervalOf = packed.PickInto(ranks, intervalByRank, ranks, b.meter)
	intern.Free(b.arena, intervalByRank)
	b.nameWriter.allIntervals = rowset.Below(len(b.intervals))
	b.intervalOf = packed.Write(b.out, b.nameWriter.intervalOf)
	if diverted != nil {
		b.diverted = packed.Write(b.out, b.pick(diverted, b.byRow))
	}
	b.noteRareNames(fields.rare)
	b.writeFields(fields)
	b.info.SafeRows = b.lengths.safeRows()
	b.writeNames()
}

func (b *builder) sumUpDatasets(batches []line.Batch) {
	var shares table.Shares
	for _, in := range b.inputs {
		for share := range in.info.Shares {
			shares = shares.Add(share)
		}
	}
	for i := range batches { // An input may not know its earliest arrival.
		shares = shares.Add(table.Share{Dataset: batches[i].Dataset, MinArrival: batches[i].Arrival, MaxArrival: batches[i].Arrival})
	}
	b.info.Datasets = shares.ForInfo()
	if b.info.Datasets == nil && len(shares) > 0 {
		b.info.MinArrival = shares[0].MinArrival
	}
}

// divertedLines returns 1 for each line of a diverted batch, by input number.
func (b *builder) divertedLines(batches []line.Batch, origins []table.Origin, numbers []uint32) []uint32 {
	diverted := b.newList()
	for i, o := range origins {
		b.meter.Spend(1)
		if batches[o.Batch].Diverted {
			diverted[numbers[i]] = 1
		}
	}
	return diverted
}

func (b *builder) writeBatches(batches []line.Batch) {
	b.batches.ids = b.out.Offset()
	for i := range batches {
		b.out.Write(batches[i].ID[:])
	}
	values := make([]uint64, len(batches))
	write := func(value func(b *line.Batch) uint64) packed.Array {
		for i := range batches {
			values[i] = value(&batches[i])
		}
		return packed.Write(b.out, values)
	}
	b.batches.lines = write(func(b *line.Batch) uint64 { return uint64(b.Lines) })
	b.batches.minTime = write(func(b *line.Batch) uint64 { return unsigned(b.MinTime) })
	b.batches.duration = write(func(b *line.Batch) uint64 { return uint64(b.MaxTime - b.MinTime) })
	b.batches.arrival = write(func(b *line.Batch) uint64 { return unsigned(b.Arrival) })
	b.batches.home = write(func(b *line.Batch) uint64 {
		if b.Diverted {
			return uint64(b.Home)<<1 | 1
		}
		return uint64(b.Home) << 1
	})
	if slices.ContainsFunc(batches, func(b line.Batch) bool { return b.Tag != 0 }) {
		b.batches.tags = write(func(b *line.Batch) uint64 { return uint64(b.Tag) })
	}
	if slices.ContainsFunc(batches, func(b line.Batch) bool { return b.Dataset != 0 }) {
		b.batches.datasets = write(func(b *line.Batch) uint64 { return uint64(b.Dataset) })
	}
	if b.info.Gaps > 0 {
		values = values[:0]
		for _, in := range b.inputs {
			for _, pos := range table.PositionsOf(in.Cursor, in.info) {
				values = append(values, uint64(pos-b.info.First))
			}
		}
		b.batches.offsets = packed.Write(b.out, values)
	}
	for i := range batches {
		values[i] = indexEntry(&batches[i].ID, i)
	}
	slices.Sort(values)
	b.batches.index = packed.Write(b.out, values)
}
