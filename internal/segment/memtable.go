package segment

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/block"
)

const (
	// fanIn blocks of one tier are merged into one of the next. With batches of
	// 300 lines, a line is then copied twice before it is sealed, and a search
	// sees 7 blocks on average.
	fanIn = 6
	// Replicas mostly pull the last few batches, so those keep their payloads.
	recentBatches, recentBytes = 16, 256 << 10
)

// Memtable holds the newest batches, in blocks like those of a segment. One
// goroutine at a time may call Add, while any number call the other methods.
type Memtable struct {
	current atomic.Pointer[snapshot]
	tiers   []int // of current's blocks

	mu        sync.Mutex
	positions map[line.BatchID]line.Pos
}

type snapshot struct {
	blockList
	table  *Memtable
	recent []*line.Batch
}

// NewMemtable returns an empty table, whose first batch will be at first.
func NewMemtable(first line.Pos) *Memtable {
	m := &Memtable{positions: map[line.BatchID]line.Pos{}}
	empty := &snapshot{table: m}
	empty.summarize(first)
	m.current.Store(empty)
	return m
}

// Add makes b visible to later snapshots, or changes nothing and returns an
// error. It keeps b.Payload.
func (m *Memtable) Add(pos line.Pos, b *line.Batch) error {
	old := m.current.Load()
	if pos != old.info.Last+1 {
		return fmt.Errorf("batch at %d does not follow %d", pos, old.info.Last)
	}
	added, err := block.FromPayload(b)
	if err != nil {
		return err
	}
	next := &snapshot{table: m, recent: withRecent(old.recent, *b)}
	next.blocks = append(append(make([]blockRef, 0, len(old.blocks)+1), old.blocks...), inMemory(added))
	m.tiers = append(m.tiers, 0)
	for m.mergeLast(next) {
	}
	if next.summarize(old.info.First); next.full() && !old.full() && next.mostlyGroups() {
		m.merge(next, 0)
		next.summarize(old.info.First)
	}
	m.mu.Lock()
	m.positions[b.ID] = pos
	m.mu.Unlock()
	m.current.Store(next)
	return nil
}

func withRecent(recent []*line.Batch, b line.Batch) []*line.Batch {
	if len(b.Payload) > recentBytes {
		return nil
	}
	start := len(recent)
	for size := len(b.Payload); start > 0 && len(recent)-start < recentBatches-1; start-- {
		if size += len(recent[start-1].Payload); size > recentBytes {
			break
		}
	}
	return slices.Concat(recent[start:], []*line.Batch{&b})
}

// mergeLast merges the last fanIn blocks, if they are of one tier and fit.
func (m *Memtable) mergeLast(s *snapshot) bool {
	start := len(s.blocks) - fanIn
	if start < 0 {
		return false
	}
	var sum block.Summary
	for i := start; i < len(s.blocks); i++ {
		if m.tiers[i] != m.tiers[start] {
			return false
		}
		sum.Add(&s.blocks[i].Summary)
	}
	// Sealing will merge the larger ones, and does not hold up writes meanwhile.
	if isFull(3*sum.Lines, 3*sum.Batches, 3*sum.Bytes) {
		return false
	}
	m.merge(s, start)
	return true
}

// mostlyGroups reports whether merging all the blocks could save a third of their
// bytes, as it does when lines have hundreds of fields.
func (s *snapshot) mostlyGroups() bool {
	total, largest := 0, 0
	for i := range s.blocks {
		n := s.blocks[i].memory.GroupBytes()
		total, largest = total+n, max(largest, n)
	}
	return s.info.Lines <= block.MaxLines && s.batches() <= block.MaxBatches && int64(total-largest) > s.info.Bytes/3
}

// merge merges the blocks from start on.
func (m *Memtable) merge(s *snapshot, start int) {
	views := make([]block.View, len(s.blocks)-start)
	for i := range views {
		views[i].Block = s.blocks[start+i].memory
	}
	merged, err := block.Merge(views, block.NoPause)
	if err != nil {
		panic(err) // only reading a file can fail
	}
	s.blocks = slices.Replace(s.blocks, start, len(s.blocks), inMemory(merged))
	m.tiers = append(m.tiers[:start], m.tiers[start]+1)
}

// Snapshot returns the batches added so far.
func (m *Memtable) Snapshot() Source { return m.current.Load() }

// Info sums up the batches added so far.
func (m *Memtable) Info() Info { return m.current.Load().info }

// Full reports whether it is time to write the table to a segment: with one
// more batch, it might no longer be one block. A full table still takes batches.
func (m *Memtable) Full() bool { return m.current.Load().full() }

func (s *snapshot) batches() int { return int(s.info.Last + 1 - s.info.First) }

func (s *snapshot) full() bool { return isFull(int(s.info.Lines), s.batches(), int(s.info.Bytes)) }

func isFull(lines, batches, bytes int) bool {
	return lines > block.MaxLines-line.MaxBatchLines || batches >= block.MaxBatches || bytes > block.MaxBytes*3/4
}

func (s *snapshot) Find(ref line.BatchRef) (line.Pos, error) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	if pos := s.table.positions[ref.ID]; pos <= s.info.Last {
		return pos, nil
	}
	return 0, nil
}

func (s *snapshot) Batches(positions []line.Pos) ([]*line.Batch, error) {
	return s.readBatches(positions, s.recent)
}
