package control

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// entry is a way into the quorum.
type entry int

const (
	wait   entry = iota
	rejoin       // forget everything, and have the leader add this member as a learner
	found        // forget everything, and start a new etcd with the others
	resume       // start from this member's own disk
)

// decision is what a control member without a quorum should do next.
type decision struct {
	entry    entry
	leader   msg.Standing // for rejoin
	founding msg.Founding // for found
	why      string       // for wait
	// everyone is set if all the members answered.
	everyone []msg.Standing
	// answers are those that came, this member's own included.
	answers []msg.Standing
}

// decide chooses a member's way in, given the others that answered and how many
// members there are in all.
//
// A member cannot tell whether its disk is an old copy, so whenever a quorum runs
// without it, it gives up its vote and its data, and learns them again. A new
// etcd is founded only when every member has answered and most have no data, as
// then no quorum can exist anywhere. One that was wiped therefore waits for the
// others, however long they are away.
func decide(self msg.Standing, others []msg.Standing, total int) decision {
	invites := func(f msg.Founding, s msg.Standing) bool { return slices.Contains(f.Members, s.ControlMember) }
	for _, other := range others {
		if invites(other.Founding, self) && !invites(self.Founding, self) {
			return decision{entry: found, founding: other.Founding}
		}
	}
	for _, other := range others {
		if other.Leading {
			return decision{entry: rejoin, leader: other}
		}
	}
	for _, other := range others {
		// It remembers how far this member had got, and etcd panics if the disk is older.
		if other.Claims {
			return decision{why: "waiting for " + other.Name + " to confirm its quorum or step down"}
		}
	}

	all := append(slices.Clone(others), self)
	slices.SortFunc(all, func(a, b msg.Standing) int { return strings.Compare(a.Address, b.Address) })
	holders := 0
	for _, s := range all {
		// One that is about to take up an invitation is as good as started.
		if !s.Empty || slices.ContainsFunc(all, func(by msg.Standing) bool { return by.ControlMember != s.ControlMember && invites(by.Founding, s) }) {
			holders++
		}
	}
	switch quorum := total/2 + 1; {
	case holders >= quorum && !self.Empty:
		return decision{entry: resume}
	case holders >= quorum:
		return decision{why: "waiting for the other control members to elect a leader"}
	case len(all) < total:
		return decision{why: "waiting for more control members; a first start needs all of them"}
	case all[0].ControlMember != self.ControlMember:
		return decision{why: "waiting for " + all[0].Name + " to found the control quorum"}
	}
	d := decision{entry: found}
	for _, s := range all {
		d.founding.Members = append(d.founding.Members, s.ControlMember)
	}
	return d
}

// doomed reports whether an etcd can never elect a leader, since half or more
// of its voters, given by ID and peer URL, have lost the data that they voted
// with. One lost disk is enough while another member is still a learner.
//
// A voter that has gained or lost its credentials counts as lost too: etcd goes on calling it under the old scheme.
func doomed(voters map[uint64]string, members []msg.Standing) bool {
	lost := 0
	for id, url := range voters {
		if slices.ContainsFunc(members, func(s msg.Standing) bool {
			return etcdAddress(s.PeerURL) == etcdAddress(url) && (s.PeerURL != url || s.Empty || s.EtcdID != 0 && s.EtcdID != id)
		}) {
			lost++
		}
	}
	return lost > 0 && 2*lost >= len(voters)
}
