package segment

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

const memtableBytes = 4 << 20

// Memtable holds the newest batches. One goroutine at a time may call Add,
// while any number call the other methods.
type Memtable struct {
	current atomic.Pointer[runs]
}

// NewMemtable returns an empty table, whose first batch will be at first.
func NewMemtable(first line.Pos) *Memtable {
	m := &Memtable{}
	m.current.Store(&runs{info: Info{First: first, Last: first - 1}})
	return m
}

// Add makes b visible to later snapshots. It keeps b.Payload.
func (m *Memtable) Add(pos line.Pos, b *line.Batch) error {
	next := *m.current.Load()
	records, err := DecodeBatch(b.Payload)
	if err != nil {
		return err
	}
	if pos != next.info.Last+1 {
		return fmt.Errorf("batch at %d does not follow %d", pos, next.info.Last)
	}
	lines := make([]line.Line, len(records))
	for i, r := range records {
		lines[i] = line.Line{ID: line.ID{Batch: b.ID, Index: uint32(i)}, Record: r}
	}
	slices.SortFunc(lines, func(a, b line.Line) int { return a.Key().Compare(b.Key()) })
	e := Entry{Pos: pos, Batch: *b}
	e.Payload = nil
	next.addEntry(e)
	next.info.Bytes += 3 * int64(len(b.Payload))
	next.runs = append(next.runs, run{b.MinTime, b.MaxTime, func(*query.Node) ([]line.Line, error) { return lines, nil }})
	m.current.Store(&next)
	return nil
}

// Snapshot returns the batches added so far.
func (m *Memtable) Snapshot() Source { return m.current.Load() }

// Info sums up the batches added so far.
func (m *Memtable) Info() Info { return m.current.Load().info }

// Full reports whether it is time to write the table to a segment.
func (m *Memtable) Full() bool { return m.Info().Bytes >= memtableBytes }
