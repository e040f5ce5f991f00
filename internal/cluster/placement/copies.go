package placement

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

const (
	// copyInterval is how often copies are started. That takes a pass over all
	// nodes for each shard in need, which is too much for every round.
	copyInterval = 500 * time.Millisecond

	// A node takes part in at most this many copies, as source or target.
	// Nodes limit the bytes a second themselves.
	repairsPerNode = 3
	movesPerNode   = 2
	// At most one node in this many receives a planned move at any time.
	nodesPerMove = 10

	// diskLag is how old a node's word on its free space may be.
	diskLag = 7 * time.Second
)

// placed is one replica on one node.
type placed struct {
	shard int
	node  nodeID
}

// intended returns the layout that the copies under way will lead to.
func (r *round) intended() *layout {
	if r.layout != nil {
		return r.layout
	}
	l := newLayout(r.Map.Nodes, len(r.Map.Shards), func(n nodeID) bool { return r.View.usable(n) && r.hasRoom(n) })
	r.layout = l
	for _, n := range l.usable {
		l.nodes[n].avoided = r.avoided(n) || r.Nodes[n].Late
	}
	for i := range r.Map.Shards {
		for _, n := range r.Map.Shards[i].Members {
			l.add(i, n)
		}
		if learner := r.Map.Shards[i].Learner; learner != 0 && len(l.sets[i]) < shardmap.Copies {
			l.add(i, learner)
		}
	}
	for i := range r.Map.Shards {
		if s := &r.Map.Shards[i]; s.Learner != 0 && len(s.Members) == shardmap.Copies {
			unwanted := func(n nodeID) bool { return r.unwanted(n) || r.mayShed(l, i, s.Members, n, s.Learner) }
			l.remove(i, l.surplus(s.Members, s.Learner, unwanted))
			l.add(i, s.Learner)
		}
	}
	return l
}

// surplusOf returns the member that a full shard's learner is to replace.
func (r *round) surplusOf(s shardmap.Shard) nodeID {
	staying := r.intended().sets[s.ID]
	return s.Members[slices.IndexFunc(s.Members, func(n nodeID) bool { return !slices.Contains(staying, n) })]
}

// copier starts copies, within the limits.
type copier struct {
	*round
	copies  []int    // under way, by node ID
	inbound []uint64 // the bytes of those, by the learner's machine, whose nodes may share a disk
	total   int      // copies under way
	moves   int      // those of them that are planned moves
	nodes   int      // that have not been removed
}

// startCopies gives learners to the shards that need them: first those that are
// short of members or of disks with room, then those on draining nodes, then the unbalanced and the crowded.
func (r *round) startCopies() {
	r.observeOutage()
	r.wantsRoom = false
	c := copier{round: r, copies: make([]int, len(r.Nodes)), inbound: make([]uint64, len(r.Nodes)), nodes: r.Map.NodesInUse()}
	for i := range r.Map.Shards {
		s := &r.Map.Shards[i]
		if s.Learner != 0 {
			c.note(s)
		} else if r.finishingMove(s) {
			c.moves++
		}
	}
	for replica, seen := range r.copied {
		if r.now-seen > diskLag {
			delete(r.copied, replica)
		} else if r.Map.Shards[replica.shard].Learner != replica.node {
			c.inbound[c.intended().nodes[replica.node].machine] += r.sizeOf(replica.shard)
		}
	}
	c.repair()
	c.relieve()
	c.evacuate()
	if r.calm() && r.disputes == 0 {
		c.balance()
		c.shed()
	}
}

// calm reports whether the set of usable nodes has lately stayed the same, and
// no shard is waiting for one that it has lost.
func (r *round) calm() bool {
	usable := make([]bool, len(r.Nodes))
	for _, n := range r.Map.Nodes {
		usable[n.ID] = r.View.usable(n.ID)
	}
	if !slices.Equal(usable, r.Planner.usable) {
		r.Planner.usable, r.usableSince = usable, r.now
	}
	return r.now-r.usableSince >= r.policy.BalanceAfter && !slices.ContainsFunc(r.Map.Shards, func(s shardmap.Shard) bool {
		return len(s.Members) < shardmap.Copies && s.Learner == 0 && len(r.shards[s.ID].out) == 0
	})
}

// finishingMove reports whether the shard has just had a member replaced. The next move
// waits for that to end, so that it can choose among all shards and keep nodes' peers few.
func (r *round) finishingMove(s *shardmap.Shard) bool {
	return len(s.Members) == shardmap.Copies && (s.Leaving != 0 || len(s.Retired) > 0) &&
		r.now-r.shards[s.ID].epochSince < r.policy.ShrinkAfter
}

func (c *copier) note(s *shardmap.Shard) {
	c.copied[placed{int(s.ID), s.Learner}] = c.now
	c.total++
	c.copies[s.Learner]++
	c.inbound[c.intended().nodes[s.Learner].machine] += c.sizeOf(int(s.ID))
	for _, n := range s.Members {
		c.copies[n]++
	}
	c.moves += count(len(s.Members) == shardmap.Copies)
}

// free reports whether the shard may start a copy.
func (c *copier) free(shard, limit int) bool {
	s := &c.Map.Shards[shard]
	if s.Learner != 0 || !s.Settled() && !c.aloneInShrink(s) || slices.ContainsFunc(s.Members, func(n nodeID) bool { return c.copies[n] >= limit }) {
		return false
	}
	_, changed := c.changed[shard]
	return !changed
}

func (c *copier) maxMoves() int { return max(2, c.nodes/nodesPerMove) }

// movable reports whether the shard may start a planned move.
func (c *copier) movable(shard int) bool {
	return c.moves < c.maxMoves() && c.free(shard, movesPerNode) &&
		len(c.Map.Shards[shard].Retired) == 0 && c.Map.Shards[shard].Healthy(c.Reports[shard])
}

// start makes to the shard's learner, in place of the member from, if not 0.
func (c *copier) start(shard int, from, to nodeID) {
	s, _ := c.Map.Shards[shard].Learn(to)
	c.changed[shard] = s
	c.note(&s)
	if from != 0 {
		c.intended().remove(shard, from)
	}
	c.intended().add(shard, to)
}

// target returns the node that should join the shard, in place of the member from, if not 0. It returns 0 for none.
// When the best is busy the shard waits for it, as a worse one would have to be moved from again.
func (c *copier) target(shard int, from nodeID, limit int) nodeID {
	set := without(c.Map.Shards[shard].Members, from)
	n := c.bestFor(shard, set, limit)
	if n == 0 && !c.wantsRoom {
		c.wantsRoom = slices.ContainsFunc(c.Map.Nodes, func(n shardmap.Node) bool {
			return c.Nodes[n.ID].Up && !c.draining(n.ID) && !slices.Contains(set, n.ID) && !c.sharesMachine(n.ID, set) && !c.fits(n.ID, c.need(n.ID, shard))
		})
	}
	if n == 0 || c.busy(n, shard, limit) {
		return 0
	}
	return n
}

// bestFor returns the node with room that should join set in the shard, busy or not, or 0. It is none of except.
func (c *copier) bestFor(shard int, set []nodeID, limit int, except ...nodeID) nodeID {
	l := c.intended()
	return l.best(set, func(n nodeID) ties {
		return ties{count(c.busy(n, shard, limit)), l.badPairs(n, set), l.machineLoad(n), c.copies[n], l.lot(shard, n)}
	}, slices.Concat(c.tooSmallFor(shard), c.outgrownBy(shard), except)...)
}

// tooSmallFor lists the nodes that have room for some copy, and not for one of the shard.
func (r *round) tooSmallFor(shard int) []nodeID {
	return slices.DeleteFunc(slices.Clone(r.intended().usable), func(n nodeID) bool { return r.fits(n, r.need(n, shard)) })
}

// busy reports whether the node must wait for other copies before it takes one of the shard.
func (c *copier) busy(n nodeID, shard, limit int) bool {
	return c.copies[n] >= limit || !c.fits(n, c.need(n, shard)+c.inbound[c.intended().nodes[n].machine])
}

// WantsRoom reports whether a repair or a drain is waiting for disk space.
func (p *Planner) WantsRoom() bool { return p.wantsRoom }

// hasSource reports whether a shard that is short of members can be copied. A member whose disk is full is out, but can still be copied from.
// So can one that answers alone: its shard answers nothing from when an operator gives up the other until a learner is added.
func (r *round) hasSource(s *shardmap.Shard) bool {
	return len(r.shards[s.ID].out) == 0 || s.Available(r.Reports[s.ID]) || r.awayFromPair(s) != 0
}

func (c *copier) repair() {
	for _, members := range []int{1, 2} { // a lone member serves nothing, so it goes first
		for i := range c.Map.Shards {
			s := &c.Map.Shards[i]
			if len(s.Members) != members || !c.free(i, repairsPerNode) {
				continue
			}
			if !c.hasSource(s) || c.lastsNowhere(i) {
				continue
			}
			if c.waitLeft(s, s.Retired, c.grace()) > 0 {
				if c.waitLeft(s, s.Retired, c.policy.ReplaceAfter) == 0 {
					c.repairInOutage(i)
				}
				continue
			}
			if to := c.target(i, 0, repairsPerNode); to != 0 {
				c.start(i, 0, to)
			}
		}
	}
}

// evacuate moves replicas off draining nodes, off slow disks, and off a machine that
// has come to hold two of one shard.
func (c *copier) evacuate() {
	// Searches go around a node that is only late, so its replicas can wait for a quiet time. Those on a slow disk wait only for an outage to end.
	strained := c.strained()
	leaves := func(n nodeID) bool {
		return c.slowForLong(n) && !c.Outage() && (!strained || c.Map.Node(n).Quarantine == shardmap.NoQuarantine)
	}
	for i := range c.Map.Shards {
		members := c.Map.Shards[i].Members
		at := slices.IndexFunc(members, func(n nodeID) bool { return c.draining(n) || c.sharesMachine(n, members) })
		forced := at >= 0
		if !forced {
			at = slices.IndexFunc(members, leaves)
		}
		if at < 0 || !c.movable(i) {
			continue
		}
		from := members[at]
		if !forced && !c.hasSubstitute(c.Map.Shards[i], from) {
			continue
		}
		if to := c.target(i, from, movesPerNode); to != 0 && to != from {
			c.start(i, from, to)
		}
	}
}

func (c *copier) balance() {
	// Files that a node has of the shard count for nothing here. It may have just shed them for lack of room.
	busy := func(shard int, n nodeID) bool { return c.busy(n, shard, movesPerNode) || !c.fits(n, c.sizeOf(shard)) }
	shunned := func(n nodeID) bool { return c.copies[n] >= movesPerNode }
	for {
		m, ok := c.intended().bestMove(c.movable, shunned, busy)
		if !ok {
			return
		}
		c.start(m.shard, m.from, m.to)
	}
}
