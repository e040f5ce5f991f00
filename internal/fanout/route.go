package fanout

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/relay"
	"github.com/shardlight/shardlight/internal/scatter"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/wire"
)

// directFor is how long a node is asked directly after a relay could not reach it.
const directFor = 5 * time.Second

// route is the ways to one node: its own link, or a relay in its group.
type route struct {
	link *wire.Link
	// relays is set once the connection has shown that the node can be one.
	relays      atomic.Bool
	carried     sync.Map // the nodes that it has relayed to, whose requests end with its connection
	directUntil atomic.Int64
	group       atomic.Pointer[group] // or nil
}

// group is a node's place among those that relay for each other.
type group struct {
	id    shardmap.NodeID
	nodes []*scatter.Node // in the order in which this gateway picks a relay
}

func routeTo(n *scatter.Node) *route { return n.Link.(*route) }

func link(n *scatter.Node) *wire.Link { return routeTo(n).link }

// setGroups gives each node its group, and returns how many packets reach them all.
// Gateways differ in turn, so that they mostly use different relays.
func setGroups(m *shardmap.Map, nodes map[string]*scatter.Node, turn int) (packets int) {
	groups := map[*scatter.Node]*group{}
	for _, members := range relay.Groups(m) {
		var peers []*scatter.Node
		for i := range members {
			member := members[(i+turn)%len(members)]
			if n := nodes[member.Address]; n != nil {
				peers, groups[n] = append(peers, n), &group{id: member.ID}
			}
		}
		for _, n := range peers {
			groups[n].nodes = peers
		}
		packets += min(len(peers), 1)
	}
	for _, n := range nodes {
		routeTo(n).group.Store(groups[n])
	}
	return packets + len(nodes) - len(groups)
}

// path is how one request went.
type path struct {
	conn *wire.Conn
	// relayedTo is the node that conn's other end passes it to, or 0.
	relayedTo shardmap.NodeID
}

func direct(n *scatter.Node) path { return path{conn: link(n).Conn()} }

// relayed returns the path through a relay, or else the direct one.
func relayed(n *scatter.Node, now scatter.Time) path {
	to := routeTo(n)
	if g := to.group.Load(); g != nil && now >= scatter.Time(to.directUntil.Load()) {
		for _, peer := range g.nodes {
			via := routeTo(peer)
			// The connection comes first: relays is cleared before the next one opens.
			if conn := via.link.Conn(); conn != nil && via.relays.Load() && !peer.Silent(now) {
				if _, ok := via.carried.Load(n); !ok {
					via.carried.Store(n, nil)
				}
				return path{conn, g.id}
			}
		}
	}
	return direct(n)
}
