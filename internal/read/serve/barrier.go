package serve

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// lastResortBarrier is the longest that a last resort waits for a peer.
const lastResortBarrier = 50 * time.Millisecond

// begin starts requests that arrived together. Those for one shard, such as a
// search and its count, share a barrier.
func (s *Server) begin(arrived []*request) {
	now := time.Now()
	arrived = slices.DeleteFunc(arrived, func(r *request) bool {
		if !r.wanted(now) {
			return true
		}
		r.session = s.parking.take(r.id.sessionID)
		if r.session != nil && r.session.snapshot.Datasets().List() != r.message.Asking().Datasets.Plain() {
			r.session.close()
			r.session = nil
		}
		if r.session != nil {
			s.workers.add(r)
			return true
		}
		if r.mayGoAlone() {
			s.barrier([]*request{r}, min(r.timeLeft(now)/4, lastResortBarrier))
			return true
		}
		return false
	})
	light := slices.ContainsFunc(arrived, func(r *request) bool { return r.message.Asking().Light })
	s.workers.arrivals.add(arrived, s.workers.queue.batchWait(light), s.barriers)
}

// barriers runs one barrier for each shard that the requests name. Those that name different
// terms go apart, so that a gateway with an old map keeps no other's search from an appeal.
func (s *Server) barriers(arrived []*request) {
	now := time.Now()
	arrived = slices.DeleteFunc(arrived, func(r *request) bool { return !r.wanted(now) })
	slices.SortStableFunc(arrived, compareBarriers)
	for len(arrived) > 0 {
		n, budget := 0, time.Duration(0)
		for ; n < len(arrived) && compareBarriers(arrived[n], arrived[0]) == 0; n++ {
			budget = max(budget, arrived[n].timeLeft(now))
		}
		s.barrier(arrived[:n], budget)
		arrived = arrived[n:]
	}
}

func compareBarriers(a, b *request) int {
	return cmp.Or(cmp.Compare(a.id.shard, b.id.shard), cmp.Compare(a.message.Asking().Term, b.message.Asking().Term))
}

func (s *Server) barrier(group []*request, budget time.Duration) {
	searches := make([]*msg.Ask, len(group))
	for i, r := range group {
		searches[i] = r.message.Asking()
	}
	began := time.Now()
	waits := func(st *store.Store) {
		s.addThose(group, func(r *request) bool { return r.startEarly(st) })
	}
	s.config.Replicas.Read(group[0].id.shard, searches, budget, waits, func(st *store.Store, verdict replica.Verdict) {
		s.addThose(group, func(r *request) bool {
			if r.early.store != nil {
				return r.hearVerdict(st, verdict)
			}
			r.barrierTime, r.session = time.Since(began), r.open(st, verdict)
			return r.session != nil
		})
	})
}

// addThose gives the workers those of the requests that turn out to be ready for them.
func (s *Server) addThose(group []*request, ready func(*request) bool) {
	var room [4]*request
	those := room[:0]
	for _, r := range group {
		if ready(r) {
			those = append(those, r)
		}
	}
	if len(those) > 0 {
		s.workers.add(those...)
	}
}

// mayGoAlone reports whether the request is answered even if no peer vouches for the replica.
func (r *request) mayGoAlone() bool {
	_, aboutThePast := r.message.(*msg.FindPassed)
	return aboutThePast || r.message.Asking().LastResort
}

// open takes the snapshot, or else refuses and returns nil. That must be in the same step as the
// barrier's verdict: a later snapshot could follow the discarding of damaged data.
func (r *request) open(st *store.Store, verdict replica.Verdict) *session {
	if st == nil || verdict.Refusal != 0 && !r.mayGoAlone() {
		r.refuse(refused, fmt.Sprint(verdict.Refusal))
		return nil
	}
	s, err := r.newSession(st)
	if errors.Is(err, errOldDatasets) {
		r.refuse(refused, err.Error())
		return nil
	}
	if err != nil {
		r.refuse(failed, err.Error())
		return nil
	}
	if s.snapshot.DeleteCount() < r.deletionsToHide(verdict) {
		s.close()
		r.refuse(refused, "the node has yet to learn which lines were deleted")
		return nil
	}
	s.adopt(verdict)
	switch r.message.(type) {
	case *msg.Tail, *msg.Poll:
		r.logs = verdict.LogMapping()
	case *msg.FindPassed:
		r.logs = verdict.LogMappingAlone()
	}
	return s
}

func (r *request) deletionsToHide(verdict replica.Verdict) int {
	return max(verdict.Deletions, r.message.Asking().Deletions)
}

func (r *request) newSession(st *store.Store) (*session, error) {
	snapshot, err := st.Snapshot()
	if err != nil {
		return nil, err
	}
	if r.server.datasets.isOutOfDate(r.message.Asking().Datasets, snapshot) {
		snapshot.Release()
		return nil, errOldDatasets
	}
	s := &session{server: r.server, snapshot: snapshot}
	snapshot.SetScheduler(s)
	snapshot.Restrict(r.server.datasets.get(r.message.Asking().Datasets.Plain()))
	return s, nil
}

// adopt keeps what the session's answers must pass on of its verdict.
func (s *session) adopt(verdict replica.Verdict) {
	s.unproven, s.loss, s.shards = verdict.Refusal != 0, verdict.Loss, verdict.Fence.Shards
}
