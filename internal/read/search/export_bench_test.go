package search_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/httpcoding"
	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/read/search"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// BenchmarkExport measures a real gateway and the Go client, over sockets, on 600 shards whose lines cost only a copy.
// All three share the process. The lines are a container platform's, and so many shards take turns to hold them.
func BenchmarkExport(b *testing.B) {
	bodies := containerBodies(b)
	for _, atOnce := range []int{600, 20} {
		for _, c := range []exportCase{
			{name: "alone"},
			{name: "20ms", delay: 20 * time.Millisecond},
			{name: "200ms", delay: 200 * time.Millisecond},
			{name: "searches", searchEvery: time.Second / 2},
			{name: "stalls", delay: 2 * time.Millisecond, stalls: 0.01},
			{name: "remote", delay: 2 * time.Millisecond, stalls: 0.01, remote: true},
		} {
			b.Run(fmt.Sprint(atOnce, "/", c.name), func(b *testing.B) { benchmarkExport(b, &endlessFleet{c, atOnce, bodies}) })
		}
	}
}

type exportCase struct {
	name               string
	delay, searchEvery time.Duration
	// stalls is the part of the requests that take half a second longer.
	stalls float64
	// remote has the client seem to be on another machine, so that its reply is compressed.
	remote bool
}

// containerBodies returns lines of many hosts, mixed as a merge mixes them.
func containerBodies(b *testing.B) (bodies []string) {
	g, err := gen.Shard(gen.Container)
	if err != nil {
		b.Fatal(err)
	}
	rng := rand.New(rand.NewPCG(1, 2))
	for batch := range g.Batches(time.Unix(0, endlessFrom), time.Unix(20, endlessFrom)) {
		id := fmt.Sprintf("%x%x", rng.Uint64(), rng.Uint64())
		for text := range bytes.Lines(batch.AppendJSON(nil)) {
			bodies = append(bodies, fmt.Sprintf(`{"id":"%s%x",%s`, id, len(bodies), text[1:]))
		}
	}
	rng.Shuffle(len(bodies), func(i, j int) { bodies[i], bodies[j] = bodies[j], bodies[i] })
	return bodies
}

func benchmarkExport(b *testing.B, fleet *endlessFleet) {
	service, mux := search.New(search.Config{Maps: shardmap.Fixed{Map: fleet.listen(b)}}), http.NewServeMux()
	defer service.Close()
	service.Routes(mux)
	handler := httpcoding.Compress(mux, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fleet.remote {
			r.Header.Set("Forwarded", "for=unknown")
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		b.Fatal(err)
	}
	var searching sync.WaitGroup
	defer searching.Wait()
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	from, to := client.Time(time.Unix(0, endlessFrom)), client.Time(time.Unix(3600, endlessFrom))
	searching.Go(func() {
		for sleep.For(ctx, cmp.Or(fleet.searchEvery, time.Hour)) {
			if _, _, err := c.SearchAll(ctx, client.SearchRequest{From: from, To: to, Oldest: 500}); err != nil && ctx.Err() == nil {
				b.Error(err)
			}
		}
	})
	stream, err := c.Search(ctx, client.SearchRequest{From: from, To: to, Timeout: time.Hour})
	if err != nil {
		b.Fatal(err)
	}
	defer stream.Close()
	for b.Loop() {
		if !stream.Next() {
			b.Fatal(stream.Summary())
		}
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "lines/s")
}

const endlessShards, endlessBatchLines, endlessFrom = 600, 500, 1_700_000_000e9

// endlessFleet is the handler of every node. Each nanosecond has one line.
type endlessFleet struct {
	exportCase
	atOnce int
	bodies []string
}

func (f *endlessFleet) listen(b *testing.B) *shardmap.Map {
	const nodes = 30
	m := &shardmap.Map{Version: 1}
	var served sync.WaitGroup
	b.Cleanup(served.Wait)
	for id := range shardmap.NodeID(nodes) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		served.Go(func() {
			_ = wire.Serve(b.Context(), listener, wire.Security{}, map[wire.Lane]wire.Handler{wire.Search: f})
		})
		m.Nodes = append(m.Nodes, shardmap.Node{ID: id + 1, Name: fmt.Sprint("n", id), Address: listener.Addr().String()})
	}
	for id := range shardmap.NodeID(endlessShards) {
		m.Shards = append(m.Shards, shardmap.Shard{ID: line.ShardID(id), Epoch: 1, Members: []shardmap.NodeID{id%nodes + 1, (id+1)%nodes + 1, (id+2)%nodes + 1}})
	}
	return m
}

func (f *endlessFleet) Closed(*wire.Conn) {}

func (f *endlessFleet) Handle(c *wire.Conn, id uint64, m msg.Message) {
	switch m := m.(type) {
	case *msg.Clock:
		_ = c.SendNow(id, &msg.Clock{UnixNano: time.Now().UnixNano()})
	case *msg.Scan:
		delay := f.delay
		if rand.Float64() < f.stalls {
			delay += time.Second / 2
		}
		time.AfterFunc(delay, func() {
			reply := f.scan(m)
			_ = c.SendNow(id, reply)
			scratch.Free(reply.Data)
		})
	}
}

func (f *endlessFleet) scan(m *msg.Scan) *msg.Lines {
	shard := int(m.Shard)
	keyOf := func(i int) line.Key {
		batchesBefore := i/endlessBatchLines*endlessShards + shard/f.atOnce*f.atOnce
		return line.Key{Time: endlessFrom + int64(batchesBefore*endlessBatchLines+i%endlessBatchLines*f.atOnce+shard%f.atOnce), ID: line.ID{Index: 1}}
	}
	reply, lines := &msg.Lines{Answer: msg.Answer{Attempt: m.Attempt}, Data: scratch.Bytes(m.Bytes)[:0]}, 0
	for i := sort.Search(1<<30, func(i int) bool { return keyOf(i).Compare(m.Start) > 0 }); ; i++ {
		key, start := keyOf(i), len(reply.Data)
		body := f.bodies[key.Time%int64(len(f.bodies))]
		size := line.KeySize + 4 + len(body)
		reply.HeldBack = m.LeastBytes > 0 && start+size > m.LeastBytes && key.Compare(m.Horizon) > 0
		if !reply.HeldBack && start+size > m.Bytes {
			reply.NextBytes = size
		}
		if reply.HeldBack || reply.NextBytes > 0 || lines == m.Lines {
			reply.Watermark = merge.Ascending.Previous(key)
			return reply
		}
		reply.Data = append(merge.BeginLine(reply.Data, key), body...)
		merge.EndLine(reply.Data, start)
		lines++
	}
}
