package serve

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
)

var historyRate = flag.Int("history-rate", 50, "jobs a second, in the mixes")

// BenchmarkHistory times jobs over all of a long history, on one node, from their
// requests to their last replies. A job is the newest 500 lines and a histogram, of every shard.
//
//	GOMAXPROCS=2 go test ./internal/read/serve -run '^$' -bench History -benchtime 10x -history-length 24h -history-dir /tmp/day
func BenchmarkHistory(b *testing.B) {
	n := newHistoryNode(b)
	b.Run("open", n.benchmarkOpen)
	for _, cache := range []string{"warm", "cold"} {
		for _, kind := range gen.QueryKinds() {
			b.Run(cache+"/"+kind, func(b *testing.B) { n.benchmarkKind(b, kind, cache == "cold") })
		}
	}
	for _, kind := range []string{"none", gen.Pasted, "expression"} {
		b.Run("beside/"+kind, func(b *testing.B) { n.benchmarkMix(b, kind) })
	}
}

// historyNode is a server with replicas on the real disk, and a gateway's connection to it.
type historyNode struct {
	lines   *gen.Generator
	host    *store.Shared
	dirs    []string
	stores  []*store.Store
	conn    wire.FakeConn
	reading sync.Mutex // A connection delivers one message at a time.
	renewed int
	lastID  atomic.Uint64
	waiting sync.Map // This has a function for each search, which takes its replies.
}

func newHistoryNode(b *testing.B) *historyNode {
	lines, err := gen.Shard(gen.Shape(*historyShape))
	if err != nil {
		b.Skip(err)
	}
	n := &historyNode{lines: lines, host: store.NewShared(store.SharedConfig{Manual: true, CacheBytes: store.CacheBytes()})}
	dir := cmp.Or(*historyDir, b.TempDir())
	for i := range *historyReplicas {
		n.dirs = append(n.dirs, filepath.Join(dir, fmt.Sprint(i)))
	}
	n.open()
	if n.stores[0].End() == 0 {
		fillHistory(b, lines, n.stores)
	}
	server := New(Config{Replicas: n})
	n.conn = wire.AcceptFake(server, func(id uint64, m msg.Message) {
		take, _ := n.waiting.Load(id)
		take.(func(msg.Message))(m)
	})
	b.Cleanup(func() {
		server.Close()
		n.close()
		n.host.Close()
	})
	return n
}

func (n *historyNode) open() {
	n.stores = make([]*store.Store, len(n.dirs))
	var opening sync.WaitGroup
	for i, dir := range n.dirs {
		opening.Go(func() { n.stores[i] = must(n.host.Open(dir, nil)) })
	}
	opening.Wait()
}

func (n *historyNode) close() {
	for _, st := range n.stores {
		must(0, st.Close())
	}
}

func (n *historyNode) Read(shard line.ShardID, _ []*msg.Ask, _ time.Duration, _ func(*store.Store), done func(*store.Store, replica.Verdict)) {
	done(n.stores[shard], replica.Verdict{})
}

// rounds sends a request, and again for as long as last reports false. It reports whether all were answered.
func (n *historyNode) rounds(request msg.Request, last func(msg.Message) bool) (answered bool) {
	id, ended := n.lastID.Add(1), make(chan bool, 1)
	n.waiting.Store(id, func(reply msg.Message) {
		switch reply.(type) {
		case *msg.Working:
		case *msg.ReadRefused:
			close(ended)
		default:
			ended <- last(reply)
		}
	})
	for done := false; !done; {
		n.reading.Lock()
		n.conn.Deliver(id, request)
		n.reading.Unlock()
		done, answered = <-ended
		if !answered {
			return false
		}
	}
	return true
}

// job runs one job on every shard, and reports whether it was complete.
func (n *historyNode) job(text string, length, budget time.Duration) bool {
	from, to := historyEnd.Add(-length).UnixNano(), historyEnd.UnixNano()
	var missed atomic.Bool
	var requests sync.WaitGroup
	send := func(request msg.Request, last func(msg.Message) bool) {
		requests.Go(func() { missed.CompareAndSwap(false, !n.rounds(request, last)) })
	}
	for shard := range n.stores {
		ask := msg.Ask{Attempt: msg.Attempt{Shard: line.ShardID(shard)}, Budget: budget, Datasets: line.DefaultDataset}
		scan := &msg.Scan{Ask: ask, Plan: syntax.MustEncode(text), Start: line.FirstKey(to), End: line.FirstKey(from), Descending: true, Lines: 500, Bytes: 4 << 20}
		send(scan, func(reply msg.Message) bool {
			lines := reply.(*msg.Lines)
			scan.Start = lines.Watermark
			scan.Lines -= bytes.Count(lines.Data, []byte("}\n"))
			return lines.Done || scan.Lines <= 0
		})
		count := &msg.Count{Ask: ask, Plan: syntax.MustEncode(text), From: from, To: to, Step: int64(length / 48), By: "level", Bytes: 1 << 20}
		send(count, func(msg.Message) bool { return true })
	}
	requests.Wait()
	return !missed.Load()
}

// query returns a new query, which is drawn from a time that has lines.
func (n *historyNode) query(queries *gen.Queries, kind string) string {
	return queries.OfKind(kind, historyEnd.Add(-min(*historyKept, *historyWindow)), historyEnd).Filter.String()
}

// renew adds a term that rules out no line, so that the query is new to the node, which remembers the matches of recent ones.
func (n *historyNode) renew(text string) string {
	n.renewed++
	return fmt.Sprintf("%s NOT absent%d:*", text, n.renewed)
}

func (n *historyNode) benchmarkOpen(b *testing.B) {
	var waits []time.Duration
	for b.Loop() {
		n.close()
		evict(n.dirs...)
		start := time.Now()
		n.open()
		waits = append(waits, time.Since(start))
	}
	reportWaits(b, waits)
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	stats := n.stores[0].Stats()
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(stats.Segments), "segments")
	b.ReportMetric(float64(stats.Lines), "lines")
}

func (n *historyNode) benchmarkKind(b *testing.B, kind string, cold bool) {
	queries := n.lines.Queries(1)
	var waits []time.Duration
	var cpu time.Duration
	var diskBytes int64
	for b.Loop() {
		text := n.query(queries, kind)
		if cold {
			evict(n.dirs...)
		} else {
			n.job(text, *historyLength, time.Minute)
		}
		start := time.Now()
		cpuBefore, diskBefore := usage()
		if !n.job(n.renew(text), *historyLength, time.Minute) {
			b.Fatalf("%s was refused", text)
		}
		waits = append(waits, time.Since(start))
		cpuAfter, diskAfter := usage()
		cpu += cpuAfter - cpuBefore
		diskBytes += diskAfter - diskBefore
	}
	reportWaits(b, waits)
	b.ReportMetric(cpu.Seconds()*1000/float64(len(waits)), "CPU-ms")
	b.ReportMetric(float64(diskBytes)/1e6/float64(len(waits)), "disk-MB")
}

// benchmarkMix reports the waits of 30-minute jobs, in an open loop in which
// one job in five is of the given kind, over the whole history. Each pass is one job.
func (n *historyNode) benchmarkMix(b *testing.B, kind string) {
	queries, random := n.lines.Queries(2), rand.New(rand.NewPCG(1, 2))
	var mu sync.Mutex
	var waits []time.Duration
	var long, complete atomic.Int32
	var jobs sync.WaitGroup
	for due := time.Now(); b.Loop(); {
		due = due.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(*historyRate)))
		start, isLong := due, random.IntN(5) == 0
		text := n.query(queries, gen.Pasted)
		if isLong && kind != "none" {
			text = n.query(queries, kind)
			long.Add(1)
		}
		text = n.renew(text)
		time.Sleep(time.Until(start))
		jobs.Go(func() {
			switch {
			case !isLong:
				n.job(text, 30*time.Minute, 2*time.Second)
				mu.Lock()
				defer mu.Unlock()
				waits = append(waits, time.Since(start))
			case kind != "none" && n.job(text, *historyLength, 2*time.Second):
				complete.Add(1)
			}
		})
	}
	jobs.Wait()
	reportWaits(b, waits)
	b.ReportMetric(float64(long.Load()), "long-jobs")
	b.ReportMetric(float64(complete.Load()), "long-complete")
}

func reportWaits(b *testing.B, waits []time.Duration) {
	slices.Sort(waits)
	for _, percent := range []int{50, 90, 99} {
		if len(waits) > 0 {
			b.ReportMetric(waits[len(waits)*percent/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percent))
		}
	}
	b.ReportMetric(0, "ns/op")
}

// usage returns the process's CPU time, and how much it has read from the disk.
func usage() (cpu time.Duration, diskBytes int64) {
	var u syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Inblock * 512
}
