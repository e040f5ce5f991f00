package sim

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// retry judges a write that may meet a copy which is older than the retention, but not yet behind the horizon.
type retry struct {
	gateway *gatewayRun
	request *request
	// layout is the gateway's at the start, and nil if there is nothing to judge. Copies from before outlived are too old.
	layout   *shardmap.Map
	outlived int64
}

func (r *gatewayRun) beginRetry(q *request) retry {
	if r.layout == nil || r.layout.Retention == 0 || len(q.copies) == 0 {
		return retry{}
	}
	now, known := r.arrivalTime()
	if !known {
		return retry{}
	}
	// While the clocks differ by more than the retention, only the write's own copy is not too old.
	now = max(now, r.layout.Present)
	return retry{r, q, r.layout, min(now, max(now, r.service.LatestTime())-int64(r.layout.Retention))}
}

// mustWait reports whether no acknowledgement would be true: one shard may still have such a copy,
// and every other a copy from before the end of its retention, or of one from the lines' time.
func (t retry) mustWait() bool {
	if t.layout == nil {
		return false
	}
	m, retention := t.gateway.layout, int64(t.layout.Retention)
	var due int64
	for _, c := range t.request.copies {
		if m.Horizon <= c.arrival && c.arrival < t.outlived {
			due = max(due, c.arrival+retention)
		}
	}
	if dated := t.request.batch.MinTime; due != 0 && dated < t.outlived {
		due = max(due, dated+retention)
	}
	arrivals := map[int64]bool{}
	for _, c := range t.request.copies {
		if m.Horizon <= c.arrival && c.arrival < due {
			arrivals[c.arrival] = true
		}
	}
	return len(arrivals) >= m.Written()
}

// checkKept fails if every running replica's copy of an acknowledged batch is too old, and soon to go.
func (t retry) checkKept(shard line.ShardID, began time.Duration) {
	if t.layout == nil || !t.gateway.w.mustServe(began) || t.gateway.layout.RetentionSet != t.layout.RetentionSet {
		return
	}
	if t.layout.Horizon == 0 { // Only the stand-in for control publishes a retention without one.
		return
	}
	w, old := t.gateway.w, 0
	for _, n := range w.nodes {
		if !n.running() || n.run.replicas.Get(shard) == nil {
			continue
		}
		entries, _, _ := n.run.replicas.Get(shard).Store.Refs(0, 1<<20) // a damaged store holds nothing
		for _, e := range entries {
			if e.ID != t.request.batch.ID {
				continue
			}
			if e.Arrival >= t.outlived {
				return
			}
			old++
		}
	}
	if old >= 2 {
		w.failf("retention: request %s was acknowledged for a copy that has outlived the retention", t.request.name)
	}
}
