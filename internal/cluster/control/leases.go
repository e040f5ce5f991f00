package control

import (
	"context"
	"errors"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A gateway goes by its own map for msg.LeaseTime after the controller, or a quorum of the nodes, has told it
// of nothing later. So a change is in force everywhere once a quorum has it, and the leases on earlier maps have run out.

const (
	// leaseEnd is how long after it was given a lease is taken to have run out. It allows for the roster's coarse clock.
	leaseEnd = msg.LeaseTime + maxTickCredit
	// A controller gives leases only within leadTime of etcd's word that it still leads, since it may have been paused and replaced.
	leadTime, leadCheck = time.Second, 250 * time.Millisecond
)

// keepLead has etcd confirm, until ctx ends, that there is no other controller.
func (c *controller) keepLead(ctx context.Context) {
	for running := true; running; running = sleep.For(ctx, leadCheck) {
		c.noteAwake()
		asked := time.Now()
		try, cancel := context.WithTimeout(ctx, leadTime)
		reply, err := c.etcd.client.Get(try, mapKey, clientv3.WithKeysOnly())
		cancel()
		c.mu.Lock()
		if err == nil && c.etcd.leading() && (len(reply.Kvs) == 0 || reply.Kvs[0].ModRevision <= c.revision) {
			c.ledAt = asked
		}
		c.mu.Unlock()
	}
}

// mayLease reports whether the controller leads, and has no sign that its map lacks a confirmed change.
// It does not wait to be sure, or a restart of control beside many dead nodes would stop the shards that work.
func (c *controller) mayLease() bool {
	leads := longestSince(c.ledAt) < leadTime
	noSign := c.current != nil && c.offered == nil && c.roster.now > quietAfter && !c.isBehind() && len(c.current.Unheard()) == 0
	return leads && (noSign || !c.mayHaveForgotten())
}

// awaitedBy says why some gateway may still decide a request without a change, or is nil if none can.
// has reports whether a member has the change.
func (r *roster) awaitedBy(has func(*msg.Heartbeat) bool) error {
	if err := r.awaitedGateway(has); err != nil {
		return err
	}
	settled := func(id shardmap.NodeID) bool {
		s := r.nodes[r.current.Name(id)]
		return s != nil && has(s.beat) && (s.beat.Leased == 0 || r.now-s.heard > s.beat.Leased+maxTickCredit)
	}
	if !r.current.IsQuorum(settled) {
		return errors.New("too few nodes have heard of it, or a gateway still goes by what they told it before")
	}
	return nil
}

// awaitedGateway is awaitedBy for the leases of controllers. A gateway keeps its own even if its connection breaks.
func (r *roster) awaitedGateway(has func(*msg.Heartbeat) bool) error {
	if !r.founded && r.now <= leadTime+leaseEnd {
		return errors.New("some gateways may have yet to find the new controller")
	}
	for _, s := range r.gateways {
		if r.now-s.heard <= leaseEnd && !has(s.beat) {
			return errors.New("gateway " + s.beat.Name + " has yet to hear of it")
		}
	}
	return nil
}

var errNoQuorum = unavailable{errors.New("control has yet to hear from enough nodes to know of every earlier change; `shardlight status` says more")}

// knowsConfirmed reports whether the controller's map has every change that an earlier one confirmed.
func (c *controller) knowsConfirmed() bool {
	caughtUp := func(id shardmap.NodeID) bool { return c.caughtUpWith[id] }
	return c.offered == nil && (c.roster.founded || c.vouchedFor || c.current.IsQuorum(caughtUp))
}
