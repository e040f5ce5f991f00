package serve

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// A count that meets a batch on a stand-in must know whether the batch's home counted it too. Gateways tell a home of each batch
// that they divert, and the home says unasked, from each count's own snapshot, whether it has those. That spares the count a
// second round. A notice that is lost or false costs no more than that round. See journal/searching/second-rounds.md.

const (
	// A home answers for its last mostNoticed batches, each for NoticedFor. By then every busy gateway has met them.
	NoticedFor, mostNoticed = 2 * time.Minute, 256
	// A stand-in's snapshot may be later than the home's, and have a batch whose notice the home has yet to get.
	// So for DivertingFor after a notice, the home also names its batches of the count's last DatedWithin, or MostDated of them.
	// A batch is dated by its oldest line, and a large one mostly has a line that is late.
	DivertingFor, DatedWithin, MostDated = 500 * time.Millisecond, 90 * time.Second, 1024
	// A count's range is taken to end datedAhead from now at the latest.
	datedAhead = time.Second
	// noticesAtOnce take well under a step to look up.
	noticesAtOnce = 32
)

type notice struct {
	ref   line.BatchRef
	heard time.Time
}

// notices has each shard's, oldest first. A list that has been handed out never changes.
type notices struct {
	mu      sync.Mutex
	byShard map[line.ShardID][]notice
}

// Diverting takes a gateway's notice about a shard that the node holds.
func (s *Server) Diverting(m *msg.Diverting) {
	n := &s.notices
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.byShard == nil {
		n.byShard = map[line.ShardID][]notice{}
	}
	list := n.byShard[m.Home]
	n.byShard[m.Home] = append(list[max(len(list)+1-mostNoticed, 0):], notice{m.Ref, time.Now()})
}

// of returns the notices that a shard still answers for.
func (n *notices) of(shard line.ShardID) []notice {
	n.mu.Lock()
	defer n.mu.Unlock()
	list := n.byShard[shard]
	for len(list) > 0 && time.Since(list[0].heard) > NoticedFor {
		list = list[1:]
		n.byShard[shard] = list
	}
	return list
}

// datedSeed has its top bit set, so that replies do not differ in size from run to run.
var datedSeed = rand.Uint64() | 1<<63

// volunteer answers for a few of the notices in a count up to a time, and returns the rest.
func volunteer(snapshot *store.Snapshot, notices []notice, to int64, answer *msg.DatedBatches) (rest []notice, err error) {
	if answer.Seed == 0 {
		*answer = msg.DatedBatches{First: 1, Seed: datedSeed}
		if now := time.Now(); now.Sub(notices[len(notices)-1].heard) < DivertingFor {
			return notices, nameDated(snapshot, min(to, now.Add(datedAhead).UnixNano()), answer)
		}
	}
	some := min(len(notices), noticesAtOnce)
	for _, n := range notices[:some] {
		if n.ref.MinTime >= to || answer.Covers(n.ref) || snapshot.HasCold(n.ref.MinTime) {
			continue
		}
		shown, err := snapshot.Shows(n.ref, n.ref.MinTime)
		if err != nil {
			return nil, err
		}
		answer.Single(n.ref.ID)
		if shown {
			answer.Add(n.ref.ID)
		}
	}
	return notices[some:], nil
}

// nameDated has the answer cover the times before last, as far as it can.
func nameDated(snapshot *store.Snapshot, last int64, answer *msg.DatedBatches) error {
	var refs []line.BatchRef
	first := last - int64(DatedWithin)
	all, err := snapshot.ShownBetween(first, last, func(ref line.BatchRef) { refs = append(refs, ref) })
	if !all {
		return err
	}
	if len(refs) > MostDated {
		slices.SortFunc(refs, func(a, b line.BatchRef) int { return cmp.Compare(b.MinTime, a.MinTime) })
		first, refs = refs[MostDated].MinTime+1, refs[:MostDated]
	}
	answer.First, answer.Last = first, last
	for _, ref := range refs {
		answer.Add(ref.ID)
	}
	return nil
}
