package store

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
)

var (
	workloadDir     = flag.String("workload-dir", "", "keep the workload's stores here, and reuse them; by default they are temporary")
	workloadHistory = flag.Duration("workload-history", 35*time.Minute, "how much of the workload a store holds")
	workloadRange   = flag.Duration("workload-range", 30*time.Minute, "the range of each job")
	workloadDense   = flag.Bool("workload-dense", false, "make the segments of a new store dense, as those over a day old are")
	workloadLines   = flag.Int("workload-lines", 500, "the lines that each job reads")
	workloadPage    = flag.Bool("workload-page", false, "also list the fields, and count by service and by host, as the page does")
	workloadStats   = flag.String("workload-stats", "", "time this query's stats stage, in place of the main job")
	workloadCache   = flag.Int("workload-cache", 256, "the MiB of the cache of pages")
	workloadQuery   = flag.String("workload-query", "", "ask this in every job, as if it were new each time")
	workloadReceipt = flag.Bool("workload-receipts", false, "store a receipt beside each batch, as requests with keys do")
	workloadSeed    = flag.Uint64("workload-seed", 1, "draws the queries")
	workloadSlow    = flag.Duration("workload-slow", time.Hour, "log each job that takes more CPU than this")
)

var workloadEnd = time.Date(2027, 1, 6, 12, 0, 7, 0, time.UTC)

// BenchmarkWorkload times the main job on one shard of each shape, for each kind
// of query: the newest lines, and a histogram of 60 steps by level. Each job has
// a new plan, so it finds nothing worked out. It reports the process's CPU time.
//
//	go test ./internal/storage/store -run '^$' -bench Workload/untidy -benchtime 40x -workload-dir /tmp/workload
func BenchmarkWorkload(b *testing.B) {
	for _, shape := range gen.WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) {
			g, err := gen.Shard(shape)
			if err != nil {
				b.Skip(err)
			}
			shared := NewShared(SharedConfig{Manual: true, CacheBytes: *workloadCache << 20})
			defer shared.Close()
			s, err := shared.Open(filepath.Join(cmp.Or(*workloadDir, b.TempDir()), string(shape)), nil)
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			if s.End() == 0 {
				load(b, s, g)
			}
			if *workloadStats != "" {
				b.Run("stats", func(b *testing.B) { benchmarkStats(b, s) })
				return
			}
			for _, kind := range gen.QueryKinds() {
				b.Run(kind, func(b *testing.B) { benchmarkJobs(b, s, g, kind) })
			}
		})
	}
}

// load fills an empty store, and prints what each stage takes for a line.
func load(b *testing.B, s *Store, g *gen.Generator) {
	spent := map[string]time.Duration{}
	timed := func(stage string, work func() (bool, error)) {
		start := cpuTime()
		for more := true; more; {
			var err error
			more, err = work()
			if err != nil {
				b.Fatal(err)
			}
		}
		spent[stage] += cpuTime() - start
	}
	var wireBytes int
	for generated := range g.Batches(workloadEnd.Add(-*workloadHistory), workloadEnd) {
		records := generated.Records
		if len(records) == 0 {
			continue
		}
		byTime := func(a, b line.Record) int { return cmp.Compare(a.Time, b.Time) }
		batch := line.Batch{Lines: uint32(len(records)), MaxTime: slices.MaxFunc(records, byTime).Time, Arrival: workloadEnd.UnixNano()}
		batch.MinTime = slices.MinFunc(records, byTime).Time
		binary.BigEndian.PutUint64(batch.ID[:], uint64(s.End()+1)*0x9e3779b97f4a7c15)
		timed("encode", func() (bool, error) {
			batch.Payload = segment.EncodeBatch(records)
			return false, nil
		})
		wireBytes += len(batch.Payload)
		timed("append", func() (bool, error) {
			if *workloadReceipt {
				receipt := newReceipt(int(s.End()), batch.MinTime)
				receipt.Arrival = batch.Arrival
				_, _, err := s.Append(receipt)
				must(b, err)
			}
			_, _, err := s.Append(&batch)
			return false, err
		})
		if s.End()%16 == 0 {
			timed("log", func() (bool, error) {
				_, err := s.Sync()
				return false, err
			})
		}
		if len(s.view.frozen) > 0 {
			timed("seal", s.sealStep)
			timed("merge", s.mergeStep)
		}
	}
	timed("seal", s.sealStep)
	for _, f := range s.view.files {
		if *workloadDense {
			timed("compress", func() (bool, error) {
				_, err := s.replaceRun([]*file{f}, denseFormOf(f))
				return false, err
			})
		}
	}
	stats := s.Stats()
	fmt.Printf("%s: %d segments; a line takes", b.Name(), stats.Segments)
	for _, stage := range []string{"encode", "append", "log", "seal", "merge", "compress"} {
		fmt.Printf(" %.2f CPU-µs to %s,", float64(spent[stage].Nanoseconds())/1000/float64(stats.Lines), stage)
	}
	largest := slices.MaxFunc(s.view.files, func(a, b *file) int { return cmp.Compare(a.info.Lines, b.info.Lines) })
	fmt.Printf(" %d B in a payload and %.1f B in a segment of %d\n", int64(wireBytes)/stats.Lines, float64(largest.bytes)/float64(largest.info.Lines), largest.info.Lines)
}

func benchmarkJobs(b *testing.B, s *Store, g *gen.Generator, kind string) {
	snap, err := s.Snapshot()
	if err != nil {
		b.Fatal(err)
	}
	defer snap.Release()
	snap.Restrict(segment.Only(line.DefaultDataset))
	queries, from := g.Queries(*workloadSeed), workloadEnd.Add(-*workloadRange)
	var jobs []time.Duration
	var total, reading time.Duration
	callsBefore, bytesBefore := reads()
	for b.Loop() {
		text := cmp.Or(*workloadQuery, queries.OfKind(kind, from, workloadEnd).Filter.String())
		start := cpuTime()
		plan := segment.NewPlan(syntax.MustParse(text).Plan)
		count := func(by string, step time.Duration) {
			finish(b, snap.Count(plan, from.UnixNano(), workloadEnd.UnixNano(), &segment.Counts{Step: int64(step), By: by}))
		}
		count("level", *workloadRange/60)
		if *workloadPage {
			count("service", 0)
			count("host", 0)
			finish(b, snap.Fields(from.UnixNano(), workloadEnd.UnixNano(), nil, nameset.New(1000, "")))
		}
		counted := cpuTime()
		found := readNewest(b, snap.Scan(plan, segment.Range{After: line.FirstKey(from.UnixNano()), Before: line.FirstKey(workloadEnd.UnixNano())}, true))
		took := cpuTime() - start
		jobs, total, reading = append(jobs, took), total+took, reading+start+took-counted
		if took > *workloadSlow {
			b.Logf("%v, of which %v to count; %d lines: %.200s", took, counted-start, found, text)
		}
	}
	calls, bytes := reads()
	b.ReportMetric(float64(calls-callsBefore)/float64(len(jobs)), "reads")
	b.ReportMetric(float64(bytes-bytesBefore)/1e6/float64(len(jobs)), "MB")
	slices.Sort(jobs)
	milliseconds := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
	b.ReportMetric(milliseconds(total)/float64(len(jobs)), "mean-CPU-ms")
	b.ReportMetric(milliseconds(reading)/float64(len(jobs)), "for-lines-CPU-ms")
	b.ReportMetric(milliseconds(jobs[len(jobs)-1]), "worst-CPU-ms")
	b.ReportMetric(0, "ns/op")
}

func benchmarkStats(b *testing.B, s *Store) {
	snap, err := s.Snapshot()
	if err != nil {
		b.Fatal(err)
	}
	defer snap.Release()
	q := syntax.MustParse(*workloadStats)
	stats, err := agg.NewPlan(q.Plan)
	if err != nil {
		b.Fatal(err)
	}
	var lines uint64
	start := cpuTime()
	for b.Loop() {
		counts := segment.Counts{Stats: stats, Cells: stats.NewTable()}
		finish(b, snap.Count(segment.NewPlan(q.Plan), workloadEnd.Add(-*workloadRange).UnixNano(), workloadEnd.UnixNano(), &counts))
		lines += counts.Lines
	}
	b.ReportMetric(float64((cpuTime()-start).Nanoseconds())/float64(lines), "CPU-ns/line")
	b.ReportMetric(float64(lines)/float64(b.N), "lines")
}

// reads returns how many system calls the process has read with, and how many bytes, or zeros if Linux does not say.
func reads() (calls, bytes int64) {
	var written int64
	text, _ := os.ReadFile("/proc/self/io")
	_, _ = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d\nsyscr: %d", &bytes, &written, &calls)
	return calls, bytes
}

func finish(b testing.TB, counter segment.Counter) {
	defer counter.Close()
	for done := false; !done; {
		var err error
		done, err = counter.Next()
		if err != nil {
			b.Fatal(err)
		}
	}
}

func readNewest(b *testing.B, scanner segment.Scanner) (found int) {
	defer scanner.Close()
	var record line.Record
	for found < *workloadLines {
		scanner.Expect(*workloadLines - found)
		step, err := scanner.Next()
		if err == nil && step == segment.Found {
			found++
			err = scanner.Record(&record)
		}
		if err != nil {
			b.Fatal(err)
		}
		if step == segment.Done {
			break
		}
	}
	return found
}
