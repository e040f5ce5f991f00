package store

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

var repairHistory = flag.Duration("repair-history", 6*time.Minute, "how much of the workload the store holds in BenchmarkRepair")

// BenchmarkRepair times the ways in which batches leave merged segments: a pull of
// every batch, the fetch of a single one, and a rebuild from whole segments. One host is a year ahead.
func BenchmarkRepair(b *testing.B) {
	for _, shape := range gen.WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) {
			g, err := gen.Shard(shape)
			if err != nil {
				b.Skip(err)
			}
			s, err := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true}).Open(testDir, nil)
			must(b, err)
			var refs []line.BatchRef
			for generated := range g.Batches(workloadEnd.Add(-*repairHistory), workloadEnd) {
				if len(generated.Records) > 0 {
					refs = append(refs, appendRecords(b, s, generated.Records))
				}
			}
			must(b, s.Flush())
			settle(b, s)
			lines := float64(s.Stats().Lines)
			b.Run("pull", func(b *testing.B) {
				for b.Loop() {
					for left := refs; len(left) > 0; {
						batches, err := s.Read(left[:min(len(left), 1024)], 1<<20)
						must(b, err)
						left = left[len(batches):]
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/lines, "ns/line")
			})
			b.Run("one", func(b *testing.B) {
				for i := 0; b.Loop(); i += 101 {
					_, err := s.Read(refs[i%len(refs):][:1], 1<<20)
					must(b, err)
				}
			})
			b.Run("rebuild", func(b *testing.B) {
				for b.Loop() {
					rebuild(b, s)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/lines, "ns/line")
			})
		})
	}
}

func appendRecords(b *testing.B, s *Store, records []line.Record) line.BatchRef {
	byTime := func(a, b line.Record) int { return cmp.Compare(a.Time, b.Time) }
	batch := line.Batch{Lines: uint32(len(records)), MaxTime: slices.MaxFunc(records, byTime).Time, Payload: segment.EncodeBatch(records)}
	batch.MinTime = slices.MinFunc(records, byTime).Time
	binary.BigEndian.PutUint64(batch.ID[:], uint64(s.End()+1)*0x9e3779b97f4a7c15)
	_, _, err := s.Append(&batch)
	must(b, err)
	settle(b, s)
	return batch.BatchRef
}

// BenchmarkRebuildBesideAStrayHost copies segments of 100 batches, one of which is
// from next year. The time for each segment should not grow with their number.
func BenchmarkRebuildBesideAStrayHost(b *testing.B) {
	const batches, year = 100, 365 * 24 * time.Hour
	for _, segments := range []int{100, 400} {
		b.Run(fmt.Sprint(segments), func(b *testing.B) {
			s, err := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true}).Open(testDir, nil)
			must(b, err)
			for n := range segments * batches {
				at := workloadEnd.Add(time.Duration(n) * 10 * time.Second)
				if n%batches == 0 {
					must(b, s.Flush())
					at = at.Add(year)
				}
				_, _, err := s.Append(newBatch(n, []line.Record{{Time: at.UnixNano(), Message: "paid"}}))
				must(b, err)
			}
			must(b, s.Flush())
			for b.Loop() {
				rebuild(b, s)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*segments), "ms/segment")
		})
	}
}

func rebuild(b *testing.B, peer *Store) {
	empty := openManual(b, vfs.NewMem())
	for info, ok := peer.SegmentAfter(0); ok; info, ok = peer.SegmentAfter(info.Last) {
		must(b, copySegment(b, peer, empty, info, false))
	}
}
