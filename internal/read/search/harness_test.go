package search

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/relay"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// base is when the tests' lines were written.
var base = time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)

// fatal is what the harness needs of a *testing.T or a *rapid.T.
type fatal interface {
	Helper()
	Fatal(...any)
	Fatalf(string, ...any)
	Cleanup(func())
}

// barrier stands in for a replica's barrier. It passes by calling pass.
type barrier func(node int, shard line.ShardID, pass func(replica.Verdict))

// rig is a gateway and three machines of nodes in one process, over real sockets. The
// nodes share one store a shard, and the test plays their barriers.
//
// A test that waits out a deadline runs onFakeClock. On the real one, a busy
// machine can starve its healthy shards for long enough to be given up too.
type rig struct {
	t       fatal
	service *Service
	url     string
	client  *http.Client
	stores  []*store.Store
	barrier atomic.Pointer[barrier]
	kill    []func()
	relays  []*relay.Relay
	servers []*serve.Server
	// onStores runs whatever opens or writes the stores.
	onStores func(func())

	// cluster, if set, is the parameter of every request that has none of its own.
	cluster string

	batches uint64
	lines   []line.Line // each saved line once
}

type rigNode struct {
	*rig
	node int
}

func (n rigNode) Read(shard line.ShardID, _ []*msg.Ask, _ time.Duration, _ func(*store.Store), done func(*store.Store, replica.Verdict)) {
	pass := func(v replica.Verdict) { done(n.stores[shard], v) }
	if b := n.barrier.Load(); b != nil {
		(*b)(n.node, shard, pass)
	} else {
		pass(replica.Verdict{})
	}
}

type rigConfig struct {
	shards     int
	perMachine int    // nodes; 0 means 1
	machine    string // if set, every node claims it
	clusterID  string
	stall      serve.Stall
	spare      func() bool
	config     Config
	wrap       func(wire.Handler) wire.Handler
	jobs       func(msg.Request, *store.Snapshot, replica.LogMapping, query.Pause) serve.Job
	editMap    func(*shardmap.Map)
	cacheBytes int
	sealLines  int64
	// firstNodeMetrics, if set, gets that node's.
	firstNodeMetrics prometheus.Registerer
	// cellBytes and pagerBytes, if set, bound the memory of statistics on a node and on the gateway.
	cellBytes, pagerBytes int
	bubble                *bubble // set by onFakeClock
}

func newRig(t fatal, c rigConfig) *rig {
	per := max(1, c.perMachine)
	r := &rig{t: t, kill: make([]func(), 3*per), onStores: func(f func()) { f() }}
	var security wire.Security
	if c.bubble != nil {
		security.Fake, r.onStores = c.bubble.network, c.bubble.outside
	}
	var host *store.Shared
	r.onStores(func() {
		host = store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true, SealLines: cmp.Or(c.sealLines, 2000), CacheBytes: c.cacheBytes})
	})
	t.Cleanup(host.Close)
	m := &shardmap.Map{Cluster: c.clusterID, Version: 1, ClusterVersion: shardmap.SupportedClusterVersion}
	for i := range c.shards {
		var st *store.Store
		var err error
		r.onStores(func() { st, err = host.Open(fmt.Sprint("/shard", i), nil) })
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { st.Close() })
		r.stores = append(r.stores, st)
		first := shardmap.NodeID(i/3%per*3 + 1)
		m.Shards = append(m.Shards, shardmap.Shard{ID: line.ShardID(i), Epoch: 1, Members: []shardmap.NodeID{first, first + 1, first + 2}})
	}
	firstPort := clustertest.Ports(t, len(r.kill)) // A killed node is still dialled, so no other test may get its port.
	for i := range r.kill {
		address := clustertest.Address(firstPort + i)
		m.Nodes = append(m.Nodes, shardmap.Node{
			ID: shardmap.NodeID(i + 1), Name: fmt.Sprint("n", i), Machine: cmp.Or(c.machine, fmt.Sprint("m", i%3)), Address: address,
		})
		config := serve.Config{Replicas: rigNode{r, i}, Stall: c.stall, Spare: c.spare, Jobs: c.jobs, CellBytes: c.cellBytes}
		r.relays = append(r.relays, relay.New(security, nil))
		r.relays[i].SectorSize = c.config.Tree.SectorSize
		config.Relay = r.relays[i]
		t.Cleanup(r.relays[i].Close)
		if i == 0 {
			config.Metrics = c.firstNodeMetrics
		}
		server := serve.New(config)
		r.servers = append(r.servers, server)
		handler := wire.Handler(server)
		if c.wrap != nil {
			handler = c.wrap(handler)
		}
		var stop func()
		if c.bubble != nil {
			stop = c.bubble.network.Serve(address, handler)
		} else {
			stop = serveNode(t, address, wire.Identity{Cluster: c.clusterID, Node: shardmap.NodeID(i + 1)}, handler)
		}
		r.kill[i] = sync.OnceFunc(func() { stop(); server.Close() })
		t.Cleanup(r.kill[i])
	}
	if c.editMap != nil {
		c.editMap(m)
	}
	for i, relay := range r.relays {
		relay.Follow(m, m.Nodes[i].Name)
	}
	c.config.PlainName = normal.PlainName
	c.config.Maps = shardmap.Fixed{Map: m}
	c.config.Security = security
	r.service = New(c.config)
	r.service.sums = r.service.newSums(c.pagerBytes)
	t.Cleanup(r.service.Close)
	mux := http.NewServeMux()
	r.service.Routes(mux)
	if c.bubble != nil {
		r.url, r.client = "http://gateway", serveOverPipes(t, mux)
		return r
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	r.url, r.client = server.URL, http.DefaultClient
	return r
}

func serveNode(t fatal, address string, self wire.Identity, handler wire.Handler) (stop func()) {
	server := wire.Server{Lanes: map[wire.Lane]wire.Handler{wire.Search: handler}}
	if self.Cluster != "" {
		server.Self = func() wire.Identity { return self }
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var served sync.WaitGroup
	served.Go(func() { _ = server.Serve(ctx, listener) })
	return func() { cancel(); served.Wait() }
}

func (r *rig) setBarrier(b barrier) { r.barrier.Store(&b) }

// save stores one batch on each of the shards. It is diverted wherever that is not home.
func (r *rig) save(records []line.Record, home int, shards ...int) line.Batch {
	r.batches++
	b := line.Batch{Lines: uint32(len(records)), Home: line.ShardID(home), Payload: segment.EncodeBatch(records)}
	binary.LittleEndian.PutUint64(b.ID[:], r.batches*0x9e3779b97f4a7c15)
	b.MinTime, b.MaxTime = records[0].Time, records[0].Time
	for i, record := range records {
		b.MinTime, b.MaxTime = min(b.MinTime, record.Time), max(b.MaxTime, record.Time)
		r.lines = append(r.lines, line.Line{ID: line.ID{Batch: b.ID, Index: uint32(i)}, Record: record})
	}
	for _, shard := range shards {
		r.store(b, shard)
	}
	return b
}

// store puts a copy of a batch on a shard.
func (r *rig) store(b line.Batch, shard int) {
	st := r.stores[shard]
	b.Diverted = line.ShardID(shard) != b.Home
	var err error
	r.onStores(func() {
		_, _, err = st.Append(&b)
		if err == nil {
			_, err = st.Sync()
		}
		for worked := true; worked && err == nil; {
			worked, err = st.Step()
		}
	})
	if err != nil {
		r.t.Fatal(err)
	}
}

// fill gives each shard that many lines, a millisecond apart, mixed evenly.
func (r *rig) fill(perShard int, message string) {
	for shard := range r.stores {
		var records []line.Record
		for i := range perShard {
			records = append(records, line.Record{Time: at(i*len(r.stores) + shard), Message: message})
		}
		for chunk := range slices.Chunk(records, max(1, min(1000, line.MaxBatchBytes/len(message)))) {
			r.save(chunk, shard, shard)
		}
	}
}

func at(milliseconds int) int64 {
	return base.Add(time.Duration(milliseconds) * time.Millisecond).UnixNano()
}

// matches is the plain filter and sort that every answer is held to.
func (r *rig) matches(q string, from, to int64) (lines []line.Line) {
	parsed := syntax.MustParse(q)
	for _, l := range r.lines {
		if l.Time >= from && l.Time < to && parsed.Match(&l.Record) {
			lines = append(lines, l)
		}
	}
	slices.SortFunc(lines, func(a, b line.Line) int { return a.Key().Compare(b.Key()) })
	return lines
}

func (r *rig) allIDs() []string { return wantIDs(r.matches("*", at(0), at(1e9))) }

func wantIDs(lines []line.Line) (ids []string) {
	for _, l := range lines {
		ids = append(ids, l.ID.String())
	}
	return ids
}

func gotIDs(lines []api.Line) (ids []string) {
	for _, l := range lines {
		ids = append(ids, l.ID)
	}
	return ids
}

func rfc(unixNano int64) string { return time.Unix(0, unixNano).UTC().Format(time.RFC3339Nano) }

// open takes names and values in turn. The range covers every line, and the
// timeout is long, unless they are given.
func (r *rig) open(endpoint string, params ...any) *http.Response {
	r.t.Helper()
	form := url.Values{"from": {rfc(at(0))}, "to": {rfc(at(1e9))}, "timeout": {"10m"}}
	if r.cluster != "" {
		form.Set("cluster", r.cluster)
	}
	for i := 0; i < len(params); i += 2 {
		form.Set(params[i].(string), fmt.Sprint(params[i+1]))
	}
	response, err := r.client.Get(r.url + "/api/v1/" + endpoint + "?" + form.Encode())
	if err != nil {
		r.t.Fatal(err)
	}
	return response
}

func (r *rig) get(endpoint string, params ...any) (status int, body []byte) {
	r.t.Helper()
	response := r.open(endpoint, params...)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		r.t.Fatal(err)
	}
	return response.StatusCode, body
}

func (r *rig) search(params ...any) ([]api.Line, api.Summary) {
	r.t.Helper()
	_, body := r.get("search", params...)
	return r.parse(body)
}

func (r *rig) parse(body []byte) (lines []api.Line, summary api.Summary) {
	r.t.Helper()
	records := bytes.Split(bytes.TrimSuffix(body, []byte("\n")), []byte("\n"))
	lines = make([]api.Line, len(records)-1)
	for i := range lines {
		if err := json.Unmarshal(records[i], &lines[i]); err != nil || lines[i].ID == "" {
			r.t.Fatalf("%q is not a line: %v", records[i], err)
		}
	}
	var trailer api.Trailer
	if err := json.Unmarshal(records[len(lines)], &trailer); err != nil || trailer.Summary == nil {
		r.t.Fatalf("%.300q is not a summary: %v", records[len(lines)], err)
	}
	if r.checkSummary(trailer.Summary); trailer.Summary.Lines != int64(len(lines)) {
		r.t.Fatalf("%d lines came, and the summary says %d", len(lines), trailer.Summary.Lines)
	}
	return lines, *trailer.Summary
}

func (r *rig) count(params ...any) (c api.Count) {
	r.t.Helper()
	status, body := r.get("count", params...)
	if err := json.Unmarshal(body, &c); err != nil || status != http.StatusOK {
		r.t.Fatalf("%d %.300q: %v", status, body, err)
	}
	r.checkSummary(&c.Summary)
	return c
}

func (r *rig) checkSummary(s *api.Summary) {
	r.t.Helper()
	if len(s.Clusters) > 0 {
		r.checkClusters(s)
		return
	}
	named := slices.Concat(s.Answered, missingShards(*s))
	slices.Sort(named)
	if len(named) != len(r.stores) || len(slices.Compact(named)) != len(r.stores) || (s.Status == api.Complete) != (len(s.Missing) == 0) {
		r.t.Fatalf("the summary does not add up: %+v", s)
	}
}

func missingShards(s api.Summary) (shards []int) {
	for _, m := range s.Missing {
		shards = append(shards, m.Shard)
	}
	return shards
}

// eventually waits for a condition that another goroutine brings about.
func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never saw that " + what)
		}
	}
}

// A pool of firstCountBytes has room for only the first replies to a count. A page of cells takes pageBytes at most.
const firstCountBytes, pageBytes = 4 << 20, 1 << 20
