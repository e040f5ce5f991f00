package ingest

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A request that is sent again after the retention must be kept for another. Replicas see to that once
// the horizon has passed their copy. But the horizon lags after an outage, and until it catches up a log
// can neither drop its copy nor take a second. So the batch is diverted, and arrives anew on another shard.

// hasOutlived reports whether a confirmation is for a copy that is older than the retention.
func (r *Router) hasOutlived(f *flight, m *msg.Confirm) bool {
	return m.Earlier != 0 && r.layout.Retention > 0 && m.Earlier < f.write.Batch.Arrival-int64(r.layout.Retention)
}

// passOver diverts f, or else has it wait for the horizon or for another shard. It reports false
// if the old copy must serve, as no shard can take a new one and the horizon is half a retention
// away. That is so after a long shutdown, when a wait would stop the sender for as long.
func (r *Router) passOver(now time.Duration, f *flight, a *attempt, m *msg.Confirm) bool {
	if !slices.Contains(f.outlived, f.write.Shard) {
		f.outlived = append(f.outlived, f.write.Shard)
	}
	if standIn, ok := r.nextUp(now, firstStandIn(f, r.layout.Written()), f.outlived...); ok {
		r.divert(f, standIn)
		return true
	}
	if len(f.outlived) >= r.layout.Written() && m.Earlier >= r.layout.Horizon+int64(r.layout.Retention/2) {
		return false
	}
	a.confirmed = false
	a.backOff(now)
	return true
}
