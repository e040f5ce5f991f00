package segment

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/memtable"
	"github.com/shardlight/shardlight/internal/storage/segment/payload"
)

// A memory table is full at any of these. Every search scans its text, so they bound that to about a millisecond.
const (
	fullLines   = 1<<16 - line.MaxBatchLines
	fullBatches = 1 << 15
	fullBytes   = 16 << 20
)

// Memtable holds the newest batches. One goroutine at a time may call Add, while any number call the other methods.
type Memtable struct{ table *memtable.Table }

// NewMemtable returns an empty table, whose first batch will be at first.
func NewMemtable(first line.Pos) *Memtable { return &Memtable{memtable.New(first)} }

// Next is NewMemtable for a table that will probably grow as large as this one.
func (m *Memtable) Next(first line.Pos) *Memtable { return &Memtable{m.table.Next(first)} }

// Close lets go of the memory that only Add needs. The table takes no more batches, and its snapshots stay whole.
func (m *Memtable) Close() { m.table.Close() }

var decoders = sync.Pool{New: func() any { return new(payload.Decoder) }}

// Add makes b visible to later snapshots, or changes nothing and returns an error. It keeps nothing of b.
func (m *Memtable) Add(pos line.Pos, b *line.Batch) error {
	if isOld(b.Payload) {
		records, err := DecodeBatch(b.Payload)
		if err != nil {
			return err
		}
		return m.table.AddRecords(pos, b, records)
	}
	decoder := decoders.Get().(*payload.Decoder)
	defer decoders.Put(decoder)
	batch, err := decoder.Decode(b.Payload)
	if err != nil {
		return err
	}
	return m.table.Add(pos, b, batch)
}

// Snapshot returns the batches added so far.
func (m *Memtable) Snapshot() Source { return source{m.table.Snapshot()} }

// Info sums up the batches added so far.
func (m *Memtable) Info() *Info { return m.table.Snapshot().Info() }

// Full reports whether it is time to write the table to a segment. A full table still takes batches.
func (m *Memtable) Full() bool { return m.Fullness() >= 1 }

// Fullness returns how far the table is from empty, at 0, to full, at 1.
func (m *Memtable) Fullness() float64 {
	info := m.Info()
	return max(float64(info.Lines)/fullLines, float64(info.Batches())/fullBatches, float64(info.Bytes)/fullBytes)
}

// LastSpan estimates over how many nanoseconds the batch that was just added was written, but for stragglers.
func (m *Memtable) LastSpan() float64 { return m.table.LastSpan() }
