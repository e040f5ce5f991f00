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
	benchJoin  = flag.Int("join", 1, "batches, from different hosts, that are joined into one")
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
	seen, g := 0, gen.New(config)
	var batch gen.Batch
	for n := int64(0); n < (g.SlotAt(end)-g.SlotAt(benchStart))*int64(config.Senders); n++ {
		if n%int64(*benchJoin) == 0 {
			batch.Reset()
		}
		g.Append(&batch, config.Senders-1-int(n)%config.Senders, g.SlotAt(benchStart)+n/int64(config.Senders))
		if (n+1)%int64(*benchJoin) != 0 {
			continue
		}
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
	var lines, payload, disk, cached int64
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
		cache := NewCache(*benchCache)
		for next := 0; next < len(batches); {
			table := NewMemtable(line.Pos(next + 1))
			timed(&add, func() {
				for ; next < len(batches) && !table.Full(); next++ {
					must(b, table.Add(line.Pos(next+1), batches[next]))
					lines, payload = lines+int64(batches[next].Lines), payload+int64(len(batches[next].Payload))
				}
			})
			timed(&seal, func() { segments = append(segments, segmentOf(b, cache, table.Snapshot())) })
		}
		cached += cache.bytes
		timed(&merge, func() { disk += int64(len(fileOf(b, nil, segments...))) })
	}
	for unit, total := range map[string]int64{
		"encode-ns": int64(encode), "add-ns": int64(add), "seal-ns": int64(seal), "merge-ns": int64(merge), "payload-B": payload, "disk-B": disk, "cached-B": cached,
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
		if n++; s.table == nil || len(segments) == 0 && table.Info().Lines <= 40_000 {
			s.table = table.Snapshot()
		}
		for i := 0; i < len(records) && (n == 3 || s.order == ""); i++ {
			order, ok := gen.OrderIn(records[i].Message)
			if trace, traced := records[i].Field("trace_id"); ok && traced {
				s.order, s.trace = string([]byte(order)), string([]byte(trace))
			}
		}
	})
	must(b, os.WriteFile(s.path, fileOf(b, nil, append(segments, table.Snapshot())...), 0o600))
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

// BenchmarkSearch reports the CPU time of a job: the newest 8 lines, which is a
// shard's share in a large fleet, and a histogram; or else a count by a field.
//
//	cold   the cache is empty, though the system has the file
//	first  the blocks are cached, but have never been asked this
//	again  they have
//	table  first, on a memory table of about 40,000 lines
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
		{"trace-prefix", "trace_id:6b28ac4a*", ""},
		{"service-errors", "service:payments level:error", ""},
		{"phrase", `"connection reset"`, ""},
		{"host", "host:=web-17", ""},
		{"substring", "*exhaust*", ""},
		{"substring-hex", "*efaced*", ""},
		{"expression-hex", `/[0-9a-f]{3}77f/`, ""},
		{"substring-digits", "*8-412*", ""},
		{"expression", `/took 5\d\d ms/`, ""},
		{"expression-broad", `/5\d\d ms/`, ""},
		{"expression-vehicle", `/vehicle TB2\d+7 /`, ""},
		{"expression-order", `/(refund|declaration) for order \d+-41\d\d/`, ""},
		{"compare", "status:>=500", ""},
		{"all", "*", ""},
		{"errors", "level:error", ""},
		{"service", "service:payments", ""},
		{"errors-by-service", "level:error", "service"},
		{"status-by-region", "status:>=500", "region"},
		{"service-by-region", "service:payments", "region"},
		{"all-by-service", "*", "service"},
		{"all-by-region", "*", "region"},
		{"all-by-level", "*", "level"},
		{"all-by-status", "*", "status"},
	} {
		q, asked := query.MustParse(kind.query), uint64(0)
		for _, mode := range []string{"cold", "first", "again", "table"} {
			b.Run(mode+"/"+kind.name, func(b *testing.B) {
				job := func() {
					source, plan, counts := hot, NewPlan(q), Counts{By: kind.by}
					switch mode {
					case "cold":
						source = shard.open(b, NewCache(*benchCache))
					case "table":
						source = shard.table
					}
					if mode != "again" {
						asked++
						plan.key.Lo += asked
					}
					if kind.by == "" {
						counts.Step = int64(30 * time.Second)
						benchScan(b, source, plan, 8, true)
					}
					must(b, countAll(source, plan, from, to, &counts))
				}
				for i := 0; i == 0 || mode == "table" && i < 20; i++ {
					job()
				}
				start := cpuTime()
				for b.Loop() {
					job()
				}
				b.ReportMetric(float64(cpuTime()-start)/1e6/float64(b.N), "CPU-ms/job")
				b.ReportMetric(0, "ns/op")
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
