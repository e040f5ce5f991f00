package segment

import (
	"errors"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
)

// maxReloadedBytes bounds the memory tables of one Reload. Their lines make a
// segment of over a third of the full size, which no merge rewrites again.
const maxReloadedBytes = 128 << 20

var errReloaded = errors.New("the tables are full")

// Reload reads a segment's batches back into memory tables, from which Write can
// make a new segment. It starts at first, and stops after last or once that segment
// would be full, or has maxLines. It blanks the deleted lines.
// It calls pause after each batch, and stops if that returns an error.
func Reload(s Segment, first, last line.Pos, maxLines int64, deleted deletion.Set, pause query.Pause) ([]Source, error) {
	var tables []Source
	var full Info // the sum of tables
	active := NewMemtable(first)
	add := func(pos line.Pos, header *line.Batch, records []line.Record) error {
		deleted.Blank(header, records)
		if err := active.table.AddRecords(pos, header, records); err != nil {
			return codec.Unreadable(err.Error())
		}
		info := active.Info()
		if full.Lines+info.Lines >= min(maxLines, MaxLines-line.MaxBatchLines) || full.Bytes+info.Bytes >= maxReloadedBytes {
			return errReloaded
		}
		if active.Full() && pos < last {
			full.Lines += info.Lines
			full.Bytes += info.Bytes
			tables = append(tables, active.Snapshot())
			active = NewMemtable(pos + 1)
		}
		return pause()
	}
	batchesAtOnce := batchesOf(s.Info(), readAheadLines, readAheadBytes)
	for ; first <= last; first += batchesAtOnce {
		run := Info{First: first, Last: min(last, first+batchesAtOnce-1)}
		err := s.(batchReader).readBatches(run.Positions(), pause, add)
		if errors.Is(err, errReloaded) {
			break
		}
		if err != nil {
			return nil, err
		}
	}
	return append(tables, active.Snapshot()), nil
}
