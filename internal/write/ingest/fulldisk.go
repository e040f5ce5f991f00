package ingest

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// noteDisk remembers the replicas whose latest reply blamed their disk.
func (r *Router) noteDisk(replica replicaID, reply msg.Message) {
	refusal, refused := reply.(*msg.Refuse)
	if refused && refusal.Reason == msg.ReasonDisk {
		r.badDisks[replica] = true
	} else {
		delete(r.badDisks, replica)
	}
}

// awaitsDisk reports whether a member should be spared a batch, because no second
// member has a disk that could confirm it. Those with bad disks are still sent it, and
// the first to take it ends the wait.
//
// The member would store every retry that senders make. A full peer would have to
// copy them all before the shard could move to other disks, and has no room to.
func (r *Router) awaitsDisk(shard line.ShardID, node shardmap.NodeID) bool {
	if len(r.badDisks) == 0 {
		return false
	}
	members := r.layout.Shards[shard].Members
	bad := func(n shardmap.NodeID) bool { return r.badDisks[replicaID{shard, n}] }
	good := func(n shardmap.NodeID) bool { return !bad(n) && r.net.Alive(n) }
	return !bad(node) && slices.ContainsFunc(members, bad) && !r.layout.TwoMachines(members, good)
}
