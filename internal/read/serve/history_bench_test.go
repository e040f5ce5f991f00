package serve

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

var (
	historyDir      = flag.String("history-dir", "", "keep the replicas here, and reuse them; by default they are temporary")
	historyShape    = flag.String("history-shape", string(gen.Fleet), "the shape of the lines")
	historyLength   = flag.Duration("history-length", time.Hour, "how much of the workload a replica holds")
	historyReplicas = flag.Int("history-replicas", 1, "how many copies of it the node holds, each as a shard of its own")
	historyWindow   = flag.Duration("history-window", 400*time.Second, "the time that each segment stands for")
	historyKept     = flag.Duration("history-kept", 400*time.Second, "how much of that time it has lines for; less fits many days on a small disk")
)

var historyEnd = time.Date(2027, 1, 6, 12, 0, 7, 0, time.UTC)

// fillHistory gives empty stores the same segments, which it makes on every processor.
func fillHistory(b *testing.B, g *gen.Generator, stores []*store.Store) {
	windows := int(*historyLength / *historyWindow)
	made := make(chan chan []byte, runtime.GOMAXPROCS(0))
	go func() {
		defer close(made)
		for i := range windows {
			file := make(chan []byte, 1)
			made <- file
			end := historyEnd.Add(-time.Duration(windows-1-i) * *historyWindow)
			go func() { file <- makeSegment(g, line.Pos(i)<<24+1, end) }()
		}
	}()
	for file := range made {
		data := <-file
		info := must(segment.Open(bytes.NewReader(data), int64(len(data)))).Info()
		for _, st := range stores {
			im := must(st.Import(store.SegmentInfo{Bytes: info.Bytes, First: info.First, Last: info.Last}))
			must(im.Write(data))
			if err := im.Commit(); err != nil {
				b.Fatal(err)
			}
		}
	}
	for _, st := range stores {
		must(st.Sync())
	}
}

// makeSegment returns the file for the window that ends at the given time.
func makeSegment(g *gen.Generator, pos line.Pos, end time.Time) []byte {
	var tables []segment.Source
	table := segment.NewMemtable(pos)
	for batch := range historyBatches(g, end.Add(-min(*historyKept, *historyWindow)), end) {
		if table.Full() {
			tables = append(tables, table.Snapshot())
			table = segment.NewMemtable(pos)
		}
		binary.BigEndian.PutUint64(batch.ID[:], uint64(pos)*0x9e3779b97f4a7c15)
		must(0, table.Add(pos, &batch))
		pos++
	}
	var file bytes.Buffer
	must(0, segment.Write(&file, nil, append(tables, table.Snapshot())...))
	return file.Bytes()
}

// historyBatches yields the batches of a range of time, without IDs.
func historyBatches(g *gen.Generator, start, end time.Time) iter.Seq[line.Batch] {
	byTime := func(a, b line.Record) int { return cmp.Compare(a.Time, b.Time) }
	return func(yield func(line.Batch) bool) {
		for generated := range g.Batches(start, end) {
			records := generated.Records
			if len(records) == 0 {
				continue
			}
			batch := line.Batch{Lines: uint32(len(records)), Arrival: end.UnixNano(), Payload: segment.EncodeBatch(records)}
			batch.MinTime, batch.MaxTime = slices.MinFunc(records, byTime).Time, slices.MaxFunc(records, byTime).Time
			if !yield(batch) {
				return
			}
		}
	}
}

// evict drops the files of some replicas from the page cache.
func evict(dirs ...string) {
	for _, dir := range dirs {
		for _, path := range must(filepath.Glob(filepath.Join(dir, "*"))) {
			f := must(os.Open(path))
			must(0, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
			must(0, f.Close())
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
