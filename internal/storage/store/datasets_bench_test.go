package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// BenchmarkDatasets reads a segment of 600,000 lines in 2,000 batches, with a new query each time. Each dataset has 4 field names of its own.
func BenchmarkDatasets(b *testing.B) {
	const batches, lines = 2000, 300
	for _, c := range []struct{ stored, read, receipts int }{{1, 1, 0}, {1, 1, 1}, {50, 50, 0}, {50, 25, 0}, {50, 1, 0}} {
		names := []string{line.DefaultDataset}
		for len(names) < c.stored {
			names = append(names, fmt.Sprint("team", len(names)))
		}
		table := segment.NewMemtable(1)
		for n := range batches {
			records := make([]line.Record, lines)
			for i := range records {
				records[i] = testRecords(n*lines + i)[0]
				for f := range 4 {
					records[i].Fields = append(records[i].Fields, line.Field{Name: fmt.Sprint("f", n%50, "_", f), Value: fmt.Sprint(i % 7)})
				}
			}
			batch := newBatch(n, records)
			batch.Dataset = line.DatasetNamed(names[n%c.stored])
			for range c.receipts {
				must(b, table.Add(table.Snapshot().Info().Last+1, newReceipt(batches+n, batch.MinTime)))
			}
			must(b, table.Add(table.Snapshot().Info().Last+1, batch))
		}
		s := openManual(b, vfs.NewMem())
		f, err := s.writeSegment(func() {}, recipeOf(table.Snapshot()))
		must(b, err)
		s.mu.Lock()
		s.setView([]*file{f}, nil)
		s.startTable(f.info.Last + 1)
		s.mu.Unlock()
		n, err := s.Snapshot()
		must(b, err)
		n.Restrict(segment.Only(line.ListDatasets(names[:c.read]...)))
		plan := func() *segment.Plan { return segment.NewPlan(syntax.MustParse("failed").Plan) }
		prefix := fmt.Sprintf("%dof%d/receipts=%d/", c.read, c.stored, c.receipts)
		b.Run(prefix+"count", func(b *testing.B) {
			for b.Loop() {
				finish(b, n.Count(plan(), 0, 1<<40, &segment.Counts{By: "level"}))
			}
		})
		b.Run(prefix+"all", func(b *testing.B) {
			for b.Loop() {
				finish(b, n.Count(segment.NewPlan(syntax.MustParse("*").Plan), 0, 1<<40, &segment.Counts{Step: 10_000, By: "level"}))
			}
		})
		b.Run(prefix+"page", func(b *testing.B) {
			for b.Loop() {
				readPage(b, n.Scan(plan(), everything, true))
			}
		})
		b.Run(prefix+"names", func(b *testing.B) {
			for b.Loop() {
				s.names = segment.NameCache{}
				finish(b, n.Fields(0, 1<<40, nil, nameset.New(1000, "")))
			}
		})
		n.Release()
	}
}

func readPage(b *testing.B, scanner segment.Scanner) {
	const lines = 500
	defer scanner.Close()
	var record line.Record
	for left := lines; left > 0; {
		scanner.Expect(left)
		step, err := scanner.Next()
		must(b, err)
		if step == segment.Found {
			_, err := scanner.Dataset()
			must(b, errors.Join(err, scanner.Record(&record)))
			left--
		}
	}
}
