package fanout

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// timeTeller is a node that answers only for its clock, which is so many nanoseconds ahead.
type timeTeller struct{ ahead atomic.Int64 }

func (n *timeTeller) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if _, ok := m.(*msg.Clock); ok {
		_ = c.Send(id, &msg.Clock{UnixNano: time.Now().UnixNano() + n.ahead.Load()})
	}
}

func (*timeTeller) Closed(*wire.Conn) {}

// gatewayOf returns a gateway that has learnt the time of the nodes, each of which has its own machine.
func gatewayOf(t *testing.T, nodes []timeTeller) *Cluster {
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	m := &shardmap.Map{Version: 1}
	for i := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		id := shardmap.NodeID(i + 1)
		m.Nodes = append(m.Nodes, shardmap.Node{ID: id, Name: fmt.Sprint("n", i), Address: listener.Addr().String()})
		m.Shards = append(m.Shards, shardmap.Shard{ID: line.ShardID(i), Epoch: 1, Members: []shardmap.NodeID{id}})
		serving.Go(func() {
			_ = wire.Serve(t.Context(), listener, wire.Security{}, map[wire.Lane]wire.Handler{wire.Search: &nodes[i]})
		})
	}
	c := NewCluster(shardmap.Fixed{Map: m}, wire.Security{}, Tree{}, slog.New(slog.DiscardHandler))
	t.Cleanup(c.Close)
	<-c.clock.known
	return c
}

// A tenth of all samples of seven have four or more of the five wrong clocks.
func TestOneZonesWrongClocksNeverMoveTheTime(t *testing.T) {
	for _, wrongBy := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		nodes := make([]timeTeller, 15)
		c := gatewayOf(t, nodes)
		for i := range 5 {
			nodes[i].ahead.Store(int64(wrongBy))
		}
		random := rand.New(rand.NewPCG(1, 2))
		for polls := 0; polls < 200; {
			p := c.pollClocks(t.Context(), random)
			offset, ok := agreed(p.offsets, p.majority)
			if !ok { // On a busy machine, nodes may answer too late.
				continue
			}
			if polls++; time.Duration(offset-ownOffset()).Abs() > time.Hour {
				t.Fatalf("poll %d follows the clocks that are %v off", polls, wrongBy)
			}
		}
	}
}

// When a machine wakes, every wall clock has gained on the gateway's monotonic one.
func TestTheNodesClocksAreReadAgainWhenTheGatewaysHasJumped(t *testing.T) {
	const slept = 48 * time.Hour
	for name, now := range map[string]func(*Cluster) int64{
		"a range": func(c *Cluster) int64 { at, _ := c.WallClock(Now() + time.Hour); return at },
		"a line":  func(c *Cluster) int64 { at, _ := c.ArrivalTime(t.Context()); return at },
	} {
		c := gatewayAheadBy(slept)
		c.clock.stepped = make(chan struct{}, 1)
		c.clock.endRound(ownOffset() - int64(slept))
		go func() {
			select {
			case <-c.clock.stepped:
				c.clock.offset.Store(ownOffset())
				c.clock.endRound(ownOffset())
			case <-t.Context().Done():
			}
		}()
		if got := time.Unix(0, now(c)); time.Since(got).Abs() > time.Hour {
			t.Errorf("the time of %s is %v", name, got)
		}
	}
}
