// Package arbiter is a node's part as the third party to pairs. It lets one member answer while the other is away,
// by telling it that no later run has taken its place. PROTOCOL.md has the rules.
//
// An arbiter stores nothing, since whatever is stored can go back. A run that could replace a member has been seen
// by the other member before it registers here. So an arbiter that has just started learns of it by polling that other member.
//
// It has no goroutine, socket or timer. Its host sends what Polls returns, and hands it the messages that arrive.
package arbiter

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// A member is polled every pollEvery. Until its first reply, the wait starts at firstPollEvery, and grows after hurriedPolls.
	pollEvery, firstPollEvery = time.Second, 50 * time.Millisecond
	hurriedPolls              = 40
	// maxLists bounds the gateways' lists of marks that are kept for a shard. Most imply the ones before them.
	maxLists = 8
)

// Arbiter holds one node's duties. The zero value has none. It is safe for concurrent use, and calls nothing.
type Arbiter struct {
	mu     sync.Mutex
	self   shardmap.NodeID
	duties []*duty // in order of shard
}

// duty is all that is known of one term of one shard.
type duty struct {
	shardmap.Arbitration
	shard line.ShardID
	// request numbers all of this record's polls, so that no reply from before it counts. It is 0 until the first.
	request uint64
	members [2]member // as in Pair
	saved   []shardmap.Marks
}

type member struct {
	// latest is the highest incarnation that it has registered, or that either member has told of.
	latest msg.Incarnation
	// answered says that it has answered a poll, and marks are those of its last answer.
	answered bool
	marks    shardmap.Marks
	polls    int
	pollAt   time.Time
}

// Follow takes up the terms that a map gives the node, and forgets the others.
func (a *Arbiter) Follow(m *shardmap.Map, self shardmap.NodeID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var duties []*duty
	for i := range m.Shards {
		s := &m.Shards[i]
		if !s.Arbitration.Exists() || s.Arbitration.Arbiter != self {
			continue
		}
		d := a.duty(s.ID)
		if d == nil || d.Term != s.Arbitration.Term || d.Pair != s.Arbitration.Pair {
			d = &duty{shard: s.ID}
		}
		d.Arbitration = s.Arbitration
		duties = append(duties, d)
	}
	a.self, a.duties = self, duties
}

// Interrupted says that the process may have been put back to an earlier state. The arbiter goes on as it does after a start.
func (a *Arbiter) Interrupted() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, d := range a.duties {
		a.duties[i] = &duty{Arbitration: d.Arbitration, shard: d.shard}
	}
}

func (a *Arbiter) duty(shard line.ShardID) *duty {
	i, found := slices.BinarySearchFunc(a.duties, shard, func(d *duty, id line.ShardID) int { return cmp.Compare(d.shard, id) })
	if !found {
		return nil
	}
	return a.duties[i]
}

// Polls returns the polls that are due, and when to call it again. That is the zero time if only a new map can bring more.
func (a *Arbiter) Polls(now time.Time, random *rand.Rand) (due []*msg.PollMember, next time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, d := range a.duties {
		if d.Dismissed {
			continue
		}
		if d.request == 0 {
			d.request = random.Uint64() | 1<<63 // above the numbers of a replica's requests
		}
		for i := range d.members {
			m := &d.members[i]
			if !m.pollAt.After(now) {
				route := msg.Route{Shard: d.shard, Asker: a.self, Asked: d.Pair[i], Request: d.request}
				due = append(due, &msg.PollMember{Route: route, Term: d.Term, HeldMarks: d.marksOf(d.Pair[i])})
				m.polls, m.pollAt = m.polls+1, now.Add(m.interval())
			}
			if next.IsZero() || m.pollAt.Before(next) {
				next = m.pollAt
			}
		}
	}
	return due, next
}

func (m *member) interval() time.Duration {
	if m.answered {
		return pollEvery
	}
	return min(firstPollEvery*time.Duration(1+m.polls/hurriedPolls), pollEvery)
}

func (d *duty) marksOf(node shardmap.NodeID) msg.HeldMarks {
	return msg.HeldMarks{Marks: slices.Concat(d.members[0].marks.Only(node), d.members[1].marks.Only(node)), Saved: d.saved}
}

// Receive takes a member's answer to a poll.
func (a *Arbiter) Receive(m *msg.PollAnswer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	d := a.duty(m.Shard)
	if d == nil || d.request == 0 || m.Request != d.request || !d.InPair(m.Asked) {
		return
	}
	for i := range d.members {
		d.members[i].latest = max(d.members[i].latest, m.Known[i])
	}
	sender := d.member(m.Asked)
	sender.answered, sender.marks = true, m.Marks
}

func (d *duty) member(node shardmap.NodeID) *member { return &d.members[slices.Index(d.Pair[:], node)] }

// Serve answers a member, with a *msg.Ruling or a *msg.PeerRefusal.
func (a *Arbiter) Serve(m *msg.Plea) msg.Peer {
	a.mu.Lock()
	defer a.mu.Unlock()
	refuse := func(why msg.Reason) msg.Peer { return &msg.PeerRefusal{Route: m.Route, Reason: why} }
	d := a.duty(m.Shard)
	if d == nil || d.Term != m.Term || !d.InPair(m.Asker) {
		return refuse(msg.ReasonEpoch)
	}
	asker := d.member(m.Asker)
	switch {
	case m.Registers:
		asker.latest = max(asker.latest, m.Run)
		return &msg.Ruling{Route: m.Route}
	case d.Dismissed:
		return refuse(msg.ReasonEpoch)
	case !d.member(d.Other(m.Asker)).answered:
		return refuse(msg.ReasonUnproven)
	case asker.latest > m.Run:
		return refuse(msg.ReasonSuperseded)
	}
	return &msg.Ruling{Route: m.Route, HeldMarks: d.marksOf(m.Asker)}
}

// ShowMarks keeps a gateway's latest marks of a shard, and reports whether the node is that shard's arbiter.
func (a *Arbiter) ShowMarks(m *msg.ShowMarks) (kept bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	d := a.duty(m.Shard)
	if d == nil {
		return false
	}
	if len(m.Marks) > 0 && !slices.ContainsFunc(d.saved, func(old shardmap.Marks) bool { return old.Imply(m.Marks) }) {
		lists := append(slices.DeleteFunc(slices.Clone(d.saved), m.Marks.Imply), m.Marks) // Messages share the old slice.
		d.saved = lists[max(0, len(lists)-maxLists):]
	}
	return true
}

// Vouching returns the members of a shard's term whose appeals the arbiter is ready to judge.
func (a *Arbiter) Vouching(visit func(shard line.ShardID, term shardmap.Epoch, member shardmap.NodeID)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, d := range a.duties {
		for i, m := range d.members {
			if m.answered && !d.Dismissed {
				visit(d.shard, d.Term, d.Pair[1-i])
			}
		}
	}
}
