package host

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/arbiter"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// maxEarlyMarks bounds the gateways whose marks wait for one replica to open. The
// others' come with their next write or search.
const maxEarlyMarks = 256

// Set is a node's open replicas. D is a pointer to a Driver that embeds Replica.
// The zero Set is empty, and is safe for concurrent use.
type Set[D interface {
	Driver
	Hosted() *Replica
}] struct {
	// Arbiter follows the assignment, and is handed its messages. The Set's owner sends its polls.
	Arbiter arbiter.Arbiter

	assignment atomic.Pointer[Assignment]

	mu   sync.RWMutex
	open map[line.ShardID]D

	// earlyMu is taken before mu, and before any replica's event.
	earlyMu sync.Mutex
	// early holds the marks that gateways showed to replicas that were not open yet.
	early map[line.ShardID][]*msg.ShowMarks
	// awaitsWitnesses changes under earlyMu.
	awaitsWitnesses atomic.Bool
}

// Assign records a new map. The caller then has each replica Follow it, and opens and deletes replicas to match.
func (s *Set[D]) Assign(a *Assignment) {
	s.assignment.Store(a)
	s.Arbiter.Follow(a.Map, a.Self)
}

// Assignment returns the latest, or nil while the node has no map.
func (s *Set[D]) Assignment() *Assignment { return s.assignment.Load() }

// Add takes in a replica that has started, and shows it the marks that waited for it.
func (s *Set[D]) Add(d D) {
	r := d.Hosted()
	s.earlyMu.Lock()
	defer s.earlyMu.Unlock()
	d.Event(func() {
		if s.AwaitsWitnesses() {
			r.Core.AwaitWitnesses()
		}
		if a := s.Assignment(); a != nil { // The replica may have begun to open under an earlier one.
			r.Core.Greet(&msg.ShowMarks{WithEnded: a.Entry(r.Shard).Seen})
		}
	})
	for _, m := range s.early[r.Shard] {
		d.Event(func() { r.Core.Greet(m) })
	}
	delete(s.early, r.Shard)

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[line.ShardID]D{}
	}
	s.open[r.Shard] = d
}

// AwaitWitnesses is the Core's, for each replica that is added before Witnessed.
func (s *Set[D]) AwaitWitnesses() { s.awaitsWitnesses.Store(true) }

// AwaitsWitnesses reports whether Witnessed is due.
func (s *Set[D]) AwaitsWitnesses() bool { return s.awaitsWitnesses.Load() }

// Witnessed is the Core's, for every replica.
func (s *Set[D]) Witnessed() {
	s.earlyMu.Lock()
	defer s.earlyMu.Unlock()
	s.awaitsWitnesses.Store(false)
	for _, d := range s.All() {
		d.Event(d.Hosted().Core.Witnessed)
	}
}

// OwnMarks returns each replica's OwnMark.
func (s *Set[D]) OwnMarks() (marks []msg.ShowMarks) {
	for _, d := range s.All() {
		r := d.Hosted()
		d.Event(func() { marks = append(marks, msg.ShowMarks{Shard: r.Shard, Marks: r.Core.OwnMark()}) })
	}
	return marks
}

// Remove keeps further messages from a replica. The caller then closes it.
func (s *Set[D]) Remove(shard line.ShardID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, shard)
}

// Get returns a shard's replica, or nil if it is not open.
func (s *Set[D]) Get(shard line.ShardID) D {
	d, _ := s.find(shard)
	return d
}

func (s *Set[D]) find(shard line.ShardID) (d D, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	d, ok = s.open[shard]
	return d, ok
}

// All returns the open replicas, in order of shard.
func (s *Set[D]) All() []D {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.SortedFunc(maps.Values(s.open), func(a, b D) int { return cmp.Compare(a.Hosted().Shard, b.Hosted().Shard) })
}

// Absence says why the node has no open replica of a shard.
func (s *Set[D]) Absence(shard line.ShardID) msg.Reason {
	if a := s.Assignment(); a != nil && !a.Entry(shard).IsMember(a.Self) {
		return msg.ReasonNotMember
	}
	return msg.ReasonUnproven // It is still opening.
}

// ShowMarks shows a gateway's marks to the shard's arbiter, or to its replica, now or once that is open.
func (s *Set[D]) ShowMarks(m *msg.ShowMarks) {
	if s.Arbiter.ShowMarks(m) && !s.Assignment().Entry(m.Shard).Holds(s.Assignment().Self) {
		return
	}
	s.earlyMu.Lock()
	defer s.earlyMu.Unlock()
	if d, ok := s.find(m.Shard); ok {
		d.Event(func() { d.Hosted().Core.Greet(m) })
		return
	}
	if s.early == nil {
		s.early = map[line.ShardID][]*msg.ShowMarks{}
	}
	if waiting := s.early[m.Shard]; len(waiting) < maxEarlyMarks {
		s.early[m.Shard] = append(waiting, m)
	}
}

// Read runs a shard's barrier, and calls done once, within budget. The store is nil if the shard's
// replica is not open. Otherwise done runs within an event of the replica. So does waits, before it, if the verdict takes time.
func (s *Set[D]) Read(shard line.ShardID, searches []*msg.Ask, budget time.Duration, waits func(*store.Store), done func(*store.Store, replica.Verdict)) {
	d, ok := s.find(shard)
	if !ok {
		done(nil, replica.Verdict{Refusal: s.Absence(shard)})
		return
	}
	r := d.Hosted()
	d.Event(func() {
		ended := false
		r.Core.Read(searches, budget, func(v replica.Verdict) {
			ended = true
			done(r.Store, v)
		})
		if !ended {
			waits(r.Store)
		}
	})
}

// Serve answers a peer's request. It refuses one that was meant for another cluster or node.
func (s *Set[D]) Serve(request msg.Peer, urgent bool, reply func(msg.Message)) {
	a, route := s.Assignment(), request.Header()
	plea, forArbiter := request.(*msg.Plea)
	switch d, ok := s.find(route.Shard); {
	case a == nil || route.Cluster != a.ClusterSum || route.Asked != a.Self:
		reply(&msg.PeerRefusal{Route: *route, Reason: msg.ReasonNotMember})
	case forArbiter:
		reply(s.Arbiter.Serve(plea))
	case !ok:
		reply(&msg.PeerRefusal{Route: *route, Reason: s.Absence(route.Shard), Config: a.Entry(route.Shard)})
	default:
		d.Event(func() { d.Hosted().Core.Serve(request, urgent, reply) })
	}
}

// Receive hands a peer's reply to the arbiter, or to the replica that asked, if that is still open.
func (s *Set[D]) Receive(reply msg.Peer) {
	if answer, ok := reply.(*msg.PollAnswer); ok {
		s.Arbiter.Receive(answer)
	} else if d, ok := s.find(reply.Header().Shard); ok {
		d.Event(func() { d.Hosted().Core.Receive(reply) })
	}
}

// Connected tells every replica that a connection to a peer has come up or gone down.
func (s *Set[D]) Connected(peer shardmap.NodeID, urgent, up bool) {
	for _, d := range s.All() {
		d.Event(func() { d.Hosted().Core.Connected(peer, urgent, up) })
	}
}
