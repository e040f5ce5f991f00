package explore_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// BenchmarkProcessors measures how a node's capacity grows with its processors. It keeps as many first rounds
// of BenchmarkShard's jobs waiting as admission would, all from one connection. Give it at least 2,000 jobs for each processor.
//
//	GOMAXPROCS=8 go test ./internal/read/explore -run '^$' -bench Processors/container -benchtime 16000x -shard-dir /tmp/shard -mutexprofile /tmp/mutex.prof
func BenchmarkProcessors(b *testing.B) {
	gosched.PreferHugePages(600 << 20) // as a node does
	go gosched.TouchAhead(b.Context())
	defer gosched.SetHeadroom(192<<20, 0)()
	for _, shape := range gen.WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) { benchmarkProcessors(b, shape) })
	}
}

func benchmarkProcessors(b *testing.B, shape gen.Shape) {
	const waitingEach, warmJobs, expected = 64, 3000, time.Millisecond
	s := openShard(b, shape)
	s.teachValues(b)
	s.run(b, newShardJob("*", shardEnd))
	places := make(chan struct{}, waitingEach*runtime.GOMAXPROCS(0))
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	conn := wire.AcceptFake(s.server, func(_ uint64, m msg.Message) {
		switch m := m.(type) {
		case *msg.SeveralReplies:
			buffer := buffers.Get().(*[]byte)
			*buffer = pb.Append((*buffer)[:0], m)
			buffers.Put(buffer)
			<-places
		case *msg.ReadRefused:
			b.Error(m.Reason)
			<-places
		}
	})
	ask := func(jobs []shardJob) {
		for _, job := range jobs {
			places <- struct{}{}
			s.lastID++
			conn.Deliver(s.lastID, &msg.Several{Ask: msg.Ask{Budget: 5 * time.Second, Datasets: line.DefaultDataset, Expected: expected}, Parts: s.firstRound(job)})
		}
	}
	drain := func() {
		for range cap(places) {
			places <- struct{}{}
		}
		for range cap(places) {
			<-places
		}
	}
	jobs := s.drawJobsApart(*shardSeed, warmJobs+b.N, 100*time.Microsecond, shardEnd)
	ask(jobs[:warmJobs])
	drain()
	defer profile(b, shape)()
	b.ResetTimer()
	before := cpuTime()
	ask(jobs[warmJobs:])
	drain()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
	b.ReportMetric((cpuTime()-before).Seconds()*1000/float64(b.N), "CPU-ms")
	b.ReportMetric((cpuTime()-before).Seconds()/b.Elapsed().Seconds(), "cores")
}
