package fanout

import (
	"cmp"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// request returns what an action asks, which is good until the next call.
func (f *Fanout) request(a scatter.Action, now scatter.Time) msg.Request {
	request, sh := f.bind(f.asker.Request(a.Shard)), &f.shards[a.Shard]
	ask := request.Asking()
	ask.Attempt, ask.Budget, ask.LastResort = msg.Attempt{Shard: a.Shard, Serial: a.Serial}, max(0, f.budget.Stop()-now), a.LastResort
	sh.uninformed = sh.uninformed || a.LastResort && f.cluster.mayShowDeleted(request)
	ask.Deletions, ask.Datasets = f.cluster.Map().DeleteCount(), f.datasets
	ask.Expected, ask.Refusable = f.scatter.Expected(), a.Refusable
	ask.Caller, ask.Light = f.scatter.Charged()
	ask.Leeway = f.ride.leeway
	f.cluster.addEvidence(ask)
	ask.Term = f.term(a.Shard)
	return request
}

// bind decides what a request says of the cluster's name. If that makes a plan too large, the nodes get one that they refuse.
func (f *Fanout) bind(request msg.Request) msg.Request {
	bound, err := f.origin.Bind(request)
	if err != nil {
		return &msg.Scan{Plan: "\x00"}
	}
	return bound
}

// send asks a replica, directly if its relay cannot take the request.
func (f *Fanout) send(a scatter.Action, now scatter.Time) bool {
	request, sh := f.request(a, now), &f.shards[a.Shard]
	p := f.choose(a, request.Asking().Broad, now)
	if p.relay != nil {
		routeTo(p.relay).quietSince.CompareAndSwap(0, int64(now))
		if f.hold(p, request) {
			sh.relayed, sh.relayedSerial, sh.relayedAt = p, a.Serial, now
			f.detourAt = cmp.Or(f.detourAt, now+f.detourDelay())
			return true
		}
	}
	sh.direct = true
	return f.hold(direct(a.Node), request)
}

// choose picks an attempt's path. A round's first goes by a relay if there is one.
// Later attempts go round whatever failed it, and bulk would only hold a relay up.
// A shard keeps to its path if it can, since its node parks a scan by connection.
func (f *Fanout) choose(a scatter.Action, broad bool, now scatter.Time) path {
	sh := &f.shards[a.Shard]
	if sh.direct || !a.First || broad {
		return direct(a.Node)
	}
	if sh.relayed.open(a.Node, now) {
		return sh.relayed
	}
	p := relayed(a.Node, now)
	if p.relay == nil {
		return p
	}
	// A relay gets well under half of the shards. If most were stuck behind it,
	// that would pass for overload, and none would be hedged.
	f.entrusted[p.relay]++
	if f.entrusted[p.relay] > max(1, len(f.shards)*2/5) {
		return direct(a.Node)
	}
	return p
}

// cancel withdraws an attempt, by the path that it took.
func (f *Fanout) cancel(a scatter.Action) {
	p := direct(a.Node)
	if sh := &f.shards[a.Shard]; a.Serial == sh.relayedSerial {
		p = sh.relayed
	}
	f.hold(p, &msg.Cancel{Attempt: msg.Attempt{Shard: a.Shard, Serial: a.Serial}}) // A closed connection cancels too.
}

// hold queues a message, and reports whether there was a connection for it.
func (f *Fanout) hold(p path, m msg.Message) bool {
	if p.relay != nil {
		m = &msg.Relayed{Node: routeTo(p.node).id, Message: m, Leeway: f.ride.leeway}
	}
	return f.holdOn(p.conn, m)
}

func (f *Fanout) holdOn(conn *wire.Conn, m msg.Message) bool {
	if conn == nil || conn.Hold(f.id, m) != nil {
		return false
	}
	if n := len(f.held); n == 0 || f.held[n-1] != conn {
		f.held = append(f.held, conn)
	}
	return true
}

// pathBroke fails the attempts that took a broken path. Without a relay, that is
// a node's own connection, which also ends all that the node was relaying.
func (f *Fanout) pathBroke(broken path, now scatter.Time) {
	for i := range f.shards {
		sh := &f.shards[i]
		if sh.relayed.conn == broken.conn && (broken.relay == nil || sh.relayed.node == broken.node) {
			f.scatter.Lost(line.ShardID(i), sh.relayedSerial, now)
		}
	}
	if broken.relay == nil {
		f.scatter.Disconnected(broken.node, now)
	}
}
