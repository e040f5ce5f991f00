package backup

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// The steps of a page.
const (
	searching = iota + 1
	announcing
	writing
)

// oneBatchCluster is control and the nodes of a cluster with two shards, whose searches do not tell one batch from another.
type oneBatchCluster struct {
	shardmap.Fixed
	claims atomic.Pointer[Claims]
	// memories has each node's intents.
	memories []*intents
	// stall is the step that waits for resume. A search for the batch is made before that wait, and any other step after it.
	stall   atomic.Uint32
	stalled chan struct{}
	resume  chan struct{}

	mu      sync.Mutex
	holders []line.ShardID
}

func (c *oneBatchCluster) AskController(_ context.Context, request *msg.Admin) (*msg.AdminReply, error) {
	return c.claims.Load().Answer(request.Request, time.Now()), nil
}

type oneBatchNode struct {
	*oneBatchCluster
	slot    uint32
	intents *intents
}

func (oneBatchNode) Closed(*wire.Conn) {}

func (n oneBatchNode) Handle(c *wire.Conn, id uint64, m msg.Message) {
	wait := func(step uint32) {
		if n.stall.Load() == step {
			n.stalled <- struct{}{}
			<-n.resume
		}
	}
	go func() {
		switch m := m.(type) {
		case *msg.Export:
			if m.Intent.Page != 0 && !m.Intent.Ended {
				wait(announcing)
			}
			reply, _ := n.intents.answer(m, func(*msg.Export) (*msg.Exported, error) {
				reply := new(msg.Exported)
				if slices.Contains(n.shardsWithTheBatch(), m.Shard) {
					reply.Found = []uint32{0}
				}
				wait(searching)
				return reply, nil
			})
			_ = c.Send(id, reply) // The gateway reports a failure.
		case *msg.Write:
			wait(writing)
			n.mu.Lock()
			n.holders = append(n.holders, m.Shard)
			n.mu.Unlock()
			_ = c.Send(id, &msg.Confirm{Slot: n.slot, Known: make([]msg.Incarnation, 2)}) // The gateway reports a failure.
		}
	}()
}

func (c *oneBatchCluster) shardsWithTheBatch() []line.ShardID {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(c.holders)))
}

func startOneBatchCluster(t *testing.T) *oneBatchCluster {
	t.Helper()
	members := []shardmap.NodeID{1, 2}
	c := &oneBatchCluster{stalled: make(chan struct{}, 16), resume: make(chan struct{})}
	c.Map = &shardmap.Map{Cluster: "here", Shards: []shardmap.Shard{{ID: 0, Members: members}, {ID: 1, Members: members}}}
	c.claims.Store(new(Claims))
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for slot, id := range members {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		c.Map.Nodes = append(c.Map.Nodes, shardmap.Node{ID: id, Address: listener.Addr().String()})
		node, self := oneBatchNode{c, uint32(slot), new(intents)}, wire.NodeTarget(c.Map, id).Identity
		c.memories = append(c.memories, node.intents)
		server := &wire.Server{Lanes: map[wire.Lane]wire.Handler{wire.Control: node, wire.Ingest: node}, Self: func() wire.Identity { return self }}
		serving.Go(func() { _ = server.Serve(t.Context(), listener) }) // The gateway reports a failure.
	}
	return c
}

// expectOneCopy stalls a restore at its first requests of one step. Meanwhile the controller changes, and another backup of the batch is restored.
func expectOneCopy(t *testing.T, stall uint32, requests int, meanwhile ...func(*oneBatchCluster)) {
	t.Helper()
	c := startOneBatchCluster(t)
	g := Gateway{Maps: c, Deletes: deletes.Committer{Control: c}, Now: func(context.Context) (int64, error) { return 2, nil }}
	batch := &line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{1}}, Lines: 1, Arrival: 1}
	batch.Home = 1 - shardmap.Home(batch.ID, 2)
	data := (&page{shard: batch.Home, batches: []*line.Batch{batch}}).encode()
	restore := func(cluster string) error {
		_, err := g.write(t.Context(), transfer{Page: data, Origin: Origin{Cluster: cluster, Shards: 2}})
		return err
	}

	c.stall.Store(stall)
	first := make(chan error, 1)
	go func() { first <- restore("here") }()
	for range requests {
		select {
		case <-c.stalled:
		case err := <-first:
			t.Fatalf("the restore did not stall: %v", err)
		}
	}
	c.stall.Store(0)
	c.claims.Store(new(Claims))
	for _, fault := range meanwhile {
		fault(c)
	}
	second := restore("successor")
	close(c.resume)
	err := <-first
	if errors.Is(err, errBusy) {
		err = restore("here")
	}
	if holders := c.shardsWithTheBatch(); err != nil || second != nil || len(holders) != 1 {
		t.Errorf("the batch is on shards %v; %v; %v", holders, err, second)
	}
}

func TestAGatewayThatHasLostItsClaimLooksAgain(t *testing.T) {
	t.Parallel()
	expectOneCopy(t, searching, 4)
}

func TestAnIntentThatOutlivesItsClaimIsNotActedOn(t *testing.T) {
	t.Parallel()
	expectOneCopy(t, announcing, 2)
}

func TestAWriteThatOutlivesItsClaimMakesNoSecondCopy(t *testing.T) {
	t.Parallel()
	expectOneCopy(t, writing, 2)
}

func TestAPageStopsOnceItsClaimHasGone(t *testing.T) {
	t.Parallel()
	c := startOneBatchCluster(t)
	g := Gateway{Maps: c, Deletes: deletes.Committer{Control: c}, Now: func(context.Context) (int64, error) { return 2, nil }}
	var p page
	for i := range writesInFlight + 1 {
		p.batches = append(p.batches, &line.Batch{BatchRef: line.BatchRef{ID: line.BatchID{1, byte(i)}}, Lines: 1, Arrival: 1})
	}
	c.stall.Store(writing)
	done := make(chan error, 1)
	go func() {
		_, err := g.write(t.Context(), transfer{Page: p.encode(), Origin: Origin{Cluster: "here", Shards: 2}})
		done <- err
	}()
	sent := writesInFlight * len(c.Map.Nodes)
	for range sent {
		select {
		case <-c.stalled:
		case err := <-done:
			t.Fatalf("the restore did not stall: %v", err)
		}
	}
	c.stall.Store(0)
	c.claims.Store(new(Claims))
	time.Sleep(confirmEvery)
	close(c.resume)
	err := <-done
	c.mu.Lock()
	defer c.mu.Unlock()
	if !errors.Is(err, errBusy) || len(c.holders) != sent {
		t.Errorf("%d writes came, of which %d were on their way as the claim went; %v", len(c.holders), sent, err)
	}
}

func TestAnIntentPermitsNoWriteIfItsClaimHasGone(t *testing.T) {
	t.Parallel()
	c := startOneBatchCluster(t)
	g, writes := Gateway{Maps: c, Deletes: deletes.Committer{Control: c}}, []*msg.Write{{}}
	claimed, err := g.claim(t.Context(), c.Map, Origin{Cluster: "here", Shards: 2}, writes)
	if err != nil {
		t.Fatal(err)
	}
	c.claims.Store(new(Claims))
	pool := g.pool(wire.Control)
	defer pool.Close()
	if err := claimed.announce(t.Context(), pool, c.Map, writes); !errors.Is(err, errBusy) {
		t.Errorf("got %v, want %v", err, errBusy)
	}
}

func TestABackupFromBeforeAGrowthWaitsForAnEarlierReleasesRestoreOfIt(t *testing.T) {
	t.Parallel()
	for shards, want := range map[int]error{1: errBusy, 2: nil} {
		c := startOneBatchCluster(t)
		g, origin, write := Gateway{Deletes: deletes.Committer{Control: c}}, Origin{Cluster: "here", Shards: shards, Started: time.Unix(0, 7)}, new(msg.Write)
		c.claims.Load().Answer(pb.Append(nil, &claim{backup: "here 7", batches: write.Batch.ID[:]}), time.Now().Add(time.Hour))
		if _, err := g.claim(t.Context(), c.Map, origin, []*msg.Write{write}); !errors.Is(err, want) {
			t.Errorf("a backup of %d shards: %v", shards, err)
		}
	}
}
