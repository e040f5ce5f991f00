package store

import (
	"cmp"
	"flag"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

var workloadPatterns = flag.String("workload-patterns", "*", "the query whose patterns are counted")

// BenchmarkPatterns times a count by template on one shard of each shape, with and without a trend of 30 steps, and a histogram
// of 60 steps by level. The first count of a process reads the messages that are stored as text, and the later ones find their templates.
func BenchmarkPatterns(b *testing.B) {
	for _, shape := range gen.WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) {
			g, err := gen.Shard(shape)
			if err != nil {
				b.Skip(err)
			}
			shared := NewShared(SharedConfig{Manual: true})
			defer shared.Close()
			s, err := shared.Open(filepath.Join(cmp.Or(*workloadDir, b.TempDir()), string(shape)), nil)
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			if s.End() == 0 {
				load(b, s, g)
			}
			benchmarkPatterns(b, s)
		})
	}
}

func benchmarkPatterns(b *testing.B, s *Store) {
	snap, err := s.Snapshot()
	if err != nil {
		b.Fatal(err)
	}
	defer snap.Release()
	timed := func(counts *segment.Counts) float64 {
		start := cpuTime()
		finish(b, snap.Count(segment.NewPlan(syntax.MustParse(*workloadPatterns).Plan), workloadEnd.Add(-*workloadRange).UnixNano(), workloadEnd.UnixNano(), counts))
		return float64(cpuTime()-start) / float64(time.Millisecond)
	}
	var templates int
	byTemplate := func(step time.Duration) float64 {
		counts := &segment.TemplateCounts{TemplateQuestion: segment.TemplateQuestion{Width: 31}}
		took := timed(&segment.Counts{Step: int64(step), Templates: counts})
		templates = len(counts.Rows)
		return took
	}
	first := byTemplate(0)
	var histogram, plain, trend float64
	for b.Loop() {
		histogram += timed(&segment.Counts{Step: int64(*workloadRange / 60), By: "level"})
		plain += byTemplate(0)
		trend += byTemplate(*workloadRange / 30)
	}
	b.ReportMetric(histogram/float64(b.N), "histogram-CPU-ms")
	b.ReportMetric(first, "first-CPU-ms")
	b.ReportMetric(plain/float64(b.N), "again-CPU-ms")
	b.ReportMetric(trend/float64(b.N), "trend-CPU-ms")
	b.ReportMetric(float64(templates), "templates")
	b.ReportMetric(0, "ns/op")
}
