package serve

import (
	"context"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/store"
)

var backgroundLines = flag.Int("background-lines", 60_000, "the lines a second that are written beside the jobs")

// BenchmarkBackground reports how far each kind of background work reaches into the waits of one shard's jobs.
// The jobs arrive at random and all cost the same, so a long wait is the background's doing. That is
// made far more frequent than on a node in use, so that half a minute meets all of its stages.
//
//	taskset -c 0,1 go test ./internal/read/serve -run '^$' -bench Background -benchtime 30s -history-length 34m -history-rate 500
func BenchmarkBackground(b *testing.B) {
	n := newHistoryNode(b)
	b.Run("none", func(b *testing.B) { n.benchmarkBeside(b, func(context.Context) {}) })
	b.Run("ingest", func(b *testing.B) {
		batches := slices.Collect(historyBatches(n.lines, historyEnd.Add(-*historyWindow), historyEnd))
		shared := store.NewShared(store.SharedConfig{})
		defer shared.Close()
		st := must(shared.Open(b.TempDir(), nil))
		defer st.Close()
		n.benchmarkBeside(b, func(ctx context.Context) { reportTail(b, "write-", writeSteadily(ctx, st, batches)) })
	})
	b.Run("scrub", func(b *testing.B) { n.benchmarkBeside(b, eachSecond(func() { must(0, n.stores[0].Scrub()) })) })
	b.Run("collector", func(b *testing.B) { n.benchmarkBeside(b, eachSecond(runtime.GC)) })
}

func eachSecond(work func()) func(context.Context) {
	return func(ctx context.Context) {
		for sleep.For(ctx, time.Second) {
			work()
		}
	}
}

// writeSteadily writes the batches again and again, and returns how long each commit took, with its appends.
func writeSteadily(ctx context.Context, st *store.Store, batches []line.Batch) (waits []time.Duration) {
	due, written := time.Now(), 0
	for sleep.For(ctx, max(time.Until(due), time.Microsecond)) {
		start := time.Now()
		for ; due.Before(start); written++ {
			batch := batches[written%len(batches)]
			binary.BigEndian.PutUint64(batch.ID[:], rand.Uint64())
			_, _, err := st.Append(&batch)
			must(0, err)
			due = due.Add(time.Duration(batch.Lines) * time.Second / time.Duration(*backgroundLines))
		}
		must(st.Sync())
		waits = append(waits, time.Since(start))
	}
	return waits
}

func (n *historyNode) benchmarkBeside(b *testing.B, background func(context.Context)) {
	job := func(text string) { n.job(text, 30*time.Minute, time.Minute) }
	const text = "level:error 490-6724"
	for range 200 {
		job(n.renew(text))
	}
	ctx, stop := context.WithCancel(b.Context())
	var running sync.WaitGroup
	var mu sync.Mutex
	var waits []time.Duration
	running.Go(func() { background(ctx) })
	timer := os.NewFile(uintptr(must(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK))), "timer")
	defer timer.Close()
	for due := time.Now(); b.Loop(); {
		due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(*historyRate)))
		start, text := due, n.renew(text)
		awaitAsASocketWould(timer, start)
		running.Go(func() {
			job(text)
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(start))
		})
	}
	stop()
	running.Wait()
	reportTail(b, "", waits)
}

// awaitAsASocketWould sleeps on one of the system's timers. The runtime notices its own at other moments than it does a request.
func awaitAsASocketWould(timer *os.File, until time.Time) {
	wait := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(time.Until(until))))}
	must(0, must(timer.SyscallConn()).Control(func(fd uintptr) { must(0, unix.TimerfdSettime(int(fd), 0, &wait, nil)) }))
	must(timer.Read(make([]byte, 8)))
}

func reportTail(b *testing.B, prefix string, waits []time.Duration) {
	slices.Sort(waits)
	for name, share := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "worst": 1} {
		b.ReportMetric(waits[int(share*float64(len(waits)-1))].Seconds()*1000, prefix+name+"-ms")
	}
	b.ReportMetric(0, "ns/op")
}
