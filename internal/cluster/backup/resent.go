package backup

import (
	"math"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
)

// resent finds the batches that a chain has with two arrivals. A delete that came between those takes lines from
// the earlier copy alone. Replicas keep whichever copy arrives later, and an expired one arrives anew, so they must
// never be given both.
type resent struct {
	deletes deletion.Set
	// older is the latest earliest time of a batch in the backups that have been read, and present includes the one being read.
	older, present int64
	arrivals       map[line.BatchID]int64
}

func newResent(deletes []carried) *resent {
	r := &resent{present: math.MinInt64, arrivals: map[line.BatchID]int64{}}
	for _, d := range deletes {
		r.deletes = append(r.deletes, d.record)
	}
	return r
}

// nextBackup comes before the batches of each backup, the oldest first.
func (r *resent) nextBackup() { r.older = r.present }

// note remembers a batch only if an older backup could have it, and a delete could tell them apart.
func (r *resent) note(b *line.Batch) {
	if !r.deletes.MayHaveErased(b) {
		return
	}
	r.present = max(r.present, b.MinTime)
	if b.MinTime <= r.older {
		r.arrivals[b.ID] = max(r.arrivals[b.ID], b.Arrival)
	}
}

// replaces reports whether the chain has a later copy of a batch.
func (r *resent) replaces(b *line.Batch) bool { return r.arrivals[b.ID] > b.Arrival }
