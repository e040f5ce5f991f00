package segment

import (
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/memtable"
)

// maxReloadedBytes bounds the memory tables of one Reload. Their lines make a
// segment of over a third of the full size, which no merge rewrites again.
const maxReloadedBytes = 128 << 20

var errReloaded = errors.New("the tables are full")

// Reload reads a segment's batches at some ascending positions back into memory tables, from which Write
// can make a new segment. It stops early once that segment would be full, or has maxLines. It blanks the deleted lines.
// It calls pause after each batch, and stops if that returns an error.
func Reload(s Segment, positions []line.Pos, maxLines int64, deleted deletion.Set, pause query.Pause) ([]Source, error) {
	var tables []Source
	var full Info // the sum of tables
	active := &Memtable{memtable.NewWithGaps(positions[0])}
	add := func(pos line.Pos, header *line.Batch, records []line.Record) error {
		if active.Full() {
			full.Lines += active.Info().Lines
			full.Bytes += active.Info().Bytes
			tables = append(tables, active.Snapshot())
			active = &Memtable{memtable.NewWithGaps(pos)}
		}
		if _, _, _, err := deleted.Blank(header, records); err != nil {
			return err
		}
		if err := active.table.AddRecords(pos, header, records); err != nil {
			return codec.Unreadable(err.Error())
		}
		info := active.Info()
		if full.Lines+info.Lines >= min(maxLines, MaxLines-line.MaxBatchLines) || full.Bytes+info.Bytes >= maxReloadedBytes {
			return errReloaded
		}
		return pause()
	}
	for run := range slices.Chunk(positions, int(batchesOf(s.Info(), readAheadLines, readAheadBytes))) {
		err := s.(batchReader).readBatches(run, pause, add)
		if errors.Is(err, errReloaded) {
			break
		}
		if err != nil {
			return nil, err
		}
	}
	return append(tables, active.Snapshot()), nil
}
