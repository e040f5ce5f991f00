package control

import (
	"context"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A new controller cannot tell from its disk whether control has gone back to before a delete, and while
// most nodes are down they cannot tell it either. The other control members can, from memory.
//
// A member is a witness once it has followed a controller that was sure of its map, and for as long as that
// etcd runs. Every later delete was stored by a majority. So if a majority are witnesses, one of them stored it,
// and has not gone back since. None of this is written down, since an old disk would repeat it.

// bearWitness is for each look at the others that finds this member's etcd led.
func (m *Member) bearWitness(ctx context.Context, e *etcd, d decision) {
	sure := d.leader.Sure && d.leader.EtcdID == uint64(e.Server.Leader())
	if c := m.controller.Load(); c != nil {
		sure = c.hearWitnesses(d.answers)
		defer c.sure.Store(sure) // after its own testimony, from which the others start
	}
	before := e.testimony.Load()
	if before == nil && !sure {
		return
	}
	term := e.Server.Term()  // before the map is read, which is then at least as late
	stored, _ := e.peek(ctx) // the next call makes up for a failure
	if stored == nil {
		return
	}
	deletions := max(stored.DeleteCount(), d.leader.Testimony.Deletions)
	if before != nil {
		deletions = max(deletions, before.Deletions)
	}
	e.testimony.Store(&msg.Testimony{Term: term, Deletions: deletions})
	if before == nil {
		m.env.Log.Info("this member can vouch for the map to the next controller")
	}
}

// hearWitnesses takes the control members' standings, this one's included, and reports whether the controller is now sure of its map.
func (c *controller) hearWitnesses(members []msg.Standing) bool {
	voters, term := c.etcd.voters(), c.etcd.Server.Term()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current != nil && !c.vouchedFor {
		c.vouchedFor = vouch(members, voters, len(c.member.env.Control), msg.Testimony{Term: term, Deletions: c.current.DeleteCount()})
	}
	return !c.mayHaveForgotten()
}

// vouch reports whether most of control are witnesses, in this term, that there have been no more than so many deletes.
// voters is as from etcd.voters, and listed is how many members there should be.
func vouch(members []msg.Standing, voters map[uint64]string, listed int, ours msg.Testimony) bool {
	witnesses := map[uint64]bool{}
	for _, s := range members {
		if s.Testimony.Deletions > ours.Deletions {
			return false
		}
		if _, votes := voters[s.EtcdID]; votes && s.Testimony.Term != 0 && s.Testimony.Term == ours.Term {
			witnesses[s.EtcdID] = true
		}
	}
	return 2*len(witnesses) > max(listed, len(voters))
}
