package control

import (
	"context"
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Two things that a controller knows are true only while control's history has not gone back: which nodes know of
// no later epoch, and which commits it has deferred. So neither is stored. The other members keep them in memory.
//
// A successor takes them up if most members have run since one controller left them, and are still on its own history.
// One of those has applied every epoch that was given out meanwhile, since a majority hears of its commit first.

func hasNewEpochOrDelete(old, next *shardmap.Map) bool {
	sameEpoch := func(a, b shardmap.Shard) bool { return a.Epoch == b.Epoch }
	return old != nil && (old.DeleteCount() != next.DeleteCount() || !slices.EqualFunc(old.Shards, next.Shards, sameEpoch))
}

// spreadCommit returns once most members know that all which was stored is committed. Until then, a leader that old disks elected could overwrite it.
func (e *etcd) spreadCommit(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	_, err := e.client.Delete(ctx, keyPrefix+"nothing")
	return err
}

// keepLegacy is for each look at the others that finds this member's etcd led.
func (m *Member) keepLegacy(ctx context.Context, e *etcd, d decision) {
	offered := d.leader.Bequeathed
	if c := m.controller.Load(); c != nil {
		c.takeUpLegacy(d.answers)
		offered = c.legacy()
	}
	held := msg.Heirloom{Term: e.Server.Term()} // before the map is read, which is then at least as late
	if committed := e.Server.CommittedIndex(); e.Server.AppliedIndex() < committed {
		return
	}
	stored, _ := e.peek(ctx) // the next call makes up for a failure
	if stored == nil {
		return
	}
	held.Version, held.Sum = stored.Version, stored.Sum()
	if before := e.heirloom.Load(); before != nil {
		held.Legacy = before.Legacy
	}
	if offered.Term == held.Term && offered.Version <= held.Version {
		if len(held.Legacy.Deferred) == 0 && len(offered.Deferred) > 0 {
			m.env.Log.Info("this member keeps a deferred commit for the next controller")
		}
		held.Legacy = offered
	}
	e.heirloom.Store(&held)
}

// legacy returns what the other members should keep. It is empty while they may hold one that this controller has yet to take up.
func (c *controller) legacy() msg.Legacy {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil || c.awaitsLegacy() {
		return msg.Legacy{}
	}
	legacy := msg.Legacy{Term: c.term, Version: c.current.Version, CaughtUp: slices.Sorted(maps.Keys(c.caughtUpWith))}
	for _, id := range c.knownEpochs {
		if !c.caughtUpWith[id] {
			legacy.CaughtUp = append(legacy.CaughtUp, id)
		}
	}
	legacy.Deferred = c.planner.Deferred()
	return legacy
}

// awaitsLegacy ends before the controller leaves its own, which could pass for that of a predecessor in the same term.
func (c *controller) awaitsLegacy() bool {
	return !c.roster.founded && !c.inherited && c.roster.now < regroupTime
}

// takeUpLegacy takes the control members' standings, this one's included.
func (c *controller) takeUpLegacy(members []msg.Standing) {
	voters := c.etcd.voters()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.awaitsLegacy() {
		return
	}
	follows := func(h msg.Heirloom) bool {
		ours, issued := c.feed.recent[h.Version]
		return h.Term == c.term && issued && ours.sum == h.Sum
	}
	if legacy, ok := soundLegacy(members, voters, len(c.member.env.Control), follows); ok {
		c.inherited, c.knownEpochs = true, legacy.CaughtUp
		c.planner.Inherit(legacy.Deferred)
	}
}

// soundLegacy joins what the members hold of one controller's legacy, if those are most of control, and follow the present history.
// voters is as from etcd.voters, and listed is how many members there should be.
func soundLegacy(members []msg.Standing, voters map[uint64]string, listed int, follows func(msg.Heirloom) bool) (joined msg.Legacy, ok bool) {
	for _, s := range members {
		holders := map[uint64]bool{}
		for _, o := range members {
			if _, votes := voters[o.EtcdID]; votes && follows(o.Heirloom) && o.Heirloom.Legacy.Term == s.Heirloom.Legacy.Term {
				holders[o.EtcdID] = true
			}
		}
		if held := s.Heirloom.Legacy; held.Term != 0 && holders[s.EtcdID] && 2*len(holders) > max(listed, len(voters)) {
			ok = true
			joined.CaughtUp, joined.Deferred = append(joined.CaughtUp, held.CaughtUp...), append(joined.Deferred, held.Deferred...)
		}
	}
	slices.Sort(joined.CaughtUp)
	joined.CaughtUp = slices.Compact(joined.CaughtUp)
	return joined, ok
}
