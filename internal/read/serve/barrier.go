package serve

import (
	"cmp"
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
		if r.session != nil && r.session.snapshot.Datasets().List() != r.message.Asking().Datasets {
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
	slices.SortStableFunc(arrived, func(a, b *request) int { return cmp.Compare(a.id.shard, b.id.shard) })
	for len(arrived) > 0 {
		n, budget := 0, time.Duration(0)
		for ; n < len(arrived) && arrived[n].id.shard == arrived[0].id.shard; n++ {
			budget = max(budget, arrived[n].timeLeft(now))
		}
		s.barrier(arrived[:n], budget)
		arrived = arrived[n:]
	}
}

func (s *Server) barrier(group []*request, budget time.Duration) {
	searches := make([]*msg.Ask, len(group))
	for i, r := range group {
		searches[i] = r.message.Asking()
	}
	began := time.Now()
	s.config.Replicas.Read(group[0].id.shard, searches, budget, func(st *store.Store, verdict replica.Verdict) {
		took := time.Since(began)
		for _, r := range group {
			r.barrierTime = took
		}
		s.workers.add(slices.DeleteFunc(group, func(r *request) bool { return !r.open(st, verdict) })...)
	})
}

// mayGoAlone reports whether the request is answered even if no peer vouches for the replica.
func (r *request) mayGoAlone() bool {
	_, aboutThePast := r.message.(*msg.FindPassed)
	return aboutThePast || r.message.Asking().LastResort
}

// open takes the snapshot, or refuses. That must be in the same step as the
// barrier's verdict: a later snapshot could follow the discarding of damaged data.
func (r *request) open(st *store.Store, verdict replica.Verdict) bool {
	if st == nil || verdict.Refusal != 0 && !r.mayGoAlone() {
		r.refuse(refused, fmt.Sprint(verdict.Refusal))
		return false
	}
	snapshot, err := st.Snapshot()
	if err != nil {
		r.refuse(failed, err.Error())
		return false
	}
	if len(snapshot.Deleted()) < max(verdict.Deletions, r.message.Asking().Deletions) {
		snapshot.Release()
		r.refuse(refused, "the node has yet to learn which lines were deleted")
		return false
	}
	r.session = &session{server: r.server, snapshot: snapshot, unproven: verdict.Refusal != 0, loss: verdict.Loss, shards: verdict.Fence.Shards}
	snapshot.SetScheduler(r.session)
	snapshot.Restrict(r.server.datasets.get(r.message.Asking().Datasets))
	switch r.message.(type) {
	case *msg.Tail:
		r.logs = verdict.LogMapping()
	case *msg.FindPassed:
		r.logs = verdict.LogMappingAlone()
	}
	return true
}
