package sim

import (
	"flag"
	"slices"
	"testing/synctest"

	"github.com/shardlight/shardlight/internal/read/relay"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

var alwaysTrains = flag.Bool("trains", false, "every seed's searches leave in trains, as on a busy cluster")

var alwaysRaces = flag.Bool("races", false, "every seed's searches race their last shards, as on a large and idle cluster")

// These take away the rules of relays.
func init() {
	mutants = append(mutants,
		plant("a relay mixes up its gateways", "read/relay/relay.go",
			"g = newGateway(c, r.lastNumber%maxGateways)", "g = newGateway(c, 1)"),
		plant("later attempts trust a relay", "read/fanout/send.go",
			"sh.direct || !a.First || broad", "broad",
			"sh.relayed.open(a.Node, now)", "sh.relayed.relay != nil",
			"return sh.relayed\n", "return path{a.Node, sh.relayed.relay, sh.relayed.conn, sh.relayed.heard}\n"),
	)
}

// searchLane stands in for TCP on a gateway's or a relay's links to the nodes.
type searchLane struct{ *process }

// Watch implements wire.Fake.
func (p searchLane) Watch(l *wire.Link) {
	p.dialFake(l, wire.Search, func(e *end) wire.FakeConn { return l.ConnectFake(e.sendFromAnyGoroutine) })
}

// dialFake keeps a link of the real code connected. connect opens each of its connections.
func (p *process) dialFake(l *wire.Link, lane wire.Lane, connect func(*end) wire.FakeConn) {
	n := p.w.nodes[slices.IndexFunc(p.w.nodes, func(n *node) bool { return n.name == l.Target().Address })]
	p.dial(&n.site, lane, func(e *end) {
		conn := connect(e)
		e.onMessage = func(id uint64, m msg.Message) {
			conn.Deliver(id, m)
			synctest.Wait()
			if lane == wire.Ingest {
				separateTimers()
			}
		}
		e.onClose = func() {
			conn.Break()
			synctest.Wait()
		}
	}).dropped = l.Dropped
}

func (r *nodeRun) startRelay() {
	r.relay = relay.New(wire.Security{Fake: searchLane{r.process}}, nil)
	r.relay.SectorSize = r.w.plan.sectorSize
	r.w.cleanups = append(r.w.cleanups, r.relay.Close)
}

func (w *world) noteRelayed(m *msg.Relayed) {
	carried, err := m.Message.(*msg.Opaque).Open()
	if err != nil {
		w.failf("a relayed message does not decode: %v", err)
	}
	_, reply := carried.(msg.Reply)
	_, cancel := carried.(*msg.Cancel)
	w.tookIf(reply, "a reply is relayed")
	w.tookIf(m.Leeway > 0, "a search has leeway")
	w.tookIf(cancel, "a relayed request is cancelled")
}
