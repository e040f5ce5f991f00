package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

// partFinder is store.Snapshot.PartAt.
type partFinder func(line.Pos) (_ segment.Source, failed func(error) error)

func onlyPart(source segment.Source) partFinder {
	return func(line.Pos) (segment.Source, func(error) error) {
		return source, func(err error) error { return err }
	}
}

func linesOf(entries []segment.Entry) (lines int64) {
	for i := range entries {
		lines += int64(entries[i].Lines)
	}
	return lines
}

// positionsOf returns those of a prefix of some entries, which ends once it has so many lines.
func positionsOf(entries []segment.Entry, lines int) (positions []line.Pos) {
	for i := 0; i < len(entries) && lines > 0; i++ {
		positions, lines = append(positions, entries[i].Pos), lines-int(entries[i].Lines)
	}
	return positions
}

// built is a segment that has yet to be uploaded.
type built struct {
	*catalog.Segment
	data []byte
	// batches has each of them, from the position first on.
	batches []copied
	first   line.Pos
	index   builtIndex
}

// copied is a batch as its source lists it, and how many of its lines have been erased.
type copied struct {
	segment.Entry
	erased int
}

func (c *copied) size() catalog.BatchSize {
	return catalog.BatchSize{Dataset: c.Dataset, Lines: int64(c.Lines), Erased: int64(c.erased)}
}

// builder makes segments in memory. It merges excerpts of its sources, which are read by column.
// Batches that have lines to erase, or are too few for an excerpt, go through a memory table, which is sealed as it fills.
type builder struct {
	deleted deletion.Set
	// applied is how far those have been applied to the sources.
	applied deletion.Progress
	pause   query.Pause
	format  segment.Format

	// batches are those so far, which have the positions from 1.
	batches []copied
	table   *segment.Memtable
	sealed  []sealedTable
	bytes   int
}

type sealedTable struct {
	source segment.Source
	digest uint64 // of the table that it was made from
}

// build makes segments of a prefix of some entries, stopping once they take about maxBytes. Each has been read back and found right.
// A batch keeps its entry's arrival if that is later than its own.
func (b *builder) build(partAt partFinder, entries []segment.Entry, maxBytes int) (segments []built, taken int, err error) {
	for taken < len(entries) && b.bytes < maxBytes {
		source, failed := partAt(entries[taken].Pos)
		run := firstRun(entries[taken:], source.Info(), maxBytes-b.bytes)
		if err := b.addRun(source, failed, run); err != nil {
			return nil, 0, err
		}
		taken += len(run)
	}
	if err := b.seal(); err != nil || len(b.sealed) == 0 {
		return nil, 0, err
	}
	segments, err = b.merge(b.sealed)
	return segments, taken, err
}

// firstRun returns the first of some entries, and those that follow it in its source, until they take about so many bytes there.
func firstRun(entries []segment.Entry, source *segment.Info, bytes int) []segment.Entry {
	run, lines := 1, int64(entries[0].Lines)
	for run < len(entries) && entries[run-1].Pos < entries[run].Pos && entries[run].Pos <= source.Last && bytesOf(lines, source) < bytes {
		run, lines = run+1, lines+int64(entries[run].Lines)
	}
	return entries[:run]
}

// bytesOf returns about how many some of a source's lines take.
func bytesOf(lines int64, source *segment.Info) int {
	return int(source.Bytes * lines / max(source.Lines, 1))
}

// restate makes a batch's header that of its copy in the archive.
func restate(batch *line.Batch, as *segment.Entry) {
	batch.Tag, batch.Arrival = 0, max(batch.Arrival, as.Arrival)
}

func (b *builder) addRun(source segment.Source, failed func(error) error, run []segment.Entry) error {
	if !segment.WorthExcerpting(source, linesOf(run)) {
		return b.addEach(source, failed, run)
	}
	deleted, err := segment.Hide(b.deleted, b.applied).BatchesIn(source, b.pause)
	if err != nil {
		return failed(err)
	}
	intact := slices.DeleteFunc(slices.Clone(run), func(e segment.Entry) bool { return deleted[e.Pos].Unerased > 0 })
	if !segment.WorthExcerpting(source, linesOf(intact)) {
		return b.addEach(source, failed, run)
	}
	if err := b.seal(); err != nil {
		return err
	}
	if err := b.addExcerpt(source, intact, deleted); err != nil {
		return failed(err)
	}
	return b.addEach(source, failed, slices.DeleteFunc(slices.Clone(run), func(e segment.Entry) bool { return deleted[e.Pos].Unerased == 0 }))
}

func (b *builder) addExcerpt(source segment.Source, entries []segment.Entry, deleted map[line.Pos]segment.DeletedLines) error {
	edit := func(i int, batch *line.Batch) { restate(batch, &entries[i]) }
	excerpt, err := segment.Excerpt(source, positionsOf(entries, math.MaxInt), line.Pos(len(b.batches)+1), edit, b.pause)
	if err != nil {
		return err
	}
	for _, e := range entries {
		b.batches = append(b.batches, copied{e, deleted[e.Pos].Erased})
	}
	digest, err := segment.Digest(b.pause, excerpt)
	b.sealed, b.bytes = append(b.sealed, sealedTable{excerpt, digest}), b.bytes+bytesOf(linesOf(entries), source.Info())
	return err
}

func (b *builder) addEach(source segment.Source, failed func(error) error, entries []segment.Entry) (err error) {
	const linesAtOnce = 1 << 15 // Each read takes a pass over its source.
	for len(entries) > 0 && err == nil {
		readErr := segment.EachBatch(source, positionsOf(entries, linesAtOnce), b.pause, func(batch *line.Batch) error {
			err = b.add(batch, entries[0])
			entries = entries[1:]
			return err
		})
		if err == nil && readErr != nil {
			return failed(readErr)
		}
	}
	return err
}

func (b *builder) add(batch *line.Batch, as segment.Entry) error {
	erased, err := segment.Erase(batch, b.applied.Remaining(b.deleted, as.Pos))
	if err != nil {
		return err
	}
	restate(erased.Batch, &as)
	b.batches = append(b.batches, copied{as, erased.Deleted})
	pos := line.Pos(len(b.batches))
	if b.table == nil {
		b.table = segment.NewMemtable(pos)
	}
	if err := b.table.Add(pos, erased.Batch); err != nil {
		return err
	}
	if b.table.Full() {
		return b.seal()
	}
	return b.pause()
}

func (b *builder) seal() error {
	if b.table == nil {
		return nil
	}
	table := b.table.Snapshot()
	b.table.Close()
	b.table = nil
	digest, err := segment.Digest(b.pause, table)
	if err != nil {
		return err
	}
	source, err := inMemory(func(w io.Writer) error { return b.format.Write(w, b.pause, table) })
	if err != nil {
		return err
	}
	b.sealed, b.bytes = append(b.sealed, sealedTable{source, digest}), b.bytes+int(source.Info().Bytes)
	return nil
}

// merge makes one segment of the tables, or else of each half of them.
func (b *builder) merge(tables []sealedTable) ([]built, error) {
	whole, err := b.mergeWhole(tables)
	if !errors.Is(err, segment.ErrTooLarge) || len(tables) == 1 {
		return []built{whole}, err
	}
	half := middleOf(tables)
	first, err := b.merge(tables[:half])
	if err != nil {
		return nil, err
	}
	second, err := b.merge(tables[half:])
	return append(first, second...), err
}

// middleOf returns where to divide several tables, so that both parts have about as many lines.
func middleOf(tables []sealedTable) int {
	from, to := 0, len(tables)
	for surplus := int64(0); from < to; {
		if surplus <= 0 {
			surplus, from = surplus+1+tables[from].source.Info().Lines, from+1
		} else {
			surplus, to = surplus-1-tables[to-1].source.Info().Lines, to-1
		}
	}
	return from
}

func (b *builder) mergeWhole(tables []sealedTable) (built, error) {
	var sources []segment.Source
	var want uint64
	var lines, textBytes int64
	for _, t := range tables {
		sources, want = append(sources, t.source), want+t.digest
		lines, textBytes = lines+t.source.Info().Lines, textBytes+t.source.Info().TextBytes
	}
	if len(tables) > 1 && (lines > segment.MaxLines || textBytes > segment.MaxTextBytes) {
		return built{}, segment.ErrTooLarge
	}
	var keys []uint64
	merged, err := inMemory(func(w io.Writer) (err error) {
		keys, err = b.format.WriteWithIDs(w, b.pause, sources...)
		return err
	})
	if err != nil {
		return built{}, err
	}
	index, err := indexKeys(keys, b.pause)
	if err != nil {
		return built{}, err
	}
	dense, data, err := b.makeDense(merged)
	if err != nil {
		return built{}, err
	}
	if got, err := segment.Digest(b.pause, dense); err != nil {
		return built{}, err
	} else if got != want {
		return built{}, fmt.Errorf("a new segment's lines differ from those of its source: %w", segment.ErrUnreadable)
	}
	batches := b.batches[dense.Info().First-1 : dense.Info().Last]
	description, err := describe(dense, batches)
	if err == nil {
		description.Names, err = hashNames(dense, b.pause)
	}
	return built{description, data, batches, dense.Info().First, index}, err
}

func hashNames(source segment.Source, pause query.Pause) (hash uint64, err error) {
	const maxNames = 10_000
	set := nameset.New(maxNames, "")
	counter := source.Fields(line.MinKey.Time, line.MaxKey.Time, segment.Visible{}, pause, set)
	defer counter.Close()
	for done := false; !done && err == nil; {
		done, err = counter.Next()
	}
	names, truncated := set.List()
	if err != nil || truncated {
		return 0, err
	}
	return xxh3.Hash(fmt.Appendf(nil, "%q", names)), nil
}

func inMemory(write func(io.Writer) error) (segment.Segment, error) {
	var file memFile
	if err := write(&file); err != nil {
		return nil, err
	}
	return segment.Open(&file, file.size)
}

// makeDense returns the bytes to upload, and a segment that reads those very bytes.
func (b *builder) makeDense(merged segment.Segment) (dense segment.Segment, data []byte, err error) {
	var file memFile
	if err := segment.WriteDense(&file, b.pause, merged); err != nil {
		return nil, nil, err
	}
	data, err = file.join(b.pause)
	if err == nil {
		dense, err = segment.Open(bytes.NewReader(data), int64(len(data)))
	}
	return dense, data, err
}

func describe(source segment.Source, batches []copied) (*catalog.Segment, error) {
	s := &catalog.Segment{Spans: slices.Clone(source.Info().Spans.All()), Diverted: source.Info().Diverted}
	entries, err := s.Entries(source)
	for number, e := range entries {
		i := slices.IndexFunc(s.Shares, func(share catalog.Share) bool { return share.Dataset == e.Dataset })
		if i < 0 {
			i, s.Shares = len(s.Shares), append(s.Shares, catalog.Share{Dataset: e.Dataset, MinArrival: e.Arrival})
		}
		share := &s.Shares[i]
		share.Erased += int64(batches[number].erased)
		share.Lines, share.MinArrival, share.MaxArrival = share.Lines+int64(e.Lines), min(share.MinArrival, e.Arrival), max(share.MaxArrival, e.Arrival)
	}
	return s, err
}
