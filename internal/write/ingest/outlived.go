package ingest

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A request that is sent again after the retention must be kept for another. Replicas see to that once
// the horizon has passed their copy. But the horizon lags after an outage, and until it catches up a log
// can neither drop its copy nor take a second. So the batch is diverted, and arrives anew on another shard.
//
// A copy need not be the first. A retry makes another on a shard that knows nothing of an earlier one, which may be
// gone by now. So a retention is also counted from any other copy that the flight meets, and from the lines' own time.

// retryShare is the part of a retention for which a copy of old lines serves without a word from their home. It spares
// plain retries during an outage a copy each.
const retryShare = 16

var errOutlived = fmt.Errorf("%w: each shard that is up has an old copy of this request, which must expire first, unless a shard is added", ErrBusy)

// outlived is what a flight has learnt of copies that cannot serve it.
type outlived struct {
	// latest is the latest that the time can have been when the flight started, or 0.
	latest int64
	shards []line.ShardID
	// due is the end of the latest retention that is over. Only a copy that has arrived since then may serve.
	due int64
	// oldest is the earliest arrival of such a copy, and oldestOn its shard.
	oldest   int64
	oldestOn line.ShardID
	// waits says that the flight has found no shard to go to.
	waits bool
}

// overBefore returns the time before which a retention must have begun to be over for f. One in doubt is over,
// since a needless copy loses nothing.
func (r *Router) overBefore(f *flight) int64 {
	return max(f.write.Batch.Arrival, f.outlived.latest) - int64(r.layout.Retention)
}

// hasOutlived reports whether a confirmation is for a copy from a retention that is over.
func (r *Router) hasOutlived(f *flight, m *msg.Confirm) bool {
	retention := int64(r.layout.Retention)
	if ages := m.Earlier != 0 && retention > 0; !ages {
		return false
	}
	for _, start := range []int64{m.Earlier, f.write.Batch.MinTime} {
		if start < r.overBefore(f) {
			f.outlived.due = max(f.outlived.due, start+retention)
		}
	}
	// Only the home could tell when lines this old first arrived.
	b := &f.write.Batch
	if b.Diverted && !slices.Contains(f.outlived.shards, b.Home) && b.MinTime < r.overBefore(f) && m.Earlier < b.Arrival-retention/retryShare {
		return true
	}
	return m.Earlier < f.outlived.due
}

// passOver diverts f, or else has it wait for the horizon or for another shard. It reports false if the old copy must
// serve: every shard has one that is within the retention, and so the first is among them.
func (r *Router) passOver(now time.Duration, f *flight, a *attempt, m *msg.Confirm) bool {
	o := &f.outlived
	if len(o.shards) == 0 || m.Earlier < o.oldest || o.oldestOn == f.write.Shard {
		o.oldest, o.oldestOn = m.Earlier, f.write.Shard
	}
	if !slices.Contains(o.shards, f.write.Shard) {
		o.shards = append(o.shards, f.write.Shard)
	}
	// The first stand-in comes last. A later retry goes there if the home is down, and would take this copy for the first.
	if standIn, ok := r.nextUp(now, firstStandIn(f, r.layout.Written())+1, o.shards...); ok {
		r.divert(f, standIn)
		return true
	}
	if len(o.shards) >= r.layout.Written() {
		if o.oldest >= r.overBefore(f) {
			return false
		}
		if o.oldestOn != f.write.Shard { // That copy is the next to make way.
			r.divert(f, o.oldestOn)
			return true
		}
	}
	o.waits = true
	a.confirmed = false
	a.backOff(now)
	return true
}
