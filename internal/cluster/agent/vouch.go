package agent

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A gateway decides a request by its own map, so it must know that the map lacks no confirmed change. It knows that
// while it holds a lease: from the controller, with each heartbeat, or else from a quorum of the nodes. Control confirms
// a change of the settings, a delete or new shards only once every lease on an earlier map has run out.

const (
	// renewAfter is the age of a lease at which the nodes are asked for another. A working controller's never gets so old.
	renewAfter = heartbeatInterval + heartbeatInterval/4
	renewRetry = 100 * time.Millisecond
	vouchPoll  = 2 * time.Millisecond
	// answersAtOnce is how many nodes' answers may wait to be judged together.
	answersAtOnce = 512
	// standingPatience is how long a lease waits for the further nodes that would renew the standing too, lest the first answers be partial.
	standingPatience = 100 * time.Millisecond
)

// ErrUnvouched refuses a request that might otherwise be decided by old settings.
var ErrUnvouched = errors.New("this gateway hears neither control nor enough nodes to know that its settings are the latest")

// NodeCaller puts a question to a node's ingest lane.
type NodeCaller func(context.Context, shardmap.NodeID, msg.Message) (msg.Message, error)

// lease holds when its last renewal was asked for.
type lease struct{ asked atomic.Pointer[time.Time] }

// age goes by the wall clock too, since the monotonic one may stand still while a machine is suspended.
func (l *lease) age() time.Duration {
	asked, now := l.asked.Load(), time.Now()
	if asked == nil {
		return math.MaxInt64
	}
	return max(now.Sub(*asked), now.Round(0).Sub(*asked))
}

func (a *Agent) leaseAge() time.Duration { return min(a.controlLease.age(), a.otherLease.age()) }

// inForce reports whether every subscriber has the common parts of the newest map.
func (a *Agent) inForce() bool {
	received, published := a.received.Load(), a.published.Load()
	return published != nil && (published == received || published.CommonSum() == received.CommonSum())
}

// Informed reports whether the controller vouches for a gateway's map.
func (a *Agent) Informed() bool { return a.controlLease.age() < msg.LeaseTime && a.inForce() }

// Vouch returns nil once a gateway and its subscribers have every change that was confirmed before the call.
// That usually takes no time, and is then so even if ctx has ended. Otherwise it returns ErrUnvouched when ctx ends.
func (a *Agent) Vouch(ctx context.Context) error {
	for a.leaseAge() >= msg.LeaseTime || !a.inForce() {
		signal(a.leaseWanted)
		if !sleep.For(ctx, vouchPoll) {
			return ErrUnvouched
		}
	}
	return nil
}

// KeepLease gets a gateway its leases from the nodes whenever the controller gives none, until the agent stops.
func (a *Agent) KeepLease(call NodeCaller) {
	timer := time.NewTimer(renewAfter)
	defer timer.Stop()
	for {
		select {
		case <-a.ctx.Done():
			return
		case <-a.leaseWanted:
		case <-timer.C:
		}
		a.stayAwake()
		if a.standing.age() >= renewAfter && !a.renewFromNodes(call) {
			sleep.For(a.ctx, renewRetry)
		}
		timer.Reset(renewAfter - a.standing.age())
	}
}

// renewFromNodes asks every node how far its map has come, and fetches any that is ahead.
// A quorum that knows no more than the gateway renews the lease. It reports whether enough did to renew the standing too.
func (a *Agent) renewFromNodes(call NodeCaller) bool {
	ctx, cancel := context.WithTimeout(a.ctx, renewAfter)
	defer cancel()
	type answer struct {
		node shardmap.NodeID
		shardmap.Progress
	}
	began, answers := time.Now(), make(chan answer, answersAtOnce)
	asked, heard := map[shardmap.NodeID]bool{}, map[shardmap.NodeID]shardmap.Progress{}
	ask := func(node shardmap.NodeID, shard line.ShardID) {
		if progress, ok := askProgress(ctx, call, node, shard); ok {
			select {
			case answers <- answer{node, progress}:
			case <-ctx.Done():
			}
		}
	}
	var m *shardmap.Map
	var own shardmap.Progress
	var leaseDue <-chan time.Time
	agrees := func(node shardmap.NodeID) bool {
		theirs, ok := heard[node]
		return ok && own.Covers(theirs)
	}
	hear := func(answer answer) {
		heard[answer.node] = answer.Progress
		if answer.Version > versionOf(a.received.Load()) {
			a.fetchMapFrom(ctx, m, answer.node)
		}
	}
	for latest := a.received.Load(); latest != nil; latest = a.received.Load() {
		if latest != m {
			m, own = latest, latest.Progress()
			for node, shard := range shardOfEach(m) {
				if !asked[node] {
					asked[node] = true
					go ask(node, shard)
				}
			}
		}
		if quorum := m.IsQuorum(agrees); quorum && a.renewByNodes(m, agrees, began) {
			a.otherLease.asked.Store(&began)
			return true
		} else if quorum && leaseDue == nil {
			leaseDue = time.After(standingPatience)
		}
		select {
		case <-ctx.Done():
			return false
		case <-leaseDue:
			a.otherLease.asked.Store(&began)
		case answer := <-answers:
			hear(answer)
			for range len(answers) { // Judging a quorum reads the whole map, so it cannot be done for each node.
				hear(<-answers)
			}
		}
	}
	return false
}

// shardOfEach lists the nodes, each with a shard that it holds, if there is one.
func shardOfEach(m *shardmap.Map) map[shardmap.NodeID]line.ShardID {
	shards := map[shardmap.NodeID]line.ShardID{}
	for i := range m.Nodes {
		if m.Nodes[i].State != shardmap.Removed {
			shards[shardmap.NodeID(i+1)] = 0
		}
	}
	for _, s := range m.Shards {
		for _, node := range s.Members {
			shards[node] = s.ID
		}
	}
	return shards
}

// askProgress asks until the node answers, or ctx ends.
func askProgress(ctx context.Context, call NodeCaller, node shardmap.NodeID, shard line.ShardID) (_ shardmap.Progress, ok bool) {
	for {
		reply, _ := call(ctx, node, &msg.AskHeld{Shard: shard, Lease: true}) // Any failure is worth another try.
		if held, ok := reply.(*msg.Held); ok {
			return held.Progress, true
		}
		if !sleep.For(ctx, renewRetry) {
			return shardmap.Progress{}, false
		}
	}
}
