package control

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// After a change of the rules or datasets, keyed requests wait until every member of their shards has heard of it, or
// has been dropped, which takes control. So such a change waits for that first, and senders go on meanwhile.

const (
	// rollCallGrace is how long the nodes have to answer, before a shard with two silent members counts as missing.
	rollCallGrace = 300 * time.Millisecond
	// rollCallPatience is longer than it takes to drop a node, and leaves time for the change to be confirmed.
	rollCallPatience = 7 * time.Second
)

// awaitRollCall holds a file that alters requests' batches, for as long as a shard that works has a silent member.
func (c *controller) awaitRollCall(file *settings.File) {
	m := c.committed()
	if m == nil {
		return
	}
	if after, err := file.Apply(m.Settings, time.Now().UnixNano()); err != nil || !altersBatches(m.Settings, after) {
		return
	}
	c.mu.Lock()
	call := c.roster.callRoll()
	c.mu.Unlock()
	for began, done := time.Now(), false; !done && time.Since(began) < rollCallPatience && sleep.For(c.member.ctx, confirmInterval); {
		c.mu.Lock()
		done = call.isOver(c.roster, time.Since(began))
		c.mu.Unlock()
	}
}

func altersBatches(before, after settings.Set) bool {
	return before.LastIntakeChange() != after.LastIntakeChange()
}

// missingShardNotes tells the operator what a change will cost, if it cannot reach every shard.
func (r *roster) missingShardNotes(before, after settings.Set) []string {
	isMissing := func(shard shardmap.Shard) bool { return rollCall(nil).heard(r, shard) < 2 }
	if !altersBatches(before, after) || !slices.ContainsFunc(r.current.Shards, isMissing) {
		return nil
	}
	return []string{"A shard is missing. Until it is back, requests with a key or precise times get 503 if this change alters how they are stored"}
}

// rollCall has each node's last heartbeat from before it was asked for another.
type rollCall map[string]*msg.Heartbeat

func (r *roster) callRoll() rollCall {
	call := rollCall{}
	for name, s := range r.nodes {
		call[name] = s.beat
		if s.conn != nil {
			_ = s.conn.Send(0, new(msg.Notice)) // One that has closed is silent.
		}
	}
	return call
}

func (call rollCall) heard(r *roster, shard shardmap.Shard) (members int) {
	for _, id := range shard.Members {
		if name := r.current.Name(id); r.nodes[name] != nil && r.nodes[name].up && r.nodes[name].beat != call[name] {
			members++
		}
	}
	return members
}

func (call rollCall) isOver(r *roster, waited time.Duration) bool {
	return !slices.ContainsFunc(r.current.Shards, func(shard shardmap.Shard) bool {
		heard := call.heard(r, shard)
		return heard+r.longSilent(shard) < len(shard.Members) && (heard >= 2 || waited < rollCallGrace)
	})
}

// longSilent counts the members that would have been dropped by now, if they were going to be. Their peers may well hear them.
func (r *roster) longSilent(shard shardmap.Shard) (members int) {
	for _, id := range shard.Members {
		if r.calm-r.lastUp[id] > rollCallPatience {
			members++
		}
	}
	return members
}
