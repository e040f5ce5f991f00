package fanout

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/fakewire"
)

// timeTeller is a node that answers only for its clock, which is so many nanoseconds ahead.
type timeTeller struct {
	ahead atomic.Int64
	mute  atomic.Bool
	// pause is how long it waits before it reads its clock.
	pause   atomic.Int64
	askedAt atomic.Int64
}

func (n *timeTeller) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if _, ok := m.(*msg.Clock); ok && !n.mute.Load() {
		n.askedAt.Store(time.Now().UnixNano())
		time.Sleep(time.Duration(n.pause.Load()))
		_ = c.Send(id, &msg.Clock{UnixNano: time.Now().UnixNano() + n.ahead.Load()})
	}
}

func (*timeTeller) Closed(*wire.Conn) {}

// gatewayOf returns a gateway that has learnt the time of the nodes, each of which has its own machine. It needs a synctest bubble.
func gatewayOf(t *testing.T, nodes []timeTeller) *Cluster {
	time.Sleep(time.Second - Now()) // A bubble begins long before the fan-outs' clock does.
	network, m := fakewire.New(t), &shardmap.Map{Version: 1}
	for i := range nodes {
		id, name := shardmap.NodeID(i+1), fmt.Sprint("n", i)
		m.Nodes = append(m.Nodes, shardmap.Node{ID: id, Name: name, Address: name})
		m.Shards = append(m.Shards, shardmap.Shard{ID: line.ShardID(i), Epoch: 1, Members: []shardmap.NodeID{id}})
		network.Serve(name, &nodes[i])
	}
	c := NewCluster(shardmap.Fixed{Map: m}, wire.Security{Fake: network}, Tree{}, slog.New(slog.DiscardHandler))
	t.Cleanup(c.Close)
	<-c.clock.known
	return c
}

// A tenth of all samples of seven have four or more of the five wrong clocks.
func TestOneZonesWrongClocksNeverMoveTheTime(t *testing.T) {
	for _, wrongBy := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			nodes := make([]timeTeller, 15)
			c := gatewayOf(t, nodes)
			for i := range 5 {
				nodes[i].ahead.Store(int64(wrongBy))
			}
			random := rand.New(rand.NewPCG(1, 2))
			for polls := 0; polls < 200; {
				p := c.pollClocks(t.Context(), random)
				offset, ok := agreed(p.offsets, p.majority)
				if !ok {
					continue
				}
				if polls++; time.Duration(offset-ownOffset()).Abs() > time.Hour {
					t.Fatalf("poll %d follows the clocks that are %v off", polls, wrongBy)
				}
			}
		})
	}
}

// However long each answer takes, the middle clock must lie within the bounds of the poll.
func TestAPollBoundsTheMiddleClockThoughItsNodePauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := make([]timeTeller, 3)
		nodes[0].ahead.Store(-400 * ms)
		nodes[2].ahead.Store(400 * ms)
		c := gatewayOf(t, nodes)
		nodes[1].pause.Store(200 * ms)
		for {
			p := c.pollClocks(t.Context(), rand.New(rand.NewPCG(1, 2)))
			offset, ok := agreed(p.offsets, p.majority)
			if !ok {
				continue
			}
			b := p.bounds(offset)
			if ahead := time.Duration(offset - b.below - ownOffset()); ahead > b.slack+drift {
				t.Errorf("the middle clock is said to be at least %v ahead, to within %v", ahead, b.slack)
			}
			return
		}
	})
}

// When machines wake, every wall clock has gained on the gateway's monotonic one. The nodes may be heard again only later.
func TestTheNodesClocksAreReadAgainWhenTheGatewaysHasJumped(t *testing.T) {
	const slept = int64(48 * time.Hour)
	for name, now := range map[string]func(context.Context, *Cluster) int64{
		"a range": func(_ context.Context, c *Cluster) int64 { at, _ := c.WallClock(Now() + time.Hour); return at },
		"a line":  func(ctx context.Context, c *Cluster) int64 { at, _ := c.ArrivalTime(ctx); return at },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, nodes := wokenGateway(t, slept)
				for i := range nodes {
					nodes[i].ahead.Store(0)
				}
				defer time.AfterFunc(3*clockTimeout, func() {
					for i := range nodes {
						nodes[i].mute.Store(false)
					}
				}).Stop()
				if got := time.Unix(0, now(t.Context(), c)); time.Since(got).Abs() > time.Hour {
					t.Errorf("the time is %v", got)
				}
			})
		})
	}
}

// After a jump only the first node answers, for longer than a gateway waits for a majority.
func TestOneNodeAfterAJumpConfirmsOnlyTheOldTime(t *testing.T) {
	const slept = int64(48 * time.Hour)
	for name, test := range map[string]struct {
		ahead int64
		want  Trust
	}{"it has jumped too": {0, Alone}, "it has not": {-slept, Agreed}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, nodes := wokenGateway(t, slept)
				nodes[0].ahead.Store(test.ahead)
				nodes[0].mute.Store(false)
				at, trust := int64(0), Unchecked
				for trust == Unchecked {
					at, trust = c.WallClock(Now() + 100*time.Millisecond)
				}
				if off := time.Until(time.Unix(0, at-test.ahead)); trust != test.want || off.Abs() > time.Hour {
					t.Errorf("the time is %v off, with the trust %d", off, trust)
				}
			})
		})
	}
}

// One node is dead. After a jump the other two are 20 and 25 s ahead of the old time.
func TestClocksThatDifferALittleAfterAJumpDateLines(t *testing.T) {
	const slept = int64(20 * time.Second)
	synctest.Test(t, func(t *testing.T) {
		c, nodes := wokenGateway(t, slept)
		for i := range 2 {
			nodes[i].ahead.Store(int64(i) * int64(5*time.Second))
			nodes[i].mute.Store(false)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		if _, err := c.ArrivalTime(ctx); err != nil {
			t.Fatal(err)
		}
		before := time.Now()
		if at, _ := c.ArrivalTime(ctx); before.Sub(time.Unix(0, at)) > 10*time.Second {
			t.Error("a line is dated by the old time")
		}
		if _, trust := c.WallClock(Now()); trust == Agreed {
			t.Error("a range is taken from a guess")
		}
		nodes[2].ahead.Store(0)
		nodes[2].mute.Store(false)
		if _, trust := c.WallClock(Now() + 6*time.Minute); trust != Agreed {
			t.Errorf("with all nodes back, the trust is %d", trust)
		}
	})
}

// jumpUnheard mutes the nodes, and then has the gateway's wall clock gain on its monotonic one.
func (c *Cluster) jumpUnheard(nodes []timeTeller, by int64) {
	for i := range nodes {
		nodes[i].mute.Store(true)
	}
	for range 2 { // No answer from before is still on its way.
		for c.clock.round.Load() == nil {
			time.Sleep(time.Millisecond)
		}
		<-c.clock.round.Load().replaced
	}
	c.clock.endRound(ownOffset() - by)
}

// A question to each of 600 machines at once would hold up the searches that share the gateway's link.
func TestAPollOfManyMachinesIsSpreadOutAndStaysExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pause = 10 * time.Millisecond
		nodes := make([]timeTeller, 5*clockBurst)
		for i := range nodes {
			nodes[i].pause.Store(int64(pause + time.Duration(i%10/9)*200*time.Millisecond))
		}
		c := gatewayOf(t, nodes)
		time.Sleep(clockTimeout)
		p := c.readClocks(t.Context(), rand.New(rand.NewPCG(1, 2)), len(nodes))
		if len(p.offsets) != len(nodes) || p.slack > pause {
			t.Errorf("%d clocks were read, to within %v", len(p.offsets), p.slack)
		}
		together := map[int64]int{}
		for i := range nodes {
			together[nodes[i].askedAt.Load()]++
		}
		if most := slices.Max(slices.Collect(maps.Values(together))); most > clockBurst {
			t.Errorf("%d machines were asked at once", most)
		}
	})
}

// wokenGateway returns a gateway whose clock has jumped, and its three nodes, which it has not heard since.
func wokenGateway(t *testing.T, slept int64) (*Cluster, []timeTeller) {
	nodes := make([]timeTeller, 3)
	for i := range nodes {
		nodes[i].ahead.Store(-slept)
	}
	c := gatewayOf(t, nodes)
	c.jumpUnheard(nodes, slept)
	return c, nodes
}
