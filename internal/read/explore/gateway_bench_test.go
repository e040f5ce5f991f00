package explore_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/httpcoding"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/explore"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// BenchmarkGateway measures a real gateway's part in the main job, on 600 shards that all reply as BenchmarkShard's one does.
// They are behind 21 connections, as relays are. Their lines get IDs of their own, and say that there are no more, so only
// values can take a second round. Each job is traced and compressed, as the page asks. It runs twice, and is timed when its replies are at hand. The CPU time includes
// reading the requests and writing those replies, which is about a third of it. It takes BenchmarkShard's flags: give it -shard-spread 600.
func BenchmarkGateway(b *testing.B) {
	fleet := &replayingFleet{b: b, shard: openShard(b, gen.Container)}
	service, mux := search.New(search.Config{Maps: shardmap.Fixed{Map: fleet.listen()}}), http.NewServeMux()
	defer service.Close()
	explore.Routes(mux, service)
	var body bytes.Buffer
	compressed := httpcoding.Compress(mux, 1)
	ask := func(job shardJob) {
		form := url.Values{
			"q": {job.text}, "from": {client.Time(time.Unix(0, job.from))}, "to": {client.Time(time.Unix(0, job.to))}, "timeout": {"1m"}, "trace": {"true"},
			"step": {fmt.Sprint(jobRange / jobSteps)}, "by": {"level"}, "names": {"100"}, "field": {"service", "host"}, "values": {fmt.Sprint(jobValues)},
		}
		body.Reset()
		request := httptest.NewRequest(http.MethodGet, "/api/v1/overview?"+form.Encode(), nil)
		request.Header.Set("Accept-Encoding", httpcoding.Zstd)
		compressed.ServeHTTP(&httptest.ResponseRecorder{Body: &body}, request)
	}
	decoder, err := zstd.NewReader(nil)
	must(b, err)
	defer decoder.Close()
	for _, job := range fleet.drawJobs(^*shardSeed, *shardWarm/4) {
		fleet.replies.Clear()
		ask(job)
	}
	defer profile(b, gen.Container)()
	var spent, took time.Duration
	var n, moved, secondRounds float64
	for jobs := fleet.drawJobs(*shardSeed, maxJobs); b.Loop(); n++ {
		fleet.replies.Clear()
		ask(jobs[int(n)%maxJobs])
		before, start := cpuTime(), time.Now()
		ask(jobs[int(n)%maxJobs])
		spent, took = spent+cpuTime()-before, took+time.Since(start)
		var last api.Trailer
		text, err := decoder.DecodeAll(body.Bytes(), nil)
		must(b, err)
		text = bytes.TrimSpace(text)
		if err := json.Unmarshal(text[bytes.LastIndexByte(text, '\n')+1:], &last); err != nil || last.Fields == nil || last.Fields.Summary.Status != api.Complete {
			b.Fatalf("%s: %v", text[max(0, len(text)-2000):], err)
		}
		stats := last.Fields.Summary.Stats
		moved += float64(stats.BytesFromShards)
		if stats.ShardRequests-stats.Hedges > *fleetShards {
			secondRounds++
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(spent.Seconds()*1000/n, "CPU-ms")
	b.ReportMetric(took.Seconds()*1000/n, "ms")
	b.ReportMetric(moved/1e6/n, "MB-in")
	b.ReportMetric(100*secondRounds/n, "%-second-round")
}

// replayingFleet is the handler of every node.
type replayingFleet struct {
	b     *testing.B
	mu    sync.Mutex // guards shard
	shard *benchShard
	// replies has the parts of the current job's replies, by replayed.
	replies sync.Map
}

// drawJobs takes its queries from lines that the shard lacks, as all shards but one do. Otherwise each of them would have every rare ID.
func (f *replayingFleet) drawJobs(seed uint64, n int) (jobs []shardJob) {
	queries, elsewhere := f.shard.lines.Queries(seed), shardEnd.Add(jobRange)
	for i := range n {
		drawn := queries.Next(elsewhere, elsewhere.Add(jobRange), strings.Fields(*shardKind)...)
		jobs = append(jobs, newShardJob(drawn.Filter.String(), shardEnd.Add(-time.Duration(n-i)**shardApart)))
	}
	return jobs
}

// replayed names a round by its number of parts, and the end of its range. The shard is fleetShards for the real one.
type replayed struct {
	shard line.ShardID
	parts int
	to    int64
}

func (f *replayingFleet) listen() *shardmap.Map {
	const nodes = 21
	m := &shardmap.Map{Version: 1}
	ctx, cancel := context.WithCancel(context.Background())
	var served sync.WaitGroup
	f.b.Cleanup(func() { cancel(); served.Wait() })
	for id := range shardmap.NodeID(nodes) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(f.b, err)
		served.Go(func() { _ = wire.Serve(ctx, listener, wire.Security{}, map[wire.Lane]wire.Handler{wire.Search: f}) })
		m.Nodes = append(m.Nodes, shardmap.Node{ID: id + 1, Name: fmt.Sprint("n", id), Address: listener.Addr().String()})
	}
	for id := range line.ShardID(*fleetShards) {
		first := shardmap.NodeID(id%nodes/3*3 + 1)
		m.Shards = append(m.Shards, shardmap.Shard{ID: id, Epoch: 1, Members: []shardmap.NodeID{first, first + 1, first + 2}})
	}
	return m
}

func (f *replayingFleet) Closed(*wire.Conn) {}

func (f *replayingFleet) Handle(c *wire.Conn, id uint64, m msg.Message) {
	switch m := m.(type) {
	case *msg.Clock:
		_ = c.Hold(id, &msg.Clock{UnixNano: time.Now().UnixNano()})
	case *msg.Several:
		_ = c.Hold(id, f.replyTo(m.Attempt, m.Parts...))
	case msg.Request:
		_ = c.Hold(id, f.replyTo(m.Asking().Attempt, m))
	}
	c.Defer(c.FlushNow)
}

func (f *replayingFleet) replyTo(attempt msg.Attempt, parts ...msg.Request) msg.Reply {
	to := int64(parts[0].Kind()) // An empty answer is followed by other questions, for its hints.
	if count, ok := parts[0].(*msg.Count); ok {
		to = count.To
	}
	own, known := f.replies.Load(replayed{attempt.Shard, len(parts), to})
	if !known {
		f.mu.Lock()
		first, known := f.replies.Load(replayed{line.ShardID(*fleetShards), len(parts), to})
		if !known {
			f.shard.lastID, f.shard.encoded = f.shard.lastID+1, nil
			first = f.shard.round(f.b, f.shard.lastID, parts...)
			f.replies.Store(replayed{line.ShardID(*fleetShards), len(parts), to}, first)
		}
		f.mu.Unlock()
		own = f.vary(slices.Clone(first.([]msg.Reply)), attempt.Shard)
		f.replies.Store(replayed{attempt.Shard, len(parts), to}, own)
	}
	return &msg.SeveralReplies{Answer: msg.Answer{Attempt: attempt}, Parts: own.([]msg.Reply)}
}

// vary gives a shard lines of its own.
func (f *replayingFleet) vary(parts []msg.Reply, shard line.ShardID) []msg.Reply {
	if lines, ok := parts[len(parts)-1].(*msg.Lines); ok {
		own := &msg.Lines{Data: slices.Clone(lines.Data), Compressed: lines.Compressed, Done: true}
		must(f.b, own.Expand())
		for data := own.Data; len(data) > 0; data = data[line.KeySize+4+int(binary.BigEndian.Uint32(data[line.KeySize:])):] {
			binary.BigEndian.PutUint16(data[line.KeySize-6:], uint16(shard))
		}
		if lines.Compressed {
			own.Compress()
		}
		parts[len(parts)-1] = own
	}
	return parts
}
