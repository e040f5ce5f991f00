package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

// batchReader is segment.EachBatch, for a store's snapshot or for a segment.
type batchReader func(positions []line.Pos, pause query.Pause, visit func(*line.Batch) error) error

func batchesOf(source segment.Source) batchReader {
	return func(positions []line.Pos, pause query.Pause, visit func(*line.Batch) error) error {
		return segment.EachBatch(source, positions, pause, visit)
	}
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
	// first and last are its positions. A builder numbers its batches from 1.
	first, last line.Pos
	index       builtIndex
}

// builder makes segments in memory. It seals each table as that fills, and merges them at the end, so it holds little more than its result.
type builder struct {
	deleted deletion.Set
	pause   query.Pause

	last   line.Pos
	table  *segment.Memtable
	sealed []sealedTable
	bytes  int
}

type sealedTable struct {
	source segment.Source
	digest uint64 // of the table that it was made from
}

var errFull = errors.New("the builder is full")

// build makes segments of a prefix of some entries, stopping once they take maxBytes. Each has been read back and found right.
func (b *builder) build(from batchReader, entries []segment.Entry, maxBytes int) (segments []built, taken int, err error) {
	const linesAtOnce = 1 << 15 // Each read takes a pass over its source.
	for taken < len(entries) && err == nil {
		err = from(positionsOf(entries[taken:], linesAtOnce), b.pause, func(batch *line.Batch) error {
			if b.bytes >= maxBytes {
				return errFull
			}
			taken++
			return b.add(batch)
		})
	}
	if err != nil && !errors.Is(err, errFull) {
		return nil, 0, err
	}
	if err := b.seal(); err != nil || len(b.sealed) == 0 {
		return nil, 0, err
	}
	segments, err = b.merge(b.sealed)
	return segments, taken, err
}

func (b *builder) add(batch *line.Batch) error {
	batch, err := segment.Blanked(batch, b.deleted)
	if err != nil {
		return err
	}
	b.last++
	if b.table == nil {
		b.table = segment.NewMemtable(b.last)
	}
	if err := b.table.Add(b.last, batch); err != nil {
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
	source, data, err := inMemory(func(w io.Writer) error { return segment.Write(w, b.pause, table) })
	b.sealed, b.bytes = append(b.sealed, sealedTable{source, digest}), b.bytes+len(data)
	return err
}

// merge makes one segment of the tables, or else of each half of them.
func (b *builder) merge(tables []sealedTable) ([]built, error) {
	whole, err := b.mergeWhole(tables)
	if !errors.Is(err, segment.ErrTooLarge) || len(tables) == 1 {
		return []built{whole}, err
	}
	first, err := b.merge(tables[:len(tables)/2])
	if err != nil {
		return nil, err
	}
	second, err := b.merge(tables[len(tables)/2:])
	return append(first, second...), err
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
	merged, _, err := inMemory(func(w io.Writer) (err error) {
		keys, err = segment.WriteWithIDs(w, b.pause, sources...)
		return err
	})
	if err != nil {
		return built{}, err
	}
	index, err := indexKeys(keys, b.pause)
	if err != nil {
		return built{}, err
	}
	dense, data, err := inMemory(func(w io.Writer) error { return segment.WriteDense(w, b.pause, merged) })
	if err != nil {
		return built{}, err
	}
	if got, err := segment.Digest(b.pause, dense); err != nil {
		return built{}, err
	} else if got != want {
		return built{}, fmt.Errorf("a new segment's lines differ from those of its source: %w", segment.ErrUnreadable)
	}
	description, err := describe(dense)
	if err == nil {
		description.Names, err = hashNames(dense, b.pause)
	}
	return built{description, data, dense.Info().First, dense.Info().Last, index}, err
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

func inMemory(write func(io.Writer) error) (segment.Segment, []byte, error) {
	var file bytes.Buffer
	if err := write(&file); err != nil {
		return nil, nil, err
	}
	source, err := segment.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
	return source, file.Bytes(), err
}

func describe(source segment.Source) (*catalog.Segment, error) {
	s := &catalog.Segment{Spans: slices.Clone(source.Info().Spans.All()), Diverted: source.Info().Diverted}
	entries, err := s.Entries(source)
	for _, e := range entries {
		i := slices.IndexFunc(s.Shares, func(share catalog.Share) bool { return share.Dataset == e.Dataset })
		if i < 0 {
			i, s.Shares = len(s.Shares), append(s.Shares, catalog.Share{Dataset: e.Dataset, MinArrival: e.Arrival})
		}
		share := &s.Shares[i]
		share.Lines, share.MinArrival, share.MaxArrival = share.Lines+int64(e.Lines), min(share.MinArrival, e.Arrival), max(share.MaxArrival, e.Arrival)
	}
	return s, err
}
