package segment

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/gen"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

var (
	benchLines = flag.Int("lines", 1_000_000, "lines in the benchmarks' shard")
	benchShape = flag.String("shape", "fleet", "shape of generated lines")
	benchBatch = flag.Int("batch", 300, "mean lines in a batch")
	benchLog   = flag.String("log", "", "a text file to use for messages, over and over")
	benchCache = flag.Int64("cache", 512<<20, "bytes of cache")
	benchSeed  = flag.Uint64("seed", 1, "seed of generated lines")
)

var benchStart = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// benchBatches calls fn with batches of n lines in all, and returns their end.
func benchBatches(b *testing.B, n int, fn func([]line.Record)) (end time.Time) {
	config := gen.Config{Seed: *benchSeed, Shape: gen.Shape(*benchShape), Senders: max(1, 2000 / *benchBatch)}
	config.Slot = time.Duration(max(1, *benchBatch/2000)) * time.Second
	var messages [][]byte
	if *benchLog != "" {
		text, err := os.ReadFile(*benchLog)
		must(b, err)
		messages = bytes.Split(text, []byte("\n"))
	}
	end = benchStart.Add(time.Duration(n) * time.Second / 2000)
	seen := 0
	for batch := range gen.New(config).Batches(benchStart, end) {
		for i := 0; messages != nil && i < len(batch.Records); i, seen = i+1, seen+1 {
			batch.Records[i].Message, batch.Records[i].Fields = string(messages[seen%len(messages)]), nil
		}
		for rest := batch.Records; len(rest) > 0; {
			n := 0
			for size := 0; n < min(len(rest), line.MaxBatchLines) && size < line.MaxBatchBytes; n++ {
				size += rest[n].Size()
			}
			fn(rest[:n])
			rest = rest[n:]
		}
	}
	return end
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIngest reports the CPU time of each stage for one line and one copy.
func BenchmarkIngest(b *testing.B) {
	var encode, add, seal, merge time.Duration
	var lines, payload, disk int64
	timed := func(total *time.Duration, fn func()) {
		start := cpuTime()
		fn()
		*total += cpuTime() - start
	}
	for b.Loop() {
		var batches []*line.Batch
		timed(&encode, func() {
			benchBatches(b, *benchLines, func(records []line.Record) { batches = append(batches, newBatch(len(batches), records)) })
		})
		var generate time.Duration
		timed(&generate, func() { benchBatches(b, *benchLines, func([]line.Record) {}) })
		encode -= generate
		var segments []Source
		for next := 0; next < len(batches); {
			table := NewMemtable(line.Pos(next + 1))
			timed(&add, func() {
				for ; next < len(batches) && !table.Full(); next++ {
					must(b, table.Add(line.Pos(next+1), batches[next]))
					lines, payload = lines+int64(batches[next].Lines), payload+int64(len(batches[next].Payload))
				}
			})
			timed(&seal, func() { segments = append(segments, segmentOf(b, nil, table.Snapshot())) })
		}
		timed(&merge, func() { disk += int64(len(fileOf(b, segments...))) })
	}
	for unit, total := range map[string]int64{
		"encode-ns": int64(encode), "add-ns": int64(add), "seal-ns": int64(seal), "merge-ns": int64(merge), "payload-B": payload, "disk-B": disk,
	} {
		b.ReportMetric(float64(total)/float64(lines), unit+"/line")
	}
	b.ReportMetric(0, "ns/op")
}

// benchShard is a file of all the lines, and a memory table of the last ones.
type benchShard struct {
	path         string
	table        Source
	end          time.Time
	order, trace string // of one line
}

func newBenchShard(b *testing.B) *benchShard {
	s := &benchShard{path: filepath.Join(b.TempDir(), "segment")}
	var segments []Source
	table, n := NewMemtable(1), 0
	s.end = benchBatches(b, *benchLines, func(records []line.Record) {
		if table.Full() {
			segments, table = append(segments, segmentOf(b, nil, table.Snapshot())), NewMemtable(line.Pos(n+1))
		}
		must(b, table.Add(line.Pos(n+1), newBatch(n, records)))
		if n++; s.table == nil || len(segments) == 0 && table.Info().Lines <= 50_000 {
			s.table = table.Snapshot()
		}
		for i := 0; i < len(records) && (n == 3 || s.order == ""); i++ {
			order, ok := gen.OrderIn(records[i].Message)
			if trace, traced := records[i].Field("trace_id"); ok && traced {
				s.order, s.trace = string([]byte(order)), string([]byte(trace))
			}
		}
	})
	must(b, os.WriteFile(s.path, fileOf(b, append(segments, table.Snapshot())...), 0o600))
	return s
}

func (s *benchShard) open(b *testing.B, cache *Cache) Source {
	file, err := os.Open(s.path)
	must(b, err)
	b.Cleanup(func() { file.Close() })
	stat, err := file.Stat()
	must(b, err)
	segment, err := Open(file, stat.Size(), cache)
	must(b, err)
	return segment
}

func benchScan(b *testing.B, s Source, p *Plan, limit int, descending bool) (lines int) {
	scan := s.Scan(p, allKeys, descending)
	defer scan.Close()
	var record line.Record
	for lines < limit {
		step, err := scan.Next()
		if step == Found {
			lines, err = lines+1, scan.Record(&record)
		}
		if err != nil {
			b.Fatal(err)
		} else if step == Done {
			break
		}
	}
	return lines
}

// BenchmarkSearch times a search with its histogram, each time with a new plan:
// the newest 500 of a segment, cached and not, and the newest 8 of a memory table.
func BenchmarkSearch(b *testing.B) {
	shard := newBenchShard(b)
	hot := shard.open(b, NewCache(*benchCache))
	from, to := int64(0), shard.end.UnixNano()
	runtime.GC()
	for _, kind := range []struct{ name, query, by string }{
		{"busy-order", "level:error " + gen.FamousOrder, ""},
		{"rare-order", query.Quote(shard.order), ""},
		{"trace", "trace_id:" + query.Quote(shard.trace), ""},
		{"bare-trace", query.Quote(shard.trace), ""},
		{"service-errors", "service:payments level:error", ""},
		{"phrase", `"connection reset"`, ""},
		{"host", "host:=web-17", ""},
		{"substring", "*refus*", ""},
		{"substring-digits", "*8-412*", ""},
		{"expression", `/5\d\d ms/`, ""},
		{"compare", "duration_ms:>=200", ""},
		{"all", "*", ""},
		{"errors-by-host", "level:error", "host"},
		{"status-by-region", "status:>=500", "region"},
		{"service-by-level", "service:payments", "level"},
		{"all-by-level", "*", "level"},
		{"all-by-status", "*", "status"},
	} {
		q := query.MustParse(kind.query)
		for _, on := range []struct {
			name   string
			source Source
			limit  int
		}{{"hot", hot, 500}, {"cold", shard.open(b, nil), 500}, {"table", shard.table, 8}} {
			b.Run(on.name+"/"+kind.name, func(b *testing.B) {
				b.ReportAllocs()
				search := func() {
					plan, counts := NewPlan(q), Counts{By: kind.by}
					if kind.by == "" {
						counts.Step = int64(30 * time.Second)
						benchScan(b, on.source, plan, on.limit, true)
					}
					must(b, countAll(on.source, plan, from, to, &counts))
				}
				for range 3 {
					search()
				}
				for b.Loop() {
					search()
				}
			})
		}
	}
	b.Run("export", func(b *testing.B) {
		lines := 0
		for b.Loop() {
			lines += benchScan(b, shard.open(b, nil), NewPlan(query.MustParse("*")), *benchLines, false)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(lines), "ns/line")
	})
}
