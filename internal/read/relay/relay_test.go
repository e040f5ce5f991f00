package relay

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// zones returns a map with that many nodes in each zone, all at one address.
func zones(addr string, sizes ...int) *shardmap.Map {
	m := new(shardmap.Map)
	for zone, size := range sizes {
		for range size {
			id := shardmap.NodeID(len(m.Nodes) + 1)
			m.Nodes = append(m.Nodes, shardmap.Node{ID: id, Name: fmt.Sprint("n", id), Zone: fmt.Sprint(zone), Address: addr})
		}
	}
	return m
}

func TestSectorsAreEvenAndLieWithinZones(t *testing.T) {
	for _, c := range []struct {
		zones                                  []int
		perMachine, sectors, smallest, largest int
	}{
		{[]int{200, 200, 200}, 1, 21, 28, 29},
		{[]int{1000}, 1, 25, 40, 40},
		{[]int{32, 32, 32}, 1, 9, 10, 11},
		{[]int{10, 10, 10}, 1, 30, 1, 1},
		{[]int{10, 10, 10}, 5, 6, 5, 5},
		{[]int{40, 1}, 4, 6, 1, 8},
		{[]int{9, 9, 9}, 3, 27, 1, 1},
	} {
		var sizes []int
		m := zones("a", c.zones...)
		for i := range m.Nodes {
			m.Nodes[i].Machine = fmt.Sprint(i / c.perMachine)
		}
		for _, sector := range Sectors(m, 0) {
			sizes = append(sizes, len(sector))
			if slices.ContainsFunc(sector, func(n *shardmap.Node) bool { return n.Zone != sector[0].Zone }) {
				t.Errorf("zones of %v: a sector spans two", c.zones)
			}
		}
		if len(sizes) != c.sectors || slices.Min(sizes) != c.smallest || slices.Max(sizes) != c.largest {
			t.Errorf("zones of %v make sectors of %v", c.zones, sizes)
		}
	}
}

func TestRepliesWaitForCompanyButNotForALateOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		sent := make(chan time.Duration, 8)
		b := bundle{send: func() { sent <- time.Since(start) }}
		for awaited := 29; awaited > 0; awaited-- { // One reply never comes.
			if b.add(awaited, fewSearches+1, 0) {
				t.Fatalf("the bundle left with %d replies awaited", awaited)
			}
			time.Sleep(190 * time.Microsecond)
		}
		time.Sleep(time.Second)
		last := 27*190*time.Microsecond + shortLinger
		if len(sent) != 2 || <-sent != longLinger || <-sent != last {
			t.Errorf("want two bundles, at %v and %v", longLinger, last)
		}
		b.add(1, 1, 0)
		if !b.add(0, 1, 0) {
			t.Error("a search's last reply waited")
		}
		time.Sleep(time.Second)
		if len(sent) != 0 {
			t.Error("the timer outlived its bundle")
		}
	})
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
	relay.Follow(zones(listen(t, node), 48, 48), "n1")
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
		links[i] = connected(pool.Link(wire.Target{Address: addr}))
		_ = links[i].Send(search, &msg.Relayed{Node: 2, Message: &msg.Scan{Plan: query.Encoded(fmt.Sprint(i))}})
		asked[i] = node.take(t)
	}
	for _, i := range []int{1, 0} {
		// No release knows this kind of reply.
		_ = asked[i].conn.Send(asked[i].id, &msg.Opaque{Of: 255, Body: []byte(string(asked[i].m.(*msg.Scan).Plan))})
		got := inboxes[i].take(t)
		if m := got.m.(*msg.Relayed); got.id != search || m.Node != 2 || string(m.Message.(*msg.Opaque).Body) != fmt.Sprint(i) || m.Message.Kind() != 255 {
			t.Fatalf("gateway %d got %+v for search %d", i, m.Message, got.id)
		}
	}

	asked[2].conn.Close()
	if got := inboxes[2].take(t).m; *got.(*msg.RelayLost) != (msg.RelayLost{Node: 2}) {
		t.Errorf("a broken connection gave %+v", got)
	}
	_ = links[0].Send(search, &msg.Relayed{Node: 17, Message: &msg.Scan{}})
	if got := inboxes[0].take(t).m; *got.(*msg.RelayLost) != (msg.RelayLost{Node: 17}) {
		t.Errorf("a node in another sector gave %+v", got)
	}
}

func TestRepliesThatAPausedGatewayHasNoRoomForAreRefused(t *testing.T) {
	const scans = 12
	node, relay := make(mailbox, scans), New(wire.Security{}, nil)
	t.Cleanup(relay.Close)
	relay.Follow(zones(listen(t, node), 48, 48), "n1")
	connected(relay.links[2])
	paused := make(mailbox)
	pool := wire.NewPool(wire.PoolConfig{Lane: wire.Search, Handler: paused, Timeout: time.Minute})
	link := connected(pool.Link(wire.Target{Address: listen(t, relay)}))
	t.Cleanup(pool.Close)
	for serial := range uint32(scans) {
		attempt := msg.Attempt{Serial: serial}
		_ = link.Send(1, &msg.Relayed{Node: 2, Message: &msg.Scan{Ask: msg.Ask{Attempt: attempt}}})
		asked := node.take(t)
		_ = asked.conn.Send(asked.id, &msg.Lines{Answer: msg.Answer{Attempt: attempt}, Data: make([]byte, 12<<20)})
		for !relay.idle(relay.links[2].Conn()) {
			time.Sleep(time.Millisecond)
		}
	}
	refused := 0
	for serial := range uint32(scans) {
		reply, _ := paused.take(t).m.(*msg.Relayed).Message.(*msg.Opaque).Open()
		if got := reply.(msg.Reply).Answering().Serial; got != serial {
			t.Fatalf("reply %d is to attempt %d", serial, got)
		}
		if _, ok := reply.(*msg.ReadRefused); ok {
			refused++
		}
	}
	if refused == 0 || refused > scans-4 {
		t.Errorf("%d replies were refused", refused)
	}
}
