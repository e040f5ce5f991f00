package explore_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/read/explore"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

var (
	daysDir    = flag.String("days-dir", "", "a -history-dir of BenchmarkHistory, whose name is that of its shape")
	daysLength = flag.Duration("days-length", 6*time.Hour, "how much the replica holds, and a long job covers")
	daysDisk   = flag.String("days-disk", "", "a file of several GB; with it, long jobs are cold")
	daysAbsent = flag.Duration("days-ahead", 0, "draw queries from lines that are so much later, whose IDs the replica lacks")
	daysDense  = flag.String("days-dense", "dense", "ends the names of the dense copies, which are kept for later runs")
	daysJobs   = flag.Int("days-jobs", 10, "the jobs of each kind")
	daysFor    = flag.Duration("days-for", 20*time.Second, "the length of a mix")
	daysShare  = flag.Float64("days-share", 0.2, "the share of long jobs in a mix")
	daysRate   = flag.Float64("days-rate", 50, "jobs a second, in a mix")
)

type daysShard struct {
	*benchShard
	fs      *repeatedFS
	shared  *store.Shared
	server  *serve.Server
	reading sync.Mutex
	waiting sync.Map
	ids     atomic.Uint64
	moves   int
	// answers sums a hash of every cell, to compare two programs by.
	answers, rounds atomic.Uint64
}

// BenchmarkDays times the whole page over hours or days of one shard among 600.
func BenchmarkDays(b *testing.B) {
	if *daysDir == "" {
		b.Skip("it needs -days-dir")
	}
	shape := gen.Shape(filepath.Base(*daysDir))
	lines, err := gen.Shard(shape)
	must(b, err)
	s := &daysShard{benchShard: &benchShard{lines: lines, replies: make(chan msg.Reply, 1)}, fs: &repeatedFS{FS: vfs.OS}}
	if *daysDisk != "" {
		disk, err := vfs.OS.Open(*daysDisk)
		must(b, err)
		s.fs.disk = disk.(triedFile)
		s.fs.diskBytes, _ = disk.Size()
		s.fs.disk.AdviseRandom()
	}
	dir, log := b.TempDir(), s.fs.repeat(b, *daysDir, *daysLength)
	must(b, os.WriteFile(filepath.Join(dir, "log"), log, 0o600))
	s.shared = store.NewShared(store.SharedConfig{FS: s.fs, Manual: true, CacheBytes: *shardCache << 20})
	s.store, err = s.shared.Open(dir, nil)
	must(b, err)
	must(b, s.store.Damage())
	s.ids.Store(1 << 32)
	s.restartServer(b)
	defer func() { s.server.Close() }()
	b.Run("open", func(b *testing.B) { s.benchmarkOpen(b, log) })
	b.Run("kinds", func(b *testing.B) {
		defer profile(b, shape)()
		for _, kind := range gen.QueryKinds() {
			if *shardKind == "" || strings.Contains(*shardKind, kind) {
				s.benchmarkKind(b, kind)
			}
		}
		fmt.Printf("answers %x\n", s.answers.Load())
	})
	b.Run("mix", func(b *testing.B) { s.benchmarkMix(b, shape) })
}

// restartServer forgets the matches of earlier queries.
func (s *daysShard) restartServer(b *testing.B) {
	if s.server != nil {
		s.server.Close()
	}
	s.server = serve.New(serve.Config{Replicas: s, Jobs: explore.Job})
	s.conn = wire.AcceptFake(s.server, func(id uint64, m msg.Message) {
		waiter, ok := s.waiting.Load(id)
		if !ok {
			s.receive(id, m)
			return
		}
		switch m := m.(type) {
		case *msg.SeveralReplies:
			waiter.(chan []byte) <- pb.Append(nil, m)
		case *msg.ReadRefused:
			waiter.(chan []byte) <- nil
		}
	})
	s.teachValues(b)
}

// page runs a job over a range, and reports whether it was complete. Any goroutine may call it.
func (s *daysShard) page(b *testing.B, text string, end time.Time, length, budget time.Duration) bool {
	job, id, replied, deadline := newShardJob(text, end), s.ids.Add(1), make(chan []byte, 1), time.Now().Add(budget)
	job.from = job.to - int64(length)
	s.waiting.Store(id, replied)
	parts := s.firstRound(job)
	parts[0].(*msg.Count).Step = int64(length / jobSteps)
	for len(parts) > 0 {
		s.rounds.Add(1)
		s.reading.Lock()
		s.conn.Deliver(id, &msg.Several{Ask: msg.Ask{Budget: max(time.Until(deadline), 1), Datasets: line.DefaultDataset}, Parts: parts})
		s.reading.Unlock()
		var encoded []byte
		select {
		case encoded = <-replied:
		case <-time.After(time.Until(deadline)):
		}
		if encoded == nil {
			return false
		}
		var replies msg.SeveralReplies
		must(b, pb.Decode(encoded, &replies))
		var next []msg.Request
		for i, reply := range replies.Parts {
			switch reply := reply.(type) {
			case *msg.Counts:
				s.answers.Add(xxh3.HashString(fmt.Sprintf("%d %x", reply.Total, reply.Packed)))
				must(b, reply.Table.Rows(new([]msg.Cell), func(value []byte, _ bool, cells []msg.Cell) {
					if reply.MaxUndercount > 0 || parts[i].(*msg.Count).Only != nil {
						return // Which of some equal values are listed varies.
					}
					for _, c := range cells {
						s.answers.Add(xxh3.HashSeed(value, uint64(c.Step)) * c.Count)
					}
				}))
				if reply.MaxUndercount > 0 {
					next = append(next, askAgain(b, parts[i].(*msg.Count), reply))
				}
			case *msg.ReadRefused:
				next = append(next, parts[i])
			}
		}
		parts = next
	}
	return true
}

func (s *daysShard) benchmarkKind(b *testing.B, kind string) {
	queries := s.lines.Queries(*shardSeed)
	var first, again []time.Duration
	var cpu time.Duration
	var reads, bytesRead int64
	asked := map[string]bool{}
	for range *daysJobs {
		text := queries.OfKind(kind, shardEnd.Add(*daysAbsent-jobRange), shardEnd.Add(*daysAbsent)).Filter.String()
		// A range that ends now has moved on since the last long job, so the node has not listed its names.
		end := shardEnd.Add(-time.Duration(s.moves%7) * 31 * time.Second)
		if asked[text] {
			continue
		}
		asked[text] = true
		s.moves++
		if *daysDisk != "" {
			evict(b, *daysDisk)
			s.fs.cold.Store(true)
		}
		s.fs.reads.Store(0)
		s.fs.bytesRead.Store(0)
		start, before := time.Now(), cpuTime()
		if !s.page(b, text, end.Add(-time.Second/2), *daysLength, time.Minute) {
			b.Fatalf("%s was refused", text)
		}
		first, cpu = append(first, time.Since(start)), cpu+cpuTime()-before
		reads, bytesRead = reads+s.fs.reads.Load(), bytesRead+s.fs.bytesRead.Load()
		if time.Since(start) > *shardSlow {
			fmt.Printf("  %v: %.150s\n", time.Since(start), text)
		}
		if *daysDisk == "" && *shardProfile == "" {
			start = time.Now()
			s.page(b, text, end, *daysLength, time.Minute)
			again = append(again, time.Since(start))
		}
	}
	n := int64(len(first))
	fmt.Printf("%-15s n %2d  new %6.1f worst %6.1f  again %6.1f worst %6.1f  CPU %6.1f  reads %6d  MB %5d\n", kind, n,
		percentile(first, 50), percentile(first, 100), percentile(again, 50), percentile(again, 100), cpu.Seconds()*1000/float64(n), reads/n, bytesRead/n/1e6)
}

func percentile(waits []time.Duration, percent int) float64 {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[min(len(waits)*percent/100, len(waits)-1)].Seconds() * 1000
}

// shortCost runs half-hour jobs one after another, and returns the CPU and the reads of each.
func (s *daysShard) shortCost(b *testing.B, seed uint64, n int) string {
	jobs := s.drawJobs(seed, n)
	s.fs.reads.Store(0)
	before := cpuTime()
	for _, job := range jobs {
		s.run(b, job)
	}
	return fmt.Sprintf("%v %d reads", (cpuTime()-before)/time.Duration(n), s.fs.reads.Load()/int64(n))
}

func (s *daysShard) benchmarkMix(b *testing.B, shape gen.Shape) {
	s.shortCost(b, 100, *shardWarm)
	alone := s.shortCost(b, 101, 200)
	queries, random := s.lines.Queries(*shardSeed), rand.New(rand.NewPCG(*shardSeed, 2))
	type drawn struct {
		text        string
		due, length time.Duration
	}
	var all []drawn
	for due := time.Duration(0); due < *daysFor; due += time.Duration(random.ExpFloat64() * float64(time.Second) / *daysRate) {
		length := jobRange
		if random.Float64() < *daysShare {
			length = *daysLength
		}
		all = append(all, drawn{queries.Next(shardEnd.Add(-jobRange), shardEnd).Filter.String(), due, length})
	}
	var mu sync.Mutex
	var jobs sync.WaitGroup
	waits, missed := map[time.Duration][]time.Duration{}, 0
	stop, began, before := profile(b, shape), time.Now(), cpuTime()
	for _, job := range all {
		time.Sleep(job.due - time.Since(began))
		jobs.Go(func() {
			complete := s.page(b, job.text, shardEnd.Add(job.due-*daysFor), job.length, 2*time.Second)
			mu.Lock()
			defer mu.Unlock()
			wait := time.Since(began) - job.due
			if !complete {
				missed, wait = missed+1, 2*time.Second
			}
			if wait > *shardSlow {
				fmt.Printf("  %v over %v: %.150s\n", wait, job.length, job.text)
			}
			waits[job.length] = append(waits[job.length], wait)
		})
	}
	jobs.Wait()
	stop()
	short, long := waits[jobRange], waits[*daysLength]
	fmt.Printf("%s short p50 %.1f p99 %.1f; long (%d) p50 %.0f p90 %.0f p99 %.0f; missed %d; cores %.2f; cache %d MB; short before %s, after %s\n", shape,
		percentile(short, 50), percentile(short, 99), len(long), percentile(long, 50), percentile(long, 90), percentile(long, 99), missed,
		(cpuTime()-before).Seconds()/daysFor.Seconds(), s.shared.CachedBytes()>>20, alone, s.shortCost(b, 102, 200))
}

// benchmarkOpen opens three replicas of real files, which have holes in place of all but their directories.
func (s *daysShard) benchmarkOpen(b *testing.B, log []byte) {
	root := b.TempDir()
	for replica := range 3 {
		dir := filepath.Join(root, fmt.Sprint(replica))
		must(b, os.Mkdir(dir, 0o700))
		must(b, os.WriteFile(filepath.Join(dir, "log"), log, 0o600))
		for name, f := range s.fs.files {
			file, err := os.Create(filepath.Join(dir, name))
			must(b, err)
			_, err = file.WriteAt(f.tail, f.tailAt)
			must(b, err)
			must(b, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
			must(b, file.Close())
		}
	}
	heap := func() int64 {
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	time.Sleep(time.Second)
	evict(b, filepath.Join(root, "*", "*"))
	shared, stores := store.NewShared(store.SharedConfig{Manual: true}), make([]*store.Store, 3)
	var opening sync.WaitGroup
	before, start := heap(), time.Now()
	for i := range stores {
		opening.Go(func() { stores[i], _ = shared.Open(filepath.Join(root, fmt.Sprint(i)), nil) })
	}
	opening.Wait()
	took, cpu := time.Since(start), cpuTime()
	grown := heap() - before
	cpu = cpuTime() - cpu
	files, _ := os.ReadDir("/proc/self/fd")
	fmt.Printf("open %v, heap %d MB, a collection %v, %d files, %+v\n", took, grown/1e6, cpu, len(files), stores[0].Stats())
	for _, st := range stores {
		must(b, st.Damage())
		must(b, st.Close())
	}
}
