package store

import (
	"fmt"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// BenchmarkMaskedCount counts one segment of 600,000 lines with new queries, while none, one or half of its batches are masked.
func BenchmarkMaskedCount(b *testing.B) {
	const batches, lines = 2000, 300
	table := segment.NewMemtable(1)
	for n := range batches {
		records := make([]line.Record, lines)
		for i := range records {
			records[i] = testRecords(n*lines + i)[0]
		}
		must(b, table.Add(line.Pos(n+1), newBatch(n, records)))
	}
	s, err := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true}).Open(testDir, nil)
	must(b, err)
	f, err := s.writeSegment(func() {}, recipeOf(table.Snapshot()))
	must(b, err)
	for _, masked := range []int{0, 1, batches / 2} {
		var list []segment.MaskedBatch
		for i := range masked {
			list = append(list, segment.MaskedBatch{Pos: line.Pos(2*i + 1), Lines: lines})
		}
		for _, remembered := range []bool{true, false} {
			b.Run(fmt.Sprintf("masked=%d/remembered=%t", masked, remembered), func(b *testing.B) {
				mask := (*segment.Mask)(nil).With(list...)
				for b.Loop() {
					if !remembered {
						mask = (*segment.Mask)(nil).With(list...)
					}
					c := f.source.Count(segment.NewPlan(syntax.MustParse("failed").Plan).Masking(mask), 0, 1<<40, &segment.Counts{By: "level"})
					for done := false; !done; {
						done, err = c.Next()
						must(b, err)
					}
				}
			})
		}
	}
}
