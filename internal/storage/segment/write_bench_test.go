//go:build linux

package segment

import (
	"bytes"
	"flag"
	"io"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

var longPause = flag.Duration("long-pause", time.Hour, "log the stack at the end of each stretch of work that is longer than this")

// BenchmarkWrite times each stage that a line goes through on a replica, for the largest merge of each shape.
// It also reports the stretches of CPU time between two pauses, and the most heap that was live at a collection.
func BenchmarkWrite(b *testing.B) {
	intern.LeastMappedBytes = usualMappedBytes
	for _, shape := range gen.WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) {
			g, err := gen.Shard(shape)
			if err != nil {
				b.Skip(err)
			}
			batches, tables, files := largestMerge(b, g)
			var sealed []Source
			var lines int64
			for _, file := range files {
				sealed = append(sealed, openBytes(b, file))
				lines += sealed[len(sealed)-1].Info().Lines
			}
			last := memtableOf(b, 1, batches)
			b.Run("encode", func(b *testing.B) { benchmarkEncode(b, last.Info().Lines, batches) })
			b.Run("append", func(b *testing.B) {
				benchmarkStage(b, last.Info().Lines, func(func() error) (err error) {
					table := last.Next(1)
					for i := 0; i < len(batches) && err == nil; i++ {
						err = table.Add(line.Pos(i+1), batches[i])
					}
					return err
				})
			})
			b.Run("seal", func(b *testing.B) {
				benchmarkStage(b, last.Info().Lines, func(pause func() error) error { return Write(io.Discard, pause, last.Snapshot()) })
			})
			b.Run("merge", func(b *testing.B) {
				benchmarkStage(b, lines, func(pause func() error) error { return Write(io.Discard, pause, sealed...) })
			})
			b.Run("merge-with-grams", func(b *testing.B) {
				benchmarkStage(b, lines, func(pause func() error) error { return Newest.WriteWithGrams(io.Discard, pause, sealed...) })
				b.ReportMetric(float64(len(fileWithGrams(b, sealed...))-len(fileOf(b, sealed...)))/float64(lines), "more-B/line")
			})
			b.Run("check-seal", func(b *testing.B) { benchmarkDigest(b, sealed[0].Info().Lines, tables[0], sealed[0]) })
			b.Run("check-merge", func(b *testing.B) { benchmarkDigest(b, lines, segmentOf(b, sealed...)) })
			b.Run("compress", func(b *testing.B) {
				merged := segmentOf(b, sealed...)
				var dense bytes.Buffer
				benchmarkStage(b, lines, func(pause func() error) error {
					dense.Reset()
					return WriteDense(&dense, pause, merged)
				})
				b.ReportMetric(float64(merged.Info().Bytes)/float64(lines), "B/line-before")
				b.ReportMetric(float64(dense.Len())/float64(lines), "B/line-after")
			})
		})
	}
}

func benchmarkEncode(b *testing.B, lines int64, batches []*line.Batch) {
	var decoded [][]line.Record
	for _, batch := range batches {
		records, err := DecodeBatch(batch.Payload)
		if err != nil {
			b.Fatal(err)
		}
		decoded = append(decoded, records)
	}
	benchmarkStage(b, lines, func(func() error) error {
		for _, records := range decoded {
			EncodeBatch(records)
		}
		return nil
	})
}

func benchmarkDigest(b *testing.B, lines int64, sources ...Source) {
	benchmarkStage(b, lines, func(pause func() error) error {
		_, err := Digest(pause, sources...)
		return err
	})
	b.ReportMetric(float64(sources[len(sources)-1].Info().Bytes)/float64(lines), "B/line")
}

// largestMerge returns as many tables as one merge may take, their sealed files, and the batches of one more.
func largestMerge(b *testing.B, g *gen.Generator) (batches []*line.Batch, tables []Source, files [][]byte) {
	start := time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC)
	table, pos := NewMemtable(1), line.Pos(0)
	var lines, textBytes int64
	for generated := range g.Batches(start, start.Add(time.Hour)) {
		pos++
		batches = append(batches, newBatch(uint64(pos), generated.Records))
		if err := table.Add(pos, batches[len(batches)-1]); err != nil {
			b.Fatal(err)
		}
		if !table.Full() {
			continue
		}
		lines, textBytes = lines+table.Info().Lines, textBytes+table.Info().TextBytes
		if lines > MaxLines || textBytes > MaxTextBytes {
			break
		}
		tables, files = append(tables, table.Snapshot()), append(files, fileOf(b, table.Snapshot()))
		table, batches = NewMemtable(pos+1), nil
	}
	return batches, tables, files
}

func benchmarkStage(b *testing.B, lines int64, work func(pause func() error) error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	runtime.GC()
	heapBefore, mostHeap := heapAtLastCollection(), int64(0)
	var stretches []time.Duration
	start, paused := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID), time.Duration(0)
	pause := func() error {
		stretch := cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) - paused
		stretches, mostHeap = append(stretches, stretch), max(mostHeap, heapAtLastCollection()-heapBefore)
		if stretch > *longPause {
			stack := make([]byte, 4<<10)
			b.Logf("%v before %s", stretch, stack[:runtime.Stack(stack, false)])
		}
		paused = cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
		return nil
	}
	for b.Loop() {
		paused = cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
		if err := work(pause); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)-start)/float64(int64(b.N)*lines), "CPU-ns/line")
	b.ReportMetric(0, "ns/op")
	if len(stretches) > 0 {
		slices.Sort(stretches)
		b.ReportMetric(stretches[len(stretches)*99/100].Seconds()*1000, "p99-stretch-ms")
		b.ReportMetric(stretches[len(stretches)-1].Seconds()*1000, "longest-stretch-ms")
		b.ReportMetric(float64(mostHeap>>20), "live-MiB")
	}
}

func cpuTime(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // Linux has both clocks.
	return time.Duration(now.Nano())
}

func heapAtLastCollection() int64 {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
