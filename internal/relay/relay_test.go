package relay

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/wire"
)

// machines returns a map of that many nodes on each machine, all at one address.
func machines(addr string, sizes ...int) *shardmap.Map {
	m := new(shardmap.Map)
	for machine, size := range sizes {
		for range size {
			id := shardmap.NodeID(len(m.Nodes) + 1)
			m.Nodes = append(m.Nodes, shardmap.Node{ID: id, Name: fmt.Sprint("n", id), Machine: fmt.Sprint(machine), Address: addr})
		}
	}
	return m
}

func TestGroups(t *testing.T) {
	for _, c := range []struct{ machines, groups []int }{
		{slices.Repeat([]int{1}, 600), nil},
		{[]int{8, 8, 8}, nil},
		{[]int{9, 9, 9, 1}, []int{9, 9, 9}},
		{[]int{33, 5}, []int{5, 16, 16}},
	} {
		var sizes []int
		for _, group := range Groups(machines("a", c.machines...)) {
			sizes = append(sizes, len(group))
		}
		if slices.Sort(sizes); !slices.Equal(sizes, c.groups) {
			t.Errorf("machines of %v make groups of %v, want %v", c.machines, sizes, c.groups)
		}
	}
}

type frame struct {
	conn *wire.Conn
	id   uint64
	m    msg.Message
}

// mailbox is a wire.Handler whose messages the test takes.
type mailbox chan frame

func (b mailbox) Handle(c *wire.Conn, id uint64, m msg.Message) { b <- frame{c, id, m} }
func (mailbox) Closed(*wire.Conn)                               {}

func (b mailbox) take(t *testing.T) frame {
	t.Helper()
	select {
	case f := <-b:
		return f
	case <-time.After(time.Minute):
		t.Fatal("no message came")
		return frame{}
	}
}

func listen(t *testing.T, h wire.Handler) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var served sync.WaitGroup
	served.Go(func() { _ = wire.Serve(ctx, listener, wire.Security{}, map[wire.Lane]wire.Handler{wire.Search: h}) })
	t.Cleanup(func() { cancel(); served.Wait() })
	return listener.Addr().String()
}

func connected(l *wire.Link) *wire.Link {
	for !l.Up() {
		time.Sleep(time.Millisecond)
	}
	return l
}

func TestGatewaysGetTheirOwnRepliesOrWordOfTheLoss(t *testing.T) {
	node, relay := make(mailbox, 8), New(wire.Security{}, nil)
	t.Cleanup(relay.Close)
	relay.Follow(machines(listen(t, node), 16, 16), "n1")
	connected(relay.links[2])
	addr := listen(t, relay)

	const search = 7
	var inboxes [3]mailbox
	var links [3]*wire.Link
	var asked [3]frame
	for i := range inboxes {
		inboxes[i] = make(mailbox, 8)
		pool := wire.NewPool(wire.PoolConfig{Lane: wire.Search, Handler: inboxes[i]})
		t.Cleanup(pool.Close)
		links[i] = connected(pool.Link(addr))
		_ = links[i].Send(search, &msg.Relayed{Node: 2, Message: &msg.Scan{Query: fmt.Sprint(i)}})
		asked[i] = node.take(t)
	}
	for _, i := range []int{1, 0} {
		_ = asked[i].conn.Send(asked[i].id, &msg.Lines{Data: []byte(asked[i].m.(*msg.Scan).Query)})
		got := inboxes[i].take(t)
		if m := got.m.(*msg.Relayed); got.id != search || m.Node != 2 || string(m.Message.(*msg.Lines).Data) != fmt.Sprint(i) {
			t.Fatalf("gateway %d got %+v for search %d", i, m.Message, got.id)
		}
	}

	asked[2].conn.Close()
	if got := inboxes[2].take(t).m; *got.(*msg.RelayLost) != (msg.RelayLost{Node: 2}) {
		t.Errorf("a broken connection gave %+v", got)
	}
	_ = links[0].Send(search, &msg.Relayed{Node: 17, Message: &msg.Scan{}})
	if got := inboxes[0].take(t).m; *got.(*msg.RelayLost) != (msg.RelayLost{Node: 17}) {
		t.Errorf("a node on another machine gave %+v", got)
	}
}
