package store

import (
	"math"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBuildOrCopy reports what a replica spends on a line to build its own
// segments, against copying a peer's, and then on its first histogram.
func BenchmarkBuildOrCopy(b *testing.B) {
	const seconds = 900
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	spent, lines := map[string]time.Duration{}, 0
	timed := func(name string, fn func()) {
		before := cpuTime()
		fn()
		spent[name] += cpuTime() - before
	}
	for b.Loop() {
		var stores [2]*Store
		for i := range stores {
			var err error
			stores[i], err = NewShared(SharedConfig{Manual: true}).Open(filepath.Join(b.TempDir(), "shard"), nil)
			must(b, err)
		}
		builder, copier, n := stores[0], stores[1], 0
		for generated := range gen.New(gen.Config{Seed: 1}).Batches(start, start.Add(seconds*time.Second)) {
			batch := newBatch(n, generated.Records)
			n, lines = n+1, lines+len(generated.Records)
			timed("append", func() {
				_, _, err := builder.Append(batch)
				must(b, err)
				_, err = builder.Sync()
				must(b, err)
			})
			if len(builder.view.frozen) > 0 {
				timed("seal", func() {
					_, err := builder.seal()
					must(b, err)
				})
				timed("copy", func() {
					info, _ := builder.SegmentAfter(copier.End())
					must(b, copySegment(b, builder, copier, info, false))
				})
			}
		}
		for i, name := range []string{"builder-search", "copier-search"} {
			snap, err := stores[i].Snapshot()
			must(b, err)
			plan := segment.NewPlan(syntax.MustParse("level:error " + gen.FamousOrder).Plan)
			count := snap.Count(plan, 0, math.MaxInt64, &segment.Counts{Step: int64(30 * time.Second)})
			timed(name, func() {
				for done := false; !done; {
					done, err = count.Next()
					must(b, err)
				}
			})
			snap.Release()
			must(b, stores[i].Close())
		}
	}
	for name, total := range spent {
		b.ReportMetric(float64(total)/float64(lines), name+"-ns/line")
	}
	b.ReportMetric(0, "ns/op")
}
